#pragma once

#include <memory>
#include <vector>

#include "files/mounts/mount.h"
#include "files/tree/named_file.h"

namespace perdure::files {

/// A file or folder of a storage server. The server knows the handle; the cursor is kept here.
/// A write returns once it has started, and its failure comes at the next write, sync or close.
class MountedFile final : public NamedFile {
 public:
  /// Takes over the handle.
  MountedFile(Opening opening, Mount& mount, HandleId handle);
  MountedFile(const MountedFile&) = delete;
  MountedFile& operator=(const MountedFile&) = delete;
  ~MountedFile() override;

  static void add_kind(Restorer& restorer, Services& services,
                       const std::vector<std::unique_ptr<Mount>>& mounts);

  [[nodiscard]] Mount& mount() const { return mount_; }
  [[nodiscard]] HandleId handle() const { return handle_; }

  Result<std::size_t> write(Memo& memo, std::string_view bytes, Offset at) override;
  Result<Status> stat(Memo& memo) override;
  Result<> change(Memo& memo, const Change& change) override;
  Result<> sync(Memo& memo) override;
  Result<> flush(Memo& memo) override;
  [[nodiscard]] bool lockable() const override { return false; }
  [[nodiscard]] Mapping mapping() const override;
  [[nodiscard]] std::string_view kind() const override;

 private:
  Result<std::string> read_at(Memo& memo, std::uint64_t offset, std::size_t size) override;
  Result<Page> list(Memo& memo, const std::string& after) override;
  void save_own(SavedNamedFile& saved, Saver& saver) const override;
  Result<> settle_cursor(Memo& memo) override;
  [[nodiscard]] WriteBehind::Target target() const { return {handle_, first_status().inode}; }

  Mount& mount_;
  WriteBehind& writes_;
  HandleId handle_;
};

}  // namespace perdure::files
