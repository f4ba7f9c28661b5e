// This folder is frozen. Up to release 0.2.0 a write on a mount returned before its answer
// (quirk::writes_behind). The code here replays those releases' logs, and those of images that
// 0.3.0 or 0.3.1 converted. Today's conversion empties it (kernel/write_behind/conversion.h). An
// image that began later uses none of it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "files/memo.h"
#include "files/state.pb.h"
#include "files/write_behind/lost_writes.h"
#include "outside/outside.h"

namespace perdure::files {

/// The most writes on mounts, and bytes in them, that an image has in flight on one server.
inline constexpr std::size_t writes_behind_max = 256;
inline constexpr std::size_t bytes_behind_max = 8 << 20;

/// The writes on mounts that have returned to the program, but have not been answered.
///
/// A server keeps the order of one handle's calls only. To keep the program's order, whatever could
/// see a write through another handle waits for it here first. "Earlier" below means started before
/// the system call first waited, so that another thread's writing cannot hold it up for ever.
///
/// A write *precedes* what is then done on its own server or by its own process, and once other
/// processes may have heard of it, whatever they do. So an absent server holds up nobody else.
class WriteBehind {
 public:
  /// The handle that writes or reads, and the inode that it has open.
  struct Target {
    HandleId handle;
    MountedInode file;
  };

  explicit WriteBehind(outside::Outside& outside) : outside_(outside), lost_(outside) {}

  /// Whose system call is being served.
  void set_author(Author author) { author_ = author; }
  [[nodiscard]] Author author() const { return author_; }
  /// The failures of writes that have an author. Those with none are only told once.
  [[nodiscard]] LostWrites& lost() { return lost_; }

  /// Blocks until another write of this size may start.
  Result<> wait_for_room(std::uint64_t device, std::size_t size);
  /// Call `wait_for_room` first.
  /// In a burst it joins the handle's last write, if it carries on from that and that has not left.
  /// If `moves_cursor`, it is an append whose end `take_cursor` will give.
  Result<> start(Target target, const calls::Operation& write, bool moves_cursor);

  /// The call of the newest write in flight, or 0.
  [[nodiscard]] CallId newest() const;
  /// Other processes may now know of all that this one has written.
  void on_heard(int process);
  /// As of the last `reap`. It leaves out the writes to other servers that nobody has heard of.
  [[nodiscard]] bool are_answered_through(CallId last, std::uint64_t device) const;
  Result<> wait_for_all(Memo& memo);
  /// For the earlier writes that precede a call to this server.
  Result<> wait_for_preceding(Memo& memo, std::uint64_t device);
  /// Waits for those of them that are to other files, and is then LostWrites::allow_destroying.
  Result<> allow_overwriting(Memo& memo, MountedInode file);
  /// For the calling process's earlier writes that no other may know of.
  Result<> wait_for_unheard(Memo& memo);
  /// For the earlier writes on this handle.
  Result<> wait_for_own(Memo& memo, HandleId handle);
  /// For those of them that the calling process made.
  Result<> wait_for_authored(Memo& memo, HandleId handle);
  /// As of the last `reap`.
  [[nodiscard]] bool has_writes_by(int process) const;
  /// The file is sound, and the calling thread has just one write in flight there, of this size.
  [[nodiscard]] bool is_alone(Target target, std::size_t size) const;
  /// For the earlier writes to this inode on other handles.
  Result<> wait_for_others(Memo& memo, Target target);

  /// The first failure of the handle's writes since this was last called.
  Result<> take_error(HandleId handle);
  /// Blocks while the handle has appends in flight. Gives where the last one ended, once.
  Result<std::optional<std::uint64_t>> take_cursor(HandleId handle);

  /// Sends those that are held back.
  void hasten_all();
  /// Once the program has been told of them all.
  void forget_failures();

  /// Acts on the answers that have come.
  void reap();
  /// From now on the handle's failures cannot reach the program.
  void on_closed(HandleId handle);
  void on_thread_ended(int thread);
  void on_exec(int process);
  /// For an image that ends: fails as the first write did whose failure the program was not given.
  Result<> check_none_lost();
  /// Also of the answers that `reap` has yet to act on.
  [[nodiscard]] bool has_untold_failure() const;

  [[nodiscard]] SavedWrites save() const;
  void restore(const SavedWrites& saved);

 private:
  struct Write {
    CallId call;
    Target target;
    std::uint64_t size = 0;
    bool moves_cursor = false;
    /// If it may be held back: a hash of what a write must be like to join it. Otherwise 0.
    std::uint64_t sequel = 0;
    Author author;
    bool is_unheard = false;
  };
  /// An open handle that has written.
  struct Writer {
    int error = 0;
    std::optional<std::uint64_t> cursor;
    /// `lost_` has that error too, and sees to it that somebody is told.
    bool is_among_losses = false;

    [[nodiscard]] int untold_error() const { return is_among_losses ? 0 : error; }
  };

  template <typename Matches>
  Result<> wait_for_earlier(Memo& memo, Key mark, Matches matches);
  [[nodiscard]] bool precedes(const Write& write, std::uint64_t device) const;
  [[nodiscard]] bool join(HandleId handle, const calls::Operation& write, bool moves_cursor);
  void hasten(Write& write);
  void finish(const Write& write, const calls::Outcome& outcome);

  outside::Outside& outside_;
  /// Oldest first.
  std::vector<Write> in_flight_;
  std::map<HandleId, Writer> writers_;
  LostWrites lost_;
  Author author_;
};

}  // namespace perdure::files
