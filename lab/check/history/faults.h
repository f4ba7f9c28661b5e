#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "lab/record/run.h"
#include "lab/workload/trace.h"

namespace perdure::lab::check {

/// How much of `span` lies between `from` and `until`.
[[nodiscard]] Time overlap(Span span, Time from, Time until);

/// Whether the fault left its victims working, only slowly.
[[nodiscard]] bool is_slowdown(const FaultRecord& fault);

/// A node did not count toward its shards' quorums.
struct Absence {
  std::string node;
  std::string_view rack;
  Span span;
  /// Its disk was full, until it began to recover.
  bool is_full = false;
};

/// What the injected faults meant for each server and machine. A slowdown is no outage and no harm,
/// and moves no deadline: only a stalled disk can cost a server its disk or its quorum.
class Faults {
 public:
  struct Outage {
    Span span;
    /// The server was killed, not just paused or cut off.
    bool crash = false;
    /// Its disk was full.
    bool full = false;
    /// It is replicated, and the fault struck only where it ran. So another copy is to serve long
    /// before the span ends.
    bool fails_over = false;
    /// As in FaultRecord. Until then the server may have run.
    Time confirmed = 0;
  };

  explicit Faults(const Run& run);

  /// When it was not running or not reachable, in order of start.
  [[nodiscard]] std::span<const Outage> outages(trace::ServerId server) const;
  /// Whether any outage touches the time from `from` to `until`, both included.
  [[nodiscard]] bool was_down(trace::ServerId server, Time from, Time until) const;
  [[nodiscard]] bool ran_on_a_full_disk(trace::ServerId server, Time from, Time until) const;
  /// It is pinned, and its disk was full. Or, at one moment, a recorded member of its shard had a
  /// full disk and the nodes that were left may have been no quorum.
  [[nodiscard]] bool was_full(trace::ServerId server, Time from, Time until) const;
  /// When a server that was launched then could first be admitted: at once, unless every names
  /// replica had been stopped.
  [[nodiscard]] Time admissible_from(Time launch) const;
  [[nodiscard]] bool is_replicated(trace::ServerId server) const {
    return replicated_.contains(server);
  }
  /// When its disk was wiped or replaced by an old one. A replicated server has only its rebinds.
  [[nodiscard]] std::span<const Time> disk_losses(trace::ServerId server) const;

  /// The first power cut on a machine after `from`.
  [[nodiscard]] Time next_power_cut(std::uint32_t machine, Time from) const;
  [[nodiscard]] bool was_harmed(std::uint32_t machine, Time from, Time until) const;
  /// When the machine or its node was paused or cut off, in order of start.
  [[nodiscard]] std::vector<Span> isolations(std::uint32_t machine) const;
  /// How many racks had a machine harmed at any time in this span, besides a server's own.
  [[nodiscard]] std::size_t racks_harmed(Time from, Time until) const;
  /// Those that come of faults between these times.
  [[nodiscard]] std::vector<Absence> absences_of_nodes(Time from, Time until) const;
  /// Faults in this span halted nodes, or stalled their disks, in two racks at once, and the record
  /// does not show that the server's shard had enough others. A node that is still recovering from
  /// a fault counts as halted.
  [[nodiscard]] bool may_lack_quorum(trace::ServerId server, Time from, Time until) const;
  /// Whether a fault may have kept it from answering in this span. The loss of the machine that
  /// runs a replicated server does so only if it cannot fail over.
  [[nodiscard]] bool may_be_unavailable(trace::ServerId server, Time from, Time until) const;
  /// When a fault next began or ended, or `never`.
  [[nodiscard]] Time next_change(Time after) const;

  /// No fault but a slowdown touches this span.
  [[nodiscard]] bool calm(Time from, Time until) const;
  /// A slowdown does. That excuses a checkpoint's age, and nothing else.
  [[nodiscard]] bool slowed(Time from, Time until) const;
  /// Whether the server's disk stood still at any time in this span.
  [[nodiscard]] bool was_stalled(trace::ServerId server, Time from, Time until) const;
  /// When its disk next moved. That is `time` itself if it was not stalled then.
  [[nodiscard]] Time stalled_until(trace::ServerId server, Time time) const;
  /// `never` in a run without faults.
  [[nodiscard]] Time first_start() const;
  /// When the last fault ended or the last server was launched, or else when the load began.
  [[nodiscard]] Time last_end() const { return last_end_; }

 private:
  struct Harm {
    Span span;
    bool power_cut = false;
  };

  /// Null unless the record has the same ones before and after this span.
  [[nodiscard]] const Replicas* replicas_of(trace::ServerId server, Time from, Time until) const;
  /// The last that were recorded before this span, the first after it, and all between.
  [[nodiscard]] std::vector<const Replicas*> replicas_around(trace::ServerId server, Time from,
                                                             Time until) const;
  void add_to_server(const FaultRecord& fault, const std::string& name);
  void add_to_hosted(const FaultRecord& fault, const std::string& name);

  const Run& run_;
  std::set<trace::ServerId> replicated_;
  std::map<trace::ServerId, std::vector<Outage>> outages_;
  std::map<trace::ServerId, std::vector<Time>> disk_losses_;
  std::map<trace::ServerId, std::vector<Span>> stalls_;
  std::multimap<std::string, Time> launches_;
  /// For each of the run's faults.
  std::vector<std::vector<Absence>> absences_;
  /// For each machine.
  std::vector<std::vector<Harm>> harms_;
  Time last_end_;
};

}  // namespace perdure::lab::check
