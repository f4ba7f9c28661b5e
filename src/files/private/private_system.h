#pragma once

#include <string_view>

#include "files/private/archive.h"
#include "files/private/inodes.h"
#include "files/tree/file_system.h"

namespace perdure::files {

/// /tmp and its like: files that live in the image. They share one tree of inodes, in which each
/// has its full path.
class PrivateSystem final : public FileSystem {
 public:
  PrivateSystem(Services& services, Vfs::MemoryGauge memory_bytes);

  /// Before the process starts: makes the folder and those above it.
  void prepare_folder(std::string_view path, std::uint32_t mode);
  Result<FileRef> open_unnamed(std::string path, int flags, std::uint32_t mode);
  [[nodiscard]] Inodes& inodes() { return inodes_; }
  /// One that `prepare_folder` has made, and that cannot be removed.
  [[nodiscard]] Inode& prepared_folder(std::string_view path);
  [[nodiscard]] std::uint64_t held_bytes() const { return inodes_.held_bytes(); }
  [[nodiscard]] image::SharedPages& shared_pages() { return inodes_.shared_pages(); }

  [[nodiscard]] SavedPrivate save(image::Snapshot& snapshot);
  Result<> restore(const SavedPrivate& saved, Restorer& restorer);

  Result<Status> stat(Place& place) override;
  Result<FileRef> open(Place& place, int flags, std::uint32_t mode) override;
  Result<Space> space(Memo& memo) override;
  [[nodiscard]] bool holds_objects() const override { return true; }
  Result<std::string> read_link(Place& place) override;
  Result<> change(Place& place, const Change& change) override;
  Result<> make_folder(Place& place, std::uint32_t mode) override;
  Result<> make_symlink(Place& place, std::string_view target) override;
  Result<Status> make_special(Place& place, std::uint32_t mode) override;
  Result<> remove(Place& place, bool folder) override;
  Result<> rename(Place& from, Place& to, unsigned flags) override;
  Result<> link(Place& from, Place& to) override;
  Result<> link_open_file(File& file, Place& to) override;

 private:
  /// The last name of a path, in its folder.
  struct Slot {
    Inode* folder = nullptr;
    std::string_view name;
    /// Null if the name is free.
    Inode* inode = nullptr;
  };

  Result<Slot> find(Place& place);
  Result<Inode*> existing(Place& place);
  /// A free name in a folder that may be written.
  Result<Slot> vacant(Place& place);
  Result<Inode*> create(Place& place, std::uint32_t mode);

  Services& services_;
  Inodes inodes_;
  Archive archive_;
};

}  // namespace perdure::files
