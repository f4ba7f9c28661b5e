#include "site/identity/hot_copy.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/anchor.h"

namespace perdure::site {
namespace {

constexpr std::string_view mark_prefix = "running-";

std::vector<Path> marks_in(const Path& folder) {
  std::vector<Path> marks;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename().native().starts_with(mark_prefix)) marks.push_back(entry->path());
  }
  return marks;
}

/// What the file would be called as a mark, if it has a time of birth.
std::optional<Path> name_by_birth(const Path& file) {
  struct statx status{};
  if (::statx(AT_FDCWD, file.c_str(), AT_STATX_FORCE_SYNC, STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0) {
    return std::nullopt;
  }
  return Path(file).replace_filename(
      fmt::format("{}{}{:09}", mark_prefix, status.stx_btime.tv_sec, status.stx_btime.tv_nsec));
}

}  // namespace

bool is_hot_copy(const Path& folder) {
  return std::ranges::any_of(marks_in(folder), [](const Path& mark) {
    return name_by_birth(mark).value_or(mark) != mark;
  });
}

// It is not synced. A power cut can lose it, but then no node runs in the folder.
Result<> mark_running(const Path& folder) {
  const Path draft = folder / "running";
  TRY(open_file(draft, O_WRONLY | O_CREAT));
  const std::optional<Path> mark = name_by_birth(draft);
  if ((mark ? ::rename(anchored(draft).c_str(), anchored(*mark).c_str())
            : ::unlink(anchored(draft).c_str())) != 0) {
    return fail_errno("cannot rename {}", draft.string());
  }
  for (const Path& other : marks_in(folder)) {
    if (other != mark) ::unlink(anchored(other).c_str());
  }
  return {};
}

void mark_stopped(const Path& folder) {
  for (const Path& mark : marks_in(folder)) ::unlink(anchored(mark).c_str());
}

}  // namespace perdure::site
