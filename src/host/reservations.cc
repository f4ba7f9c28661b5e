#include "host/reservations.h"

#include <unistd.h>

namespace perdure::host {
namespace {

/// Nobody can make a folder there.
Path target_for(ProcessId process) { return "/proc/reserved-by-perdure/" + process.hex(); }

bool is_reserved(const Path& name, ProcessId process) {
  std::error_code ignored;
  return std::filesystem::read_symlink(name, ignored) == target_for(process);
}

}  // namespace

Result<> reserve(const Path& name, ProcessId process) {
  if (::symlink(target_for(process).c_str(), name.c_str()) == 0) return {};
  const int error = errno;
  // A crash may have taken the process back to before it asked.
  return is_reserved(name, process) ? Result<>{} : fail(error);
}

void unreserve(const Path& name, ProcessId process) {
  if (is_reserved(name, process)) ::unlink(name.c_str());
}

void unreserve_all(const Path& folder, ProcessId process) {
  std::error_code error;
  for (std::filesystem::directory_iterator next(folder, error), end; next != end;
       next.increment(error)) {
    if (next->is_symlink(error)) unreserve(next->path(), process);
  }
}

}  // namespace perdure::host
