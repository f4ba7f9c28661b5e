#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "files/private/content.h"
#include "files/tree/services.h"
#include "files/vfs.h"
#include "image/shared_pages.h"

namespace perdure::files {

/// The most private files, folders and links that an image may have, and the most names for them.
inline constexpr std::size_t private_inodes_max = 100'000;
static_assert(private_inodes_max <= image::SharedPages::windows_max);

class RecordLocks;

/// How long a file or folder is to remain private: see SharedTmp.
enum class Stay : std::uint8_t {
  for_good,
  /// While it was in use, it was given what should be a name of the host's.
  until_closed,
  /// It could not be moved then. It is tried again after its next use, and when the image ends.
  stranded,
};

struct Inode {
  Status status;
  /// A regular file's bytes, or a link's target.
  Content content;
  /// Set once it has been mapped with MAP_SHARED. Its bytes are then there, and not in `content`.
  std::optional<image::Address> window;
  /// Of a folder: the numbers of its inodes.
  std::map<std::string, std::uint64_t, std::less<>> names;
  /// It was opened with O_TMPFILE, and may be given its first name.
  bool linkable = false;
  /// A rename that Linux would have made gave EXDEV. If it loses its name it has been moved by
  /// copying, and further writes would never reach the copy.
  bool could_not_move = false;
  /// Inodes::set_stay changes it.
  Stay stay = Stay::for_good;
  /// A folder whose name another process has reserved: see SharedTmp.
  bool is_stand_in = false;

  // The open files keep these, so they are not saved.
  std::size_t opens = 0;
  std::size_t shared_locks = 0;
  std::size_t exclusive_locks = 0;
  /// By owner.
  std::map<int, const RecordLocks*> record_locks;
};

using InodeMap = std::map<std::uint64_t, Inode>;

/// The private files of an image. Every change passes through here, to be counted and stamped.
/// An inode lasts until it has no name and is not open.
class Inodes {
 public:
  Inodes(Services& services, Vfs::MemoryGauge memory_bytes);

  [[nodiscard]] Inode& root() { return inodes_.at(root_number); }
  /// Null if there is none.
  [[nodiscard]] Inode* find(std::uint64_t number);
  [[nodiscard]] Inode* child(const Inode& folder, std::string_view name);

  /// The caller must link it or open it.
  Result<Inode*> make(std::uint32_t mode, Duration now);
  /// ENOSPC if there can be no more inodes or names.
  [[nodiscard]] Result<> check_room_for_name() const;
  void link(Inode& folder, std::string_view name, Inode& inode, Duration now);
  /// Takes the name away. Follow it with `link` or `collect`.
  void unlink(Inode& folder, std::string_view name, Duration now);
  void note_could_not_move(Inode& inode);
  void set_stay(Inode& inode, Stay stay);
  /// The numbers of those that stay until they are closed, if one of them may have come out of use
  /// since this was last asked.
  [[nodiscard]] std::vector<std::uint64_t> take_leavers();
  /// Frees the inode if it has no name and is not open.
  void collect(Inode& inode);

  /// The caller keeps within the file's size.
  [[nodiscard]] std::string read(const Inode& inode, std::uint64_t offset, std::size_t size);
  Result<> write(Inode& inode, std::uint64_t offset, std::string_view bytes);
  Result<> punch_hole(Inode& inode, std::uint64_t offset, std::uint64_t size);
  Result<> change(Inode& inode, const Change& change);

  /// As File::share.
  Result<image::Address> share(Inode& inode);
  /// Whether a file that has a name may change through a mapping.
  [[nodiscard]] bool shares_named_file() const;
  [[nodiscard]] image::SharedPages& shared_pages() { return shared_pages_; }

  /// Leaves out the shared pages, which count as memory.
  [[nodiscard]] std::uint64_t held_bytes() const { return held_bytes_; }
  /// It is exact only if it is less than `wanted`.
  [[nodiscard]] std::uint64_t free_bytes(std::uint64_t wanted = 1) const;

  /// Rises with every change.
  [[nodiscard]] std::uint64_t revision() const { return revision_; }
  [[nodiscard]] InodeMap& all() { return inodes_; }
  [[nodiscard]] std::uint64_t next_number() const { return next_number_; }
  Result<> restore(InodeMap inodes, std::uint64_t next_number);

 private:
  static constexpr std::uint64_t root_number = 1;

  Services& services_;
  Vfs::MemoryGauge memory_bytes_;
  image::SharedPages shared_pages_;
  InodeMap inodes_;
  std::uint64_t next_number_ = root_number;
  std::uint64_t name_count_ = 0;
  std::uint64_t held_bytes_ = 0;
  std::uint64_t revision_ = 0;
  std::set<std::uint64_t> leavers_;
  /// The numbers of those that have a window.
  std::set<std::uint64_t> shared_;
  /// It only saves work, so it is not saved.
  bool may_be_unused_ = true;
};

}  // namespace perdure::files
