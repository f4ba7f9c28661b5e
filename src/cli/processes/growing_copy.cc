#include "cli/processes/growing_copy.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "host/site_data.h"

namespace perdure::cli {
namespace {

/// After a trim, the stream's new bytes may look just like those of the old copy.
constexpr const char* start_attribute = "user.perdure.start";

std::uint64_t start_of(const Fd& copy) {
  std::uint64_t start = 0;
  return ::fgetxattr(copy.get(), start_attribute, &start, sizeof start) == sizeof start ? start : 0;
}

}  // namespace

Result<GrowingCopy> GrowingCopy::open(const Path& path, std::uint64_t start) {
  const Path parent = path.parent_path();
  if (::mkdir(parent.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return fail_errno("cannot make the folder {}", parent.string());
  }
  // A link may be another user's, and lead anywhere.
  const Fd folder = TRY(open_file(parent, O_PATH | O_DIRECTORY | O_NOFOLLOW));
  const auto open_with = [&](int flags) {
    return Fd(::openat(folder.get(), path.filename().c_str(),
                       flags | O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  };
  Fd file = open_with(O_CREAT | O_EXCL);
  const bool is_new = static_cast<bool>(file);
  if (!is_new && errno == EEXIST) file = open_with(0);
  if (!file && errno == ELOOP) return fail(EEXIST);
  struct stat status{};
  if (!file || ::flock(file.get(), LOCK_EX) != 0 || ::fstat(file.get(), &status) != 0) {
    return fail_errno("cannot open {}", path.string());
  }
  if (!S_ISREG(status.st_mode) || status.st_nlink > 1) return fail(EEXIST);
  // Its owner could read all that is added. Some file systems give a new file to another, though.
  if (status.st_uid != ::geteuid() && !is_new) return fail(EEXIST);
  if (!is_new && start_of(file) != start) return fail(EEXIST);
  host::mark_as_process_data(file.get());
  // Where this fails, the next save finds another start, and keeps this copy beside its own.
  if (start > 0) ::fsetxattr(file.get(), start_attribute, &start, sizeof start, 0);
  // After a failed write-back, Linux goes on caching bytes that never reached the disk.
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return GrowingCopy(path, std::move(file), status.st_size);
}

Result<> GrowingCopy::add(std::string_view bytes) {
  if (offset_ < old_size_) {
    const std::string_view known = bytes.substr(0, old_size_ - offset_);
    if (TRY(read_at(file_.get(), offset_, known.size())) != known) return fail(EEXIST);
    offset_ += known.size();
    bytes.remove_prefix(known.size());
  }
  if (bytes.empty()) return {};
  // Only a file system that has no modes refuses this.
  if (offset_ == old_size_) ::fchmod(file_.get(), S_IRUSR | S_IWUSR);
  if (const Result<> written = write_at(file_.get(), offset_, bytes); !written) {
    return fail(written.error().code, "{}: {}", path_.string(), written.error().message);
  }
  offset_ += bytes.size();
  return {};
}

Result<> GrowingCopy::finish() {
  if (offset_ < old_size_) return fail(EEXIST);
  return {};
}

Result<Path> move_aside(const Path& path) {
  constexpr std::size_t stem_bytes_max = 240;
  const std::string stem = path.filename().string().substr(0, stem_bytes_max);
  for (int number = 1;; ++number) {
    Path kept = path.parent_path() / fmt::format("{}.~{}~", stem, number);
    // It claims the name, on file systems that lack RENAME_NOREPLACE too.
    const Result<Fd> claim = open_file(kept, O_WRONLY | O_CREAT | O_EXCL);
    if (!claim && claim.error().code == EEXIST) continue;
    if (!claim) return std::unexpected(claim.error());
    if (::rename(path.c_str(), kept.c_str()) == 0) return kept;
    const auto error = fail_errno("cannot rename {}", path.string());
    ::unlink(kept.c_str());
    return error;
  }
}

}  // namespace perdure::cli
