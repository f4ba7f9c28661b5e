#include "files/file.h"

#include <poll.h>
#include <sys/stat.h>

namespace perdure::files {
namespace {

constexpr int changeable_flags = O_APPEND | O_NONBLOCK | O_DIRECT | O_NOATIME;
constexpr int kept_flags =
    changeable_flags | O_ACCMODE | O_SYNC | O_PATH | O_DIRECTORY | O_NOFOLLOW;

}  // namespace

File::File(int flags) : flags_(flags & kept_flags) {}

void File::set_status_flags(int flags) {
  flags_ = (flags_ & ~changeable_flags) | (flags & changeable_flags);
}

bool File::readable() const {
  const int access = flags_ & (O_ACCMODE | O_PATH);
  return access == O_RDONLY || access == O_RDWR;
}

bool File::writable() const {
  const int access = flags_ & (O_ACCMODE | O_PATH);
  return access == O_WRONLY || access == O_RDWR;
}

Result<std::string> File::read(Memo&, std::size_t, Offset) { return fail(EINVAL); }
Result<std::size_t> File::write(Memo&, std::string_view, Offset) { return fail(EINVAL); }
Result<std::uint64_t> File::seek(Memo&, std::int64_t, int) { return fail(ESPIPE); }
Result<Status> File::stat(Memo&) { return Status{.inode = 1, .mode = S_IRUSR | S_IWUSR}; }
Result<> File::change(Memo&, const Change& change) { return fail(change.size ? EINVAL : EPERM); }
Result<> File::sync(Memo&) { return fail(EINVAL); }
Result<> File::flush(Memo&, Closing) { return {}; }
Result<> File::lock(Memo&, int) { return {}; }
Result<std::optional<RecordLock>> File::find_conflict(const Caller&, LockRange) { return {}; }
Result<> File::lock_records(const Caller&, LockRange, bool) { return {}; }
int File::poll() { return POLLIN | POLLRDNORM | POLLOUT | POLLWRNORM; }
Result<std::uint64_t> File::bytes_ready(Memo&) { return fail(ENOTTY); }
std::string File::name() const { return fmt::format("anon_inode:[{}]", kind()); }

std::unexpected<Error> File::not_ready() const {
  return (flags_ & O_NONBLOCK) != 0 ? fail(EAGAIN) : waiting();
}

}  // namespace perdure::files
