#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "files/memo.h"
#include "files/state.pb.h"
#include "outside/outside.h"

namespace perdure::files {

/// The most writes on mounts, and bytes in them, that an image has in flight.
inline constexpr std::size_t writes_behind_max = 256;
inline constexpr std::size_t bytes_behind_max = 8 << 20;

/// The writes on mounts that have returned to the program, but have not been answered.
///
/// A server keeps the order of one handle's calls only. To keep the program's order, whatever could
/// see a write through another handle waits for it here first. "Earlier" below means started before
/// the system call first waited, so that another thread's writing cannot hold it up for ever.
class WriteBehind {
 public:
  /// The handle that writes or reads, and the inode that it has open.
  struct Target {
    HandleId handle;
    std::uint64_t inode = 0;
  };

  explicit WriteBehind(outside::Outside& outside) : outside_(outside) {}

  /// Blocks until another write of this size may start.
  Result<> wait_for_room(std::size_t size);
  /// Call `wait_for_room` first.
  /// In a burst it joins the handle's last write, if it carries on from that and that has not left.
  /// If `moves_cursor`, it is an append whose end `take_cursor` will give.
  Result<> start(Target target, const calls::Operation& write, bool moves_cursor);

  /// The call of the newest write in flight, or 0.
  [[nodiscard]] CallId newest() const;
  /// As of the last `reap`.
  [[nodiscard]] bool are_answered_through(CallId last) const;
  Result<> wait_for_all(Memo& memo);
  /// For the earlier writes on this handle.
  Result<> wait_for_own(Memo& memo, HandleId handle);
  /// For the earlier writes to this inode on other handles.
  Result<> wait_for_others(Memo& memo, Target target);

  /// The first failure of the handle's writes since this was last called.
  Result<> take_error(HandleId handle);
  /// Blocks while the handle has appends in flight. Gives where the last one ended, once.
  Result<std::optional<std::uint64_t>> take_cursor(HandleId handle);

  /// Acts on the answers that have come.
  void reap();
  /// From now on the handle's failures cannot reach the program.
  void on_closed(HandleId handle);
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
  };
  /// An open handle that has written.
  struct Writer {
    int error = 0;
    std::optional<std::uint64_t> cursor;
  };

  template <typename Matches>
  Result<> wait_for_earlier(Memo& memo, Key mark, Matches matches);
  [[nodiscard]] bool join(HandleId handle, const calls::Operation& write, bool moves_cursor);
  void finish(const Write& write, const calls::Outcome& outcome);
  void report(int error);

  outside::Outside& outside_;
  /// Oldest first.
  std::vector<Write> in_flight_;
  std::map<HandleId, Writer> writers_;
  int first_untold_error_ = 0;
};

}  // namespace perdure::files
