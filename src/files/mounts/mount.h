#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/file.h"
#include "files/mounts/pending_changes.h"
#include "files/mounts/server_locks.h"
#include "files/tree/file_system.h"
#include "files/tree/services.h"
#include "files/write_behind/guards.h"

namespace perdure::files {

class MountedFile;
struct Opening;

/// A folder of a storage server. Nothing is cached: every operation is a call.
class Mount final : public FileSystem {
 public:
  /// `index` is its place in Spec.mounts. The mounts of one server share `locks`.
  Mount(Services& services, PendingChanges& changes, ServerLocks& locks, int index);

  /// Mounts of one server share a device, so that programs can tell when two paths are one file.
  [[nodiscard]] static std::uint64_t device_of(const outside::Spec& spec, int index);

  [[nodiscard]] int index() const { return index_; }
  [[nodiscard]] const outside::Mount& spec() const { return services_.spec.mounts(index_); }
  [[nodiscard]] const Services& services() const { return services_; }
  [[nodiscard]] PendingChanges& changes() const { return changes_; }
  [[nodiscard]] LostWriteGuards& guards() { return guards_; }
  [[nodiscard]] ServerLocks& locks() const { return locks_; }

  /// It takes over the handle. `object` is the server's number for the file.
  [[nodiscard]] std::shared_ptr<MountedFile> make_file(Opening opening, HandleId handle,
                                                       std::uint64_t object);
  /// Makes a call on an open file's own handle, and gives the outcome only if it is a success.
  Result<const calls::Outcome*> ask_file(Memo& memo, HandleId handle,
                                         const calls::Operation& operation);
  enum class Extent : std::uint8_t { file, server };
  /// Puts answered writes on their files' own disks. With no handle it asks on the root, unless the
  /// image has not used this mount.
  Result<> sync(Memo& memo, std::optional<HandleId> handle, Extent extent);
  [[nodiscard]] Result<Status> status_from(const calls::Outcome& outcome) const;
  /// These two take paths from the mount's own folder, and fail at a link.
  Result<const calls::Outcome*> ask_folder(Memo& memo, const calls::Operation& operation);
  /// A new file that only its owner may use, open for writing. Call it until it succeeds once.
  Result<FileRef> create(Memo& memo, std::string_view path);
  /// Its present path. Fails as PERDURE_OP_LOCATE does.
  Result<std::string> locate(Memo& memo, const MountedFile& file);
  /// As NamedFile::open_parent.
  Result<FileRef> open_parent(Memo& memo, const MountedFile& folder);
  /// The calls that make a change to the file at `path`.
  [[nodiscard]] static std::vector<calls::Operation> operations_for(const Change& change,
                                                                    std::string_view path,
                                                                    bool follow);

  [[nodiscard]] SavedVfs::Mount save() const;
  void restore(const SavedVfs::Mount& saved);

  Result<Status> stat(Place& place) override;
  Result<> access(Place& place, int mode) override;
  Result<FileRef> open(Place& place, int flags, std::uint32_t mode) override;
  Result<Space> space(Memo& memo) override;
  [[nodiscard]] bool holds_objects() const override { return true; }
  Result<std::string> read_link(Place& place) override;
  Result<> change(Place& place, const Change& change) override;
  Result<> make_folder(Place& place, std::uint32_t mode) override;
  Result<> make_symlink(Place& place, std::string_view target) override;
  Result<> remove(Place& place, bool folder) override;
  Result<> rename(Place& from, Place& to, unsigned flags) override;
  Result<> link(Place& from, Place& to) override;

 private:
  /// A place as the server is told it.
  struct Route {
    Place* place;
    /// An open folder, or else the root.
    std::optional<HandleId> start;
    std::string path;
  };
  struct Reply {
    Key key;
    const calls::Outcome* outcome;
  };

  [[nodiscard]] Route route_to(Place& place, bool may_use_anchor = true) const;
  /// By the path that its anchor was last known to have.
  [[nodiscard]] Route route_by_name(Place& place) const;
  /// ENOENT if that path now leads to another file, or to none.
  Result<> check_anchor_has_its_name(const Place& place);
  /// Makes a call that names one or two paths, and follows up a link in either.
  Result<Reply> ask(std::initializer_list<Route> routes, const calls::Operation& operation);
  /// For a folder that was at `path`. ENOENT if it, or one above it, has been renamed since.
  Result<FileRef> try_parent(Memo& memo, const MountedFile& folder, const Path& path);
  Result<Reply> ask_status(Place& place);
  /// To ask for a change ends an upgrade's trial, even if there turns out to be nothing to change.
  /// So a program on trial looks first.
  [[nodiscard]] bool is_on_trial(Memo& memo);
  /// Fails with `error`, EEXIST or ENOENT, if the program is on trial and that is so.
  Result<> refuse_on_trial(Place& place, int error);
  /// The same if the name is new, and its folder is missing or may not be written.
  Result<> check_folder_on_trial(Place& place);
  Result<Reply> ask_to_open(Place& place, int flags, std::uint32_t mode);
  Result<> ask_about_two(Place& from, Place& to, calls::Operation operation);
  Result<Reply> ask_root(Memo& memo, const calls::Operation& operation);
  /// `on_start` may be null.
  Result<Reply> ask_server(Memo& memo, Key key, const calls::Operation& operation,
                           const std::function<Result<HandleId>()>& handle,
                           const std::function<void(HandleId)>& on_start);
  Result<Reply> ask_handle(Memo& memo, HandleId handle, const calls::Operation& operation);
  /// As Memo::ask takes it.
  [[nodiscard]] std::uint64_t device_changed_by(const calls::Operation& operation) const;
  /// ESTALE while another folder has taken the place of the one that was attached before.
  Result<HandleId> attached_root();
  [[nodiscard]] bool is_another(const calls::Capability& folder) const;
  Result<FileRef> file_from(Memo& memo, const Reply& reply, bool is_new, int flags,
                            std::string path);

  Services& services_;
  PendingChanges& changes_;
  ServerLocks& locks_;
  int index_;
  std::uint64_t device_;
  LostWriteGuards guards_{*this, services_, device_};
  std::optional<HandleId> root_;
  /// Of the folder that was last attached. The object is 0 if that is not known.
  std::string volume_;
  std::uint64_t generation_ = 0;
  std::uint64_t object_ = 0;
  /// Shared by all the threads that wait for the root.
  std::optional<CallId> attaching_;
};

}  // namespace perdure::files
