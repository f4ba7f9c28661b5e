#pragma once

#include <fcntl.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <vector>

#include "base/file.h"
#include "kit/sqlite/edit.h"

namespace perdure::kit::sqlite {

/// The folder `objects` beside a database. It is made by the first write.
///
/// File systems and `ulimit -f` bound the size of a file, and a committed edit must fit on every
/// disk. So an object is kept in **parts**: the first is the file `NUMBER`, and the others are
/// `NUMBER.far/PART`. A first file of format 1 may be longer, and then has the bytes up to its end.
class ObjectFiles {
 public:
  static constexpr std::uint64_t part_bytes = 1 << 30;

  [[nodiscard]] static Path folder_in(const Path& parent) { return parent / "objects"; }
  /// In order.
  static Result<std::vector<std::uint64_t>> list(const Path& parent);
  /// Whether that failure is of the file itself, so that only a new file helps.
  [[nodiscard]] static bool is_damage(const Error& error);

  explicit ObjectFiles(const Path& parent, int access = O_RDWR)
      : folder_(folder_in(parent)), access_(access) {}

  /// Exactly `size` bytes, with zeros where there is no file or it has ended.
  Result<std::string> read(std::uint64_t object, std::uint64_t offset, std::size_t size);
  struct Salvaged {
    std::string bytes;
    /// The blocks that the disk has failed to read, counted from the first. They are zeros.
    std::vector<std::uint32_t> unread;
  };
  /// The same from the start of a block.
  Result<Salvaged> salvage(std::uint64_t object, std::uint64_t offset, std::size_t size);
  /// Where its last file ends.
  Result<std::uint64_t> size_of(std::uint64_t object);
  /// Its first byte from that one on which is in no hole.
  Result<std::optional<std::uint64_t>> find_data(std::uint64_t object, std::uint64_t offset);
  /// Asks the kernel for the block with that byte, and does not wait for it.
  void read_ahead(std::uint64_t object, std::uint64_t offset);
  /// Lets the next read see the disk, and not the kernel's cache.
  Result<> forget_cache(std::uint64_t object);
  /// Whether the file in which the edit ends exists.
  [[nodiscard]] bool has_file_for(const Edit& edit);
  /// Whether that file, as a whole, has as much space as it would need with no holes.
  [[nodiscard]] bool has_space_for(const Edit& edit);

  /// The kernel may write it to the disk at any time, so it must be committed.
  Result<> apply(const Edit& edit);
  /// Writes bytes that were copied from another folder. Their blocks of zeros become holes.
  Result<> write_sparsely(std::uint64_t object, std::uint64_t offset, std::string_view bytes);
  /// Moves the objects whose files cannot be opened out of the folder.
  Result<> drop_unreadable();
  /// Once they have been replaced. What cannot be removed is left for fsck.
  void remove_dropped() const;

  /// Makes the edits so far durable.
  Result<> sync();
  /// Leaves that to the result's `sync`, which any thread may call. That must succeed before this
  /// one's next `sync` counts.
  [[nodiscard]] ObjectFiles split_off_unsynced();

 private:
  /// (object, part)
  using File = std::pair<std::uint64_t, std::uint64_t>;
  struct Extent {
    File file;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };

  [[nodiscard]] Path far_folder_of(std::uint64_t object) const;
  [[nodiscard]] Path path_of(File file) const;
  /// In order, and always with the first.
  [[nodiscard]] Result<std::vector<std::uint64_t>> parts_of(std::uint64_t object) const;
  /// As much of that range, from its start, as is in one file.
  Result<Extent> locate(std::uint64_t object, std::uint64_t offset, std::uint64_t end);
  /// -1 if there is no such file. It lasts until the next call.
  Result<int> open(File file, bool may_create);
  Result<Fd> open_existing(File file);
  [[nodiscard]] Result<Fd> create(File file) const;
  Result<std::uint64_t> size_of(File file);
  Result<> note_change(File file);
  Result<> write(const Edit& edit);
  Result<> allocate(const Edit& edit);
  Result<> clear(const Edit& edit);
  Result<> clear(const Extent& extent, bool is_truncation);
  Result<> sync_singly();
  /// Those that can be listed and opened, and whether that is all.
  Result<std::pair<std::vector<std::uint64_t>, bool>> find_readable();

  Path folder_;
  int access_;
  boost::unordered_flat_map<File, Fd> open_;
  /// `folder_`, if a file there has been opened since the last sync.
  Fd open_folder_;
  boost::unordered_flat_set<File> unsynced_;
  /// The parent, opened before the first of those changed. A descriptor is not told of an earlier
  /// failed write-back that any other program has been told of.
  Fd disk_;
  /// Those in the folder, and its own. At first, a process that was killed may have made some.
  bool are_names_synced_ = false;
};

}  // namespace perdure::kit::sqlite
