#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <set>
#include <variant>
#include <vector>

#include "kit/backend.h"
#include "kit/core/arrival.h"
#include "kit/core/renewal.h"

namespace perdure::kit {

/// Decides whether a request runs, from the fences, marks and completion records in the back end.
class Records {
 public:
  /// It is the request's turn.
  struct Run {
    bool handle_closed = false;
  };
  struct Repeat {
    Outcome outcome;
  };
  /// The caller's history is not the one that this server took part in.
  struct Mismatch {};
  /// The request follows a write that the caller saw completed, and that is not here.
  struct Gap {
    std::uint64_t last_sequence = 0;
  };
  using Verdict = std::variant<Run, Repeat, Mismatch, Gap>;

  explicit Records(Backend& backend) : backend_(backend) {}

  /// Raises the shard's fence to the speaker. False if a newer one has spoken.
  bool pass_fence(const Arrival::Header& speaker);
  /// Makes the shard's fence, if it has risen, worth a sync.
  void hasten_fence(ShardId shard) { is_fence_due_ |= unsaved_fences_.contains(shard); }
  /// Whether it would pass, and raise nothing.
  [[nodiscard]] bool is_at_fence(const Arrival::Header& speaker) const;
  /// It has yet to run, and its life has not been replaced.
  [[nodiscard]] bool may_run(const Renewal& renewal);
  [[nodiscard]] Verdict judge(const Call& call);
  /// For a write that was judged to `Run`. `outcome` is encoded.
  void complete(const Call& call, Run run, std::string_view outcome);
  void settle(const Arrival::Header& settle);

  /// Writes what was not worth a sync of its own. Call it in every transaction that has changes:
  /// a mark may go only together with the fence that keeps its old requests out.
  void save_deferred();
  void on_saved();
  /// What is waiting for that is urgent, or so much that it is worth one.
  [[nodiscard]] bool is_worth_a_sync() const {
    return is_fence_due_ || unsaved_settles_.size() >= 4096;
  }

 private:
  Backend& backend_;
  boost::unordered_flat_map<ShardId, Fence, std::hash<ShardId>> fences_;
  std::set<ShardId> unsaved_fences_;
  bool is_fence_due_ = false;
  /// Handles, and up to which write.
  std::vector<std::pair<Holder, std::uint64_t>> unsaved_settles_;
};

}  // namespace perdure::kit
