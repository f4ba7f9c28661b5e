#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "fleet/member.h"
#include "fleet/shelf.h"
#include "node/shard.h"
#include "node/watch.h"

namespace perdure::node {

/// One shard's members of one fleet. It brings them to the plan in the shard's own log, by the
/// rules of fleet/member.h, and needs no other node for that. Once they are there it has no timer.
class Members {
 public:
  /// With the slice in the shard's notes, if there is one. `on_empty` is called once it has long
  /// had no member, and has erased those notes.
  Members(process::Facilities& facilities, Shard& shard, std::string fleet, Task on_empty);

  /// Those that have a slice or a release here.
  [[nodiscard]] static std::set<std::string> fleets_in(const process::Notes& notes);

  /// The release's files are on a quorum.
  void stock(const fleet::Release& release) { shelf_.add(release); }
  [[nodiscard]] fleet::Reply converge(const fleet::Slice& slice);

  [[nodiscard]] bool has(std::uint32_t index) const { return index < plan().count(); }
  /// As in fleet::is_dead.
  [[nodiscard]] std::uint32_t count_dead() const;
  /// Something has happened to the process with that member's name.
  void review_soon(std::uint32_t index);

 private:
  /// The running time for which this owner has waited for a member to end its job and go.
  struct PointWait {
    /// What counts towards the plan's `kill_after_ns`.
    [[nodiscard]] Duration counted(const Process& process) const;

    io::RunningClock::Time looked_at;
    Duration at_point{};
    Duration elsewhere{};
  };
  struct Watched {
    Watch watch;
    std::optional<ProcessId> passed;
  };

  [[nodiscard]] const fleet::Plan& plan() const { return slice_.plan(); }
  /// All that have the name of a member, within the count or not.
  void for_each_process(const std::function<void(std::uint32_t, Process&)>& visit) const;
  void adopt(std::uint32_t below, std::uint64_t fleet);
  /// Of its members, and of the processes that have been.
  [[nodiscard]] std::vector<std::uint32_t> indexes() const;
  [[nodiscard]] Process* find(std::uint32_t index) const;
  [[nodiscard]] fleet::Member look_at(std::uint32_t index) const;
  void review_all(Duration delay);
  void review_open();
  void follow_wait(std::uint32_t index, const fleet::Member& member);
  void follow_watch(std::uint32_t index, const fleet::Member& member);
  void take(fleet::Step step, std::uint32_t index);
  [[nodiscard]] const fleet::Release& wanted_release(std::uint32_t index) const;
  [[nodiscard]] outside::Spec spec_of(std::uint32_t index) const;
  void start(std::uint32_t index, Process* earlier);
  void ask(Process& process, std::uint32_t index, bool is_stop);
  [[nodiscard]] ProcessId draw_id() const;

  process::Facilities& facilities_;
  Shard& shard_;
  std::string fleet_;
  fleet::Shelf shelf_;
  fleet::Slice slice_;
  /// Those that need another look.
  std::set<std::uint32_t> open_;
  std::map<std::uint32_t, PointWait> waits_;
  /// Of those that fleet::needs_watch.
  std::map<std::uint32_t, Watched> watches_;
  Hold review_;
  Hold expiry_;
  Task on_empty_;
};

}  // namespace perdure::node
