#pragma once

#include "calls/client.h"
#include "tests/joined_sim/site.h"

namespace perdure::joined_sim {

/// What observers have been told. No fault touches it.
struct Sightings {
  /// For each balance of the bank's account, the wall time at which it was first seen.
  std::map<std::int64_t, Duration> balances{{0, {}}};
  /// By process, the most checkpoints that were reported.
  std::map<std::size_t, std::uint64_t> checkpoints;

  /// Each cent that was seen must have been paid by then, in the history that has survived.
  void check_against(const call_sim::Volume& ledger, Record& record) const;
};

/// The program of a machine that reads, over and over, what processes have written: the balance
/// that they all pay into, and their journals. No answer may lack what anybody knew when it was
/// asked for. Unlike a process it is never rolled back, so it remembers whatever it was shown.
class Observer {
 public:
  Observer(sim::Machine& machine, Site& site, Sightings& sightings);

 private:
  void send(calls::Request request);
  void on_outcome(const calls::Outcome& outcome);
  void read_balance();
  void read_journal(std::size_t process);
  [[nodiscard]] Duration draw_pause(Duration most) const {
    return Duration(loop_.random() % most.count());
  }

  io::Loop& loop_;
  Site& site_;
  Sightings& sightings_;
  std::unique_ptr<remote::Client> commands_;
  std::unique_ptr<calls::Client> client_;
  ProcessId id_{2, loop_.random()};
  std::unique_ptr<calls::Session> session_;
  CallId last_call_;
  std::optional<calls::Capability> ledger_;
  /// When the read that is under way was sent.
  std::int64_t known_cents_ = 0;
  Hold next_balance_;
  std::map<std::size_t, Hold> next_journals_;
};

}  // namespace perdure::joined_sim
