#include "host/reservations.h"

#include <unistd.h>

#include <mutex>

#include "base/random.h"

namespace perdure::host {
namespace {

/// Nobody can make a folder there.
constexpr std::string_view target_start = "/proc/reserved-by-perdure";

/// A process and its successor may both be changing one link.
std::mutex sharing;

std::string part_for(ProcessId process) { return "/" + process.hex(); }

/// Empty if it is no reservation.
std::string target_of(const Path& name) {
  std::error_code ignored;
  const std::string target = std::filesystem::read_symlink(name, ignored);
  return target.starts_with(target_start) ? target : "";
}

/// A draft that a crash leaves is a reservation too, and goes with its processes.
Result<> retarget(const Path& name, const std::string& target) {
  const Path draft = name.parent_path() / (".perdure-" + to_hex(random_bytes(8)));
  if (::symlink(target.c_str(), draft.c_str()) != 0) return fail(errno);
  if (::rename(draft.c_str(), name.c_str()) == 0) return {};
  const int error = errno;
  ::unlink(draft.c_str());
  return fail(error);
}

}  // namespace

Result<> reserve(const Path& name, ProcessId process, std::optional<ProcessId> predecessor) {
  const std::string own = part_for(process);
  if (::symlink((std::string(target_start) + own).c_str(), name.c_str()) == 0) return {};
  const int error = errno;
  const std::scoped_lock lock(sharing);
  const std::string target = target_of(name);
  // A crash may have taken the process back to before it asked.
  if (target.contains(own)) return {};
  if (predecessor && target.contains(part_for(*predecessor))) return retarget(name, target + own);
  if (!target.empty()) return fail(EBUSY);
  // What was there may have gone since.
  if (error == EEXIST && ::symlink((std::string(target_start) + own).c_str(), name.c_str()) == 0)
    return {};
  return fail(error);
}

void unreserve(const Path& name, ProcessId process) {
  const std::string own = part_for(process);
  const std::scoped_lock lock(sharing);
  std::string target = target_of(name);
  if (!target.contains(own)) return;
  if (target.erase(target.find(own), own.size()) == target_start) {
    ::unlink(name.c_str());
  } else {
    std::ignore = retarget(name, target);
  }
}

void unreserve_all(const Path& folder, ProcessId process) {
  std::error_code error;
  for (std::filesystem::directory_iterator next(folder, error), end; next != end;
       next.increment(error)) {
    if (next->is_symlink(error)) unreserve(next->path(), process);
  }
}

}  // namespace perdure::host
