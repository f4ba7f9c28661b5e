#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <unordered_map>
#include <variant>

#include "kit/backend.h"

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
  bool pass_fence(const calls::Origin& origin, std::uint64_t connection);
  [[nodiscard]] Verdict judge(const Holder& holder, const calls::Request& request);
  /// For a write that was judged to `Run`.
  void complete(const Holder& holder, const calls::Request& request, Run run,
                const Outcome& outcome);
  void settle(const calls::Settle& settle, std::uint64_t connection);

  /// Writes what was not worth a sync of its own. Call it in every transaction that has changes:
  /// a mark may go only together with the fence that keeps its old requests out.
  void save_deferred();
  void on_saved();

 private:
  Backend& backend_;
  std::unordered_map<ShardId, Fence> fences_;
  std::set<ShardId> unsaved_fences_;
  std::map<Holder, std::uint64_t> unsaved_settles_;
};

}  // namespace perdure::kit
