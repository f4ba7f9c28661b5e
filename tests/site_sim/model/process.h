#pragma once

#include <map>

#include "calls/client.h"
#include "process/life/replay_barrier.h"
#include "tests/site_sim/model/fleet.h"
#include "tests/site_sim/model/loop.h"

namespace perdure::site_sim {

/// One life of a planner, of which only the calls and the log's records are real. It waits to be
/// restored, replays what it did since its checkpoint, probes its handles, and offers calls.
class Process {
 public:
  /// Appends a record. If given `then`, it hurries the record, and runs that once it is committed.
  using Log = std::function<void(Task then)>;

  Process(Fleet& fleet, std::uint32_t index, Loop& loop, calls::Client& client,
          process::ReplayBarrier& barrier, Log log, ShardId shard, Ballot ballot);

  void on_restored();
  /// It is to start again elsewhere, so the stages that it has passed are owed again.
  void go_down();
  [[nodiscard]] bool has_caught_up() const { return has_caught_up_; }

 private:
  /// The program computes, and then its node serves it.
  void step(Duration cost, Task then);
  [[nodiscard]] Duration draw_step();
  [[nodiscard]] double checkpoint_period() const;
  void replay(int steps, Duration spent);
  void on_caught_up();
  void on_proof();
  void offer();
  void call(Instant due);
  void send(CallId call, std::size_t handle, std::uint32_t code);
  void on_outcome(CallId call);
  void checkpoint_after(double intervals);
  [[nodiscard]] double draw_fraction();
  [[nodiscard]] double steps_per_s() const;

  Fleet& fleet_;
  std::uint32_t index_;
  const std::vector<std::uint32_t>& handles_;
  Loop& loop_;
  Log log_;
  process::ReplayBarrier::Place place_;
  std::unique_ptr<calls::Session> session_;
  /// All but the probes.
  std::map<CallId, Fleet::Call*> pending_;
  CallId last_call_;
  bool is_restored_ = false;
  bool has_caught_up_ = false;
  /// Its journal write and the probes of running servers, while they are unanswered.
  int proofs_owed_ = 1;
  Instant next_due_;
  Hold offering_;
  Hold checkpointing_;
  Lifetime lifetime_;
};

}  // namespace perdure::site_sim
