#pragma once

#include <deque>

#include "dashboard/server_moves.h"
#include "dashboard/shard_watch.h"
#include "health/examiner.h"

namespace perdure::dashboard {

/// The site as a whole, now and over the last five minutes. Its size and its cost follow the count
/// of parts and shards, and not that of processes or of viewers.
class Overview {
 public:
  /// `site` is `listed`, which site.toml gives, with any nodes that only the running site knows.
  Overview(const site::Context& context, const site::Site& listed, const site::Site& site);
  /// Goes on from what was seen before site.toml changed.
  void inherit(const Overview& earlier, bool with_shards);

  [[nodiscard]] Json json();
  [[nodiscard]] bool is_shut_out() const { return shards_.is_shut_out(); }
  [[nodiscard]] const health::Examiner& examiner() const { return examiner_; }
  /// Whether the latest judgement has that problem for that part.
  [[nodiscard]] bool has_problem(std::string_view kind, const std::string& part) const;
  [[nodiscard]] bool has_any_stuck() const;
  /// As in Findings.
  void mark(remote::ProcessInfo& process) const {
    if (findings_) findings_->mark(process);
  }
  /// The nodes that site.toml lacks. Nothing until the first round has ended.
  [[nodiscard]] std::optional<std::vector<site::Part>> unlisted_nodes() const;

  /// Null unless that server is replicated.
  [[nodiscard]] const site::ReplicatedServer* copies_of(const std::string& server) const;
  [[nodiscard]] const ServerMoves& moves() const { return moves_; }

 private:
  struct Moment {
    Instant at;
    std::optional<double> calls_per_s;
    std::optional<double> p50_s;
    std::optional<double> p99_s;
    std::optional<double> checkpoint_age_s;
  };

  void sample();
  void examine();
  /// The latest judgement, which may be seconds old, less what a later silence puts in doubt.
  [[nodiscard]] health::Problems problems() const;
  [[nodiscard]] bool is_retired(const site::Part& node) const;
  [[nodiscard]] const metrics::Page* page_of(const site::Part& part) const;
  [[nodiscard]] Moment measure() const;
  [[nodiscard]] Json node_json(const site::Part& part) const;
  [[nodiscard]] Json control_json(const site::Part& part) const;
  [[nodiscard]] Json shards_json() const;
  [[nodiscard]] Json history_json() const;

  io::Loop& loop_;
  const site::Site& site_;
  std::vector<site::Part> nodes_;
  std::vector<site::Part> coordinators_;
  ShardWatch shards_;
  health::Examiner examiner_;
  /// Empty until the first round has ended.
  std::optional<health::Examiner::Findings> findings_;
  /// The kind and the part of each of those problems.
  std::set<std::pair<std::string_view, std::string>> afflictions_;
  std::deque<Moment> history_;
  ServerMoves moves_;
  Hold sample_timer_;
  Hold examine_timer_;
};

}  // namespace perdure::dashboard
