#pragma once

#include <sys/stat.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"

namespace perdure::servers::storage {

using Status = struct statx;

/// Since 1970.
std::int64_t to_ns(const statx_timestamp& time);

/// What any write changes, and a careful copy keeps.
struct Stamp {
  std::int64_t size = 0;
  std::int64_t modified_ns = 0;

  static Stamp of(const Status& status) {
    return {static_cast<std::int64_t>(status.stx_size), to_ns(status.stx_mtime)};
  }
  friend bool operator==(const Stamp&, const Stamp&) = default;
};

struct FolderEntry {
  std::string name;
  std::uint64_t inode = 0;
};

/// Holds one file, folder or link of the host, whatever becomes of its name. Copies share their
/// descriptors, of which there are at most three.
class Inode {
 public:
  /// Follows links. For the server's own paths only.
  static Result<Inode> at(const Path& path);
  static Result<Inode> of(Fd descriptor);
  /// One step down, following no link.
  [[nodiscard]] Result<Inode> child(const std::string& name) const;
  /// The same, even if this folder's mode has come to forbid it.
  [[nodiscard]] Result<Inode> child_despite_mode(const std::string& name) const;

  /// Good for the *at calls, but not for reading.
  [[nodiscard]] int anchor() const { return state_->anchor.get(); }
  /// A path by which any system call reaches this very inode.
  [[nodiscard]] std::string alias() const;
  /// Where it is now. ENOENT if that name has been removed.
  [[nodiscard]] Result<std::string> real_path() const;

  [[nodiscard]] bool is_file() const { return S_ISREG(state_->first.stx_mode); }
  [[nodiscard]] bool is_folder() const { return S_ISDIR(state_->first.stx_mode); }
  [[nodiscard]] bool is_link() const { return S_ISLNK(state_->first.stx_mode); }
  [[nodiscard]] bool is(const Inode& other) const { return state_->key == other.state_->key; }
  /// It takes one system call, however deep the path. The kernel follows any links on the way.
  [[nodiscard]] bool is_at(const Inode& folder, const std::string& path) const;
  [[nodiscard]] bool shares_mount_with(const Inode& other) const {
    return state_->first.stx_mnt_id == other.state_->first.stx_mnt_id;
  }
  [[nodiscard]] std::uint64_t device() const { return state_->key.first; }
  [[nodiscard]] std::uint64_t number() const { return state_->key.second; }
  [[nodiscard]] Result<Status> status() const;
  /// As it was when this Inode was made.
  [[nodiscard]] const Status& first_status() const { return state_->first; }
  /// All zeros if it cannot be had.
  [[nodiscard]] Stamp stamp() const { return Stamp::of(status().value_or(Status{})); }
  /// For the server's own use. It leaves the time of access, unless the file is another user's.
  [[nodiscard]] Result<std::string> peek(std::int64_t offset, std::size_t count) const;
  /// Whether it has an extended attribute of that name and size. Only a fault is an error.
  [[nodiscard]] Result<bool> read_attribute(const std::string& name,
                                            std::span<std::byte> value) const;
  /// Of so many of a file's first bytes, and of its last.
  [[nodiscard]] std::uint64_t digest(std::int64_t sample_bytes) const;
  /// Outlasts a reboot, and differs from that of any later file, even with this inode number. It
  /// starts with that number. A clone of its file system has a file with the same one.
  [[nodiscard]] const std::string& identity() const;
  /// Changes whenever unsynced writes to this file may have left the cache: at a reboot or a new
  /// mount, and in a new mount namespace.
  [[nodiscard]] std::uint64_t cache_epoch() const;

  /// These stay open. As with an open file, a mode that has changed since does not stop them.
  [[nodiscard]] Result<int> reader() const;
  [[nodiscard]] Result<int> writer() const;
  /// Nobody can run a program while it is open for writing.
  void close_writer() const { state_->writer = {}; }
  /// An open file of the caller's own.
  [[nodiscard]] Result<Fd> reopen(int flags) const;
  /// Empty if it can be opened in no way.
  [[nodiscard]] Fd reopen_for_sync() const;
  Result<> sync() const;

  /// INT64_MIN keeps a time.
  Result<> set_times(std::int64_t accessed_ns, std::int64_t modified_ns) const;

  /// For a folder: the time that a file in it would get now. That need not be this host's.
  [[nodiscard]] std::optional<std::int64_t> clock_ns() const;

  [[nodiscard]] Result<std::string> link_target() const;
  /// In no order, and without "." and "..".
  [[nodiscard]] Result<std::vector<FolderEntry>> entries(std::size_t count_max = SIZE_MAX) const;

 private:
  struct State {
    ~State();

    Fd anchor;
    Status first{};
    /// Device and inode number.
    std::pair<std::uint64_t, std::uint64_t> key;
    Fd reader;
    Fd writer;
    std::string identity;
  };

  explicit Inode(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

/// False for a copy that has kept its original's time, and where the birth is not recorded.
[[nodiscard]] bool was_modified_since_birth(const Inode& inode);

/// It is given a DT_ value, and says whether to go on.
using EntryVisitor =
    std::function<bool(std::string_view name, std::uint64_t inode, unsigned char type)>;
/// In no order, and without "." and "..".
Result<> read_folder(const Fd& folder, const EntryVisitor& visit);

/// For -1, which is all that a link or an unreadable folder offers, it syncs every file system.
Result<> sync_descriptor(int descriptor);
/// The same for the whole file system that it is on.
Result<> sync_file_system(int descriptor);
/// To the same offsets in another file. It stops at the end of the first.
Result<> copy_range(int source, int copy, std::int64_t from, std::int64_t to);

/// Success, or errno, for what a system call returned.
inline Result<> checked(long returned) {
  if (returned < 0) return fail(errno);
  return {};
}

/// A caller's right was checked when it opened its file. An owner can lend it back.
template <typename Attempt>
auto with_lent_rights(const Inode& inode, mode_t rights, Attempt attempt) -> decltype(attempt()) {
  auto result = attempt();
  if (result || result.error().code != EACCES) return result;
  const mode_t mode = TRY(inode.status()).stx_mode & ALLPERMS;
  if (::chmod(inode.alias().c_str(), mode | rights) != 0) return result;
  result = attempt();
  TRY(checked(::chmod(inode.alias().c_str(), mode)));
  return result;
}

}  // namespace perdure::servers::storage
