#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "files/mounts/mount.h"
#include "files/private/private_system.h"

namespace perdure::files {

/// A mount at /tmp or /var/tmp, with the image's own temporary files laid over it.
///
/// Those are what mkstemp(3) and mkdtemp(3) make right in that folder, and named pipes and sockets.
/// As private files they are quick, can be mapped, and outlast a reboot that empties the host's
/// folder. Every other name is the server's. A name that only looks random may be meant to exclude
/// others, so each temporary one is reserved on the host: see host/reservations.h.
///
/// Whoever cannot make a folder because of another's reservation may be after a lock, or may just
/// want the folder to exist. So it gets EEXIST, and a private **stand-in** of that name. While that
/// is empty, a later mkdir(2) succeeds once the name is free.
///
/// A named pipe or socket may also be **nested** in a folder of the server's that is closed to
/// other users. It is then kept in a private tree that mirrors the paths of those folders. So are
/// those of a private folder that has moved to the server.
///
/// A move to the server takes several calls. Other threads wait for it to end before they use its
/// name. What is given a name of the server's while it is in use moves once it is no longer, by a
/// **departure**, which belongs to no system call.
class SharedTmp final : public FileSystem {
 public:
  SharedTmp(Services& services, Mount& mount, PrivateSystem& own)
      : services_(services), mount_(mount), own_(own) {}

  static void add_kind(Restorer& restorer, const std::vector<std::unique_ptr<SharedTmp>>& all);

  /// For an image that ends: moves to the server the temporary files that are left.
  Result<> hand_over(Memo& memo, outside::Outside& outside);

  /// For an inode that stays until it is closed. Nothing happens if it is not right here.
  void depart_if_unused(std::uint64_t number);
  void advance_departures();
  /// Whether one is unfinished, of these releases.
  [[nodiscard]] bool has_departure(Releases releases) const;
  /// Under quirk::moves_only_at_close, this takes the place of a departure.
  Result<> move_out_closed(Memo& memo, Inode& file);

  [[nodiscard]] bool is_in_stand_in(std::string_view file) const;

  /// A rename to this place from another file system has failed, so a copy may follow.
  void note_cross_rename(const Place& to) { note_miss(to, "rename"); }

  [[nodiscard]] SavedVfs::SharedTmp save(Saver& saver) const;
  Result<> restore(const SavedVfs::SharedTmp& saved, Restorer& restorer);

  Result<Status> stat(Place& place) override;
  Result<FileRef> open(Place& place, int flags, std::uint32_t mode) override;
  Result<Space> space(Memo& memo) override { return mount_.space(memo); }
  [[nodiscard]] bool holds_objects() const override { return true; }
  [[nodiscard]] std::vector<host::Entry> extra_entries(std::string_view folder) override;
  Result<> access(Place& place, int mode) override;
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
  class Move;
  struct Departure {
    ReleaseId release;
    std::string name;
    Memo memo;
  };

  [[nodiscard]] const std::string& path() const { return mount_.spec().path(); }
  [[nodiscard]] Inode& top() const { return own_.prepared_folder(path()); }
  /// Changes with anything in the folder. 0 if something there is in use, or cannot be copied.
  [[nodiscard]] std::uint64_t fingerprint(Inode& folder) const;
  /// Its path from this folder.
  [[nodiscard]] std::string_view rest_of(const Place& place) const;
  [[nodiscard]] bool is_own(Place& place) const;
  /// Its place in the tree of nested names.
  [[nodiscard]] Place mirror_of(const Place& place) const;
  /// That, if a nested name is there.
  [[nodiscard]] std::optional<Place> find_nested(const Place& place) const;
  /// The same for one that is to be added. EPERM if none may be.
  [[nodiscard]] Result<Place> prepare_nested(Place& place);
  /// Gives a named pipe or socket that nested name too.
  void nest(Inode& special, const std::string& place);
  /// Once the folder's copy is at that path.
  void empty_folder(Memo& memo, Inode& folder, const std::string& copy);
  /// Removes that and the mirror's folders above it, as far as they are empty.
  void prune(Place mirror);
  Result<> rename_on_server(Place& from, Place& to, unsigned flags);
  [[nodiscard]] FileSystem& system_for(Place& place) const;
  /// The place is a name right in this folder, which the server does not have.
  [[nodiscard]] Result<bool> is_free_at_top(Place& place) const;
  /// The same, and if so it is now reserved.
  [[nodiscard]] Result<bool> claim_at_top(Place& place) const;
  /// Makes a query of the host about a name in this folder, once in a system call. It gives the
  /// error, or 0.
  [[nodiscard]] Result<int> ask_host(Memo& memo, std::uint32_t query, std::string_view name) const;
  [[nodiscard]] bool is_empty_stand_in(std::string_view name) const;
  Result<> unreserve(Memo& memo, std::string_view name) const;
  /// Runs `step` until it has succeeded, and then ends the reservation of that place if its private
  /// name is gone.
  template <typename Step>
  Result<> then_unreserve(Place& place, Step step);
  Result<> rename_now(Place& from, Place& to, unsigned flags);
  /// Of one private name to another.
  Result<> rename_own(Place& from, Place& to, unsigned flags);
  /// Where a new name goes that may be private.
  [[nodiscard]] Result<FileSystem*> system_to_add(Place& place) const;
  /// The same for a file or folder, which is private only if it is temporary.
  [[nodiscard]] Result<FileSystem*> system_to_make(Place& place) const;
  /// Stands for the calling thread, the name, and the call that failed for it.
  [[nodiscard]] std::uint64_t miss_of(const Place& place, std::string_view call) const;
  void note_miss(const Place& place, std::string_view call);
  [[nodiscard]] bool has_missed(const Place& place, std::string_view call) const;
  [[nodiscard]] FileRef make_move(std::string_view from);
  /// Runs `steps` as a move of what is at `from`.
  template <typename Steps>
  Result<> as_move(Memo& memo, std::string_view from, Steps steps);
  /// Blocks while another thread moves what is at this place, or above it. With `or_below`, also
  /// while it moves something in it.
  Result<> wait_for_moves(Place& place, bool or_below = false) const;
  /// Renames a private file to a name of the server's, as one step to those who watch that name.
  Result<> move_out(Place& from, Inode& file, Place& to, unsigned flags);
  /// The same for a folder, whose `fingerprint` that was at the start.
  Result<> move_folder_out(Place& from, Inode& folder, std::uint64_t found, Place& to,
                           unsigned flags);
  /// Its name right in this folder, or null.
  [[nodiscard]] const std::string* name_of(std::uint64_t number) const;
  /// True once it is over.
  bool advance(Departure& departure);
  Result<> depart(Memo& memo, Inode& inode, const std::string& name);
  Result<> replace_with_copy(Memo& memo, Inode& file, const std::string& name);
  Result<> rename_draft(Place& from, const std::string& name, Place& to, unsigned flags);

  Services& services_;
  Mount& mount_;
  PrivateSystem& own_;
  /// For names right in this folder, the latest calls that failed.
  std::deque<std::uint64_t> misses_;
  std::vector<std::weak_ptr<const Move>> moves_;
  /// Oldest first.
  std::list<Departure> departures_;
  /// The operator is told only once.
  bool has_refused_nested_ = false;
};

}  // namespace perdure::files
