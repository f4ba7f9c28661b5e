#include "site/identity/hot_copy.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/anchor.h"
#include "base/presence.h"

namespace perdure::site {
namespace {

constexpr std::string_view mark_prefix = "running-";

Result<std::vector<Path>> marks_in(const Path& folder) {
  std::vector<Path> marks;
  for (const std::string& name : TRY(list_folder(folder))) {
    if (name.starts_with(mark_prefix)) marks.push_back(folder / name);
  }
  return marks;
}

/// What the file would be called as a mark, if it has a time of birth.
Result<std::optional<Path>> name_by_birth(const Path& file) {
  const auto status = TRY(status_if_present(file, STATX_BTIME, AT_STATX_FORCE_SYNC));
  if (!status || (status->stx_mask & STATX_BTIME) == 0) return std::nullopt;
  return Path(file).replace_filename(
      fmt::format("{}{}{:09}", mark_prefix, status->stx_btime.tv_sec, status->stx_btime.tv_nsec));
}

}  // namespace

Result<bool> is_hot_copy(const Path& folder) {
  for (const Path& mark : TRY(marks_in(folder))) {
    if (TRY(name_by_birth(mark)).value_or(mark) != mark) return true;
  }
  return false;
}

// It is not synced. A power cut can lose it, but then no node runs in the folder.
Result<> mark_running(const Path& folder) {
  const Path draft = folder / "running";
  TRY(open_file(draft, O_WRONLY | O_CREAT));
  const std::optional<Path> mark = TRY(name_by_birth(draft));
  if ((mark ? ::rename(anchored(draft).c_str(), anchored(*mark).c_str())
            : ::unlink(anchored(draft).c_str())) != 0) {
    return fail_errno("cannot rename {}", draft.string());
  }
  for (const Path& other : TRY(marks_in(folder))) {
    if (other != mark) ::unlink(anchored(other).c_str());
  }
  return {};
}

void mark_stopped(const Path& folder) {
  for (const Path& mark : marks_in(folder).value_or(std::vector<Path>()))
    ::unlink(anchored(mark).c_str());
}

}  // namespace perdure::site
