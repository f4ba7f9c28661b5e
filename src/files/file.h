#pragma once

#include <fcntl.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/id.h"
#include "base/lock_ranges.h"
#include "base/result.h"
#include "base/time.h"
#include "files/memo.h"

namespace perdure::files {

/// The most that one File::read or File::write is asked to move. System calls loop for more.
inline constexpr std::size_t transfer_bytes_max = 4 << 20;

/// What stat(2) tells.
struct Status {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint32_t mode = 0;
  std::uint64_t links = 1;
  /// Absent for the process's own user and group.
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  /// Which device a device file stands for.
  std::uint64_t special_device = 0;
  std::uint64_t size = 0;
  std::uint32_t block_size = 4096;
  Duration accessed{};
  Duration modified{};
  Duration changed{};
};

/// What chmod, truncate or utimes sets.
struct Change {
  std::optional<std::uint32_t> mode;
  std::optional<std::uint64_t> size;
  std::optional<Duration> accessed;
  std::optional<Duration> modified;
  /// Both times are the present one, which any writer of a file may set.
  bool is_touch = false;
};

/// Where to read or write. Absent for the file's own cursor, which then moves.
using Offset = std::optional<std::uint64_t>;

/// A lock of fcntl(2).
struct RecordLock : LockRange {
  /// The pid of a lock that belongs to an open file description, and not to a process.
  static constexpr int of_open_file = -1;

  /// 0 for a process of another image.
  int pid = 0;
};

struct Caller;

/// Who makes a system call. Both are 0 under quirk::authorless_writes.
struct Author {
  /// For `thread`, once the process has gone on to another program.
  static constexpr int replaced = -1;

  int process = 0;
  int thread = 0;

  bool operator==(const Author&) const = default;
};

/// A **release** is what is left to do outside the image once a file has been closed: to free its
/// locks, or to move it out of the private files. They are numbered from 1, in order.
using ReleaseId = Id<struct ReleaseTag>;

/// Those that began in some stretch of time.
struct Releases {
  ReleaseId after;
  ReleaseId last;

  [[nodiscard]] bool has(ReleaseId one) const { return after < one && one <= last; }
};

/// How a process gives up a descriptor. Only a WriteBehindFile needs all three.
enum class Closing {
  last,     ///< By close(2), and it has no other of this open file.
  copy,     ///< By close(2), and it has.
  unasked,  ///< By a call that gives no error for it, such as dup2(2).
};

/// How mmap(2) and the loader get at a file's bytes.
struct Mapping {
  enum class Kind {
    none,    ///< ENODEV.
    pinned,  ///< Map outside::Host::pinned(file), and keep the file in each snapshot.
    part,    ///< The same, but the file is only what starts at `offset` in there.
    copy,    ///< Copy what `read` gives at an offset. Stores never reach the file.
    zeros,   ///< As anonymous memory.
  };
  Kind kind = Kind::none;
  FileId file;
  std::uint64_t offset = 0;
};

/// An open file description, shared by descriptors and closed when the last owner lets go.
///
/// Operations block as memo.h describes, and one that blocks has had no effect, but for
/// `unfinished_write`. Callers check `readable` and `writable`. A destructor must not call Outside:
/// see Vfs::release.
class File {
 public:
  /// `flags` as for open(2). The access mode and status flags are kept.
  explicit File(int flags);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  virtual ~File() = default;

  [[nodiscard]] int flags() const { return flags_; }
  /// Takes the flags that F_SETFL may change.
  void set_status_flags(int flags);
  [[nodiscard]] bool readable() const;
  [[nodiscard]] bool writable() const;

  /// False for a stream, such as a pipe. It is never given an Offset, and one read(2) is one
  /// `read`.
  [[nodiscard]] virtual bool seekable() const { return false; }
  /// Up to `size` bytes. A seekable file gives fewer only at its end.
  virtual Result<std::string> read(Memo& memo, std::size_t size, Offset at);
  /// Takes some of the bytes, and says how many. The system call comes back with the rest.
  virtual Result<std::size_t> write(Memo& memo, std::string_view bytes, Offset at);
  /// A `write` that has made a call cannot be taken back, though it blocks. This gives the size of
  /// such a one, or 0. The system call must then go on by `finish_write`, with no other effect
  /// first.
  [[nodiscard]] virtual std::size_t unfinished_write(const Memo&) const { return 0; }
  virtual Result<std::size_t> finish_write(Memo&) { return fail(EINVAL); }
  virtual Result<std::uint64_t> seek(Memo& memo, std::int64_t offset, int whence);

  /// By default, an anonymous inode.
  virtual Result<Status> stat(Memo& memo);
  virtual Result<> change(Memo& memo, const Change& change);
  /// fallocate(2) with no flags, of a range that ends before INT64_MAX.
  virtual Result<> allocate(Memo&, std::uint64_t /*offset*/, std::uint64_t /*size*/) {
    return fail(ENODEV);
  }
  /// The same with FALLOC_FL_PUNCH_HOLE.
  virtual Result<> punch_hole(Memo&, std::uint64_t /*offset*/, std::uint64_t /*size*/) {
    return fail(ENODEV);
  }
  /// fsync(2).
  virtual Result<> sync(Memo& memo);
  /// At each close of a descriptor.
  virtual Result<> flush(Memo& memo, Closing how);
  /// True if a write to it has an effect beyond the image, other than as output.
  [[nodiscard]] virtual bool is_outward() const { return false; }
  /// False if a lock on it would not hold against every other process, so that each gets ENOLCK.
  [[nodiscard]] virtual bool lockable() const { return false; }
  /// flock(2), on a lockable file. By default the file never changes, so no lock conflicts.
  virtual Result<> lock(Memo& memo, int operation);
  /// Another owner's lock that stands in the way of `wanted`.
  virtual Result<std::optional<RecordLock>> find_conflict(const Caller& caller, LockRange wanted);
  /// Takes a lock for the caller, or gives one up. EAGAIN on a conflict, unless it waits.
  virtual Result<> lock_records(const Caller& caller, LockRange lock, bool waits);
  /// The same for all open files that share their record locks, or 0 if it keeps none.
  [[nodiscard]] virtual std::uint64_t lock_domain() const { return 0; }
  /// Of what DescriptorTable::record_locks gives.
  [[nodiscard]] virtual LockRanges held_locks() const { return {}; }

  /// The POLL bits that hold now. By default a file is always ready.
  virtual int poll();
  /// For edge-triggered epoll: a number that changes at each event that concerns one who waits for
  /// these POLL bits. A file that keeps none is reported for as long as it is ready.
  [[nodiscard]] virtual std::optional<std::uint64_t> edges(int /*events*/) const { return {}; }
  /// True if a call that the file itself started has been answered, and the next `poll` or `read`
  /// would see that. A thread that computes is then pre-empted for one that waits.
  [[nodiscard]] virtual bool has_arrival() const { return false; }
  /// FIONREAD.
  virtual Result<std::uint64_t> bytes_ready(Memo& memo);
  [[nodiscard]] virtual Mapping mapping() const { return {}; }
  /// Moves its bytes into a window of Vfs::shared_pages, for good, and gives the window's start.
  /// ENODEV for any but a private file.
  virtual Result<std::uint64_t> share() { return fail(ENODEV); }
  /// Its inode, if it stands for a named pipe. The kernel then opens the pipe in its place.
  [[nodiscard]] virtual std::optional<std::uint64_t> named_pipe() const { return std::nullopt; }
  /// As /proc/self/fd shows it.
  [[nodiscard]] virtual std::string name() const;

  /// Names its maker in a Restorer. It is stored in images, so it never changes.
  [[nodiscard]] virtual std::string_view kind() const = 0;
  /// Its state other than the flags.
  [[nodiscard]] virtual std::string save(Saver& saver) const = 0;

 protected:
  /// For a stream with no input or no room: EAGAIN under O_NONBLOCK, and otherwise `waiting()`.
  [[nodiscard]] std::unexpected<Error> not_ready() const;

 private:
  int flags_;
};

using FileRef = std::shared_ptr<File>;

}  // namespace perdure::files
