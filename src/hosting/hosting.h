#pragma once

#include <list>
#include <map>
#include <memory>

#include "hosting/facilities.h"
#include "store/followed_shard.h"
#include "volumes/replicated/host.h"

/// A node's part in replicated volumes: docs/design/volumes.md.
namespace perdure::hosting {

struct Options {
  NodeId self;
  /// These six are as in Facilities.
  Path folder;
  std::unique_ptr<Launcher> launcher;
  Limits limits;
  Signal signal;
  std::function<bool(const std::string& name)> is_unbound = [](const auto&) { return false; };
  std::function<bool()> is_a_server_missed = [] { return false; };
};

/// Keeps a copy of each replicated volume of the node's shards, and runs the servers of those that
/// it owns.
class Hosting final : public volumes::Host, private store::Follower {
 public:
  Hosting(io::Loop& loop, io::Network& network, io::Port& port, store::Store& store,
          Options options);
  /// Without `finish`, it ends as in a crash.
  ~Hosting() override;

  /// As in OpeningTurns.
  void yield_to(std::function<bool()> is_node_busy) {
    facilities_.opening_turns.yield_to(std::move(is_node_busy));
  }
  /// These five are as in store::Owner.
  void on_hand_over(ShardId shard, Task done);
  [[nodiscard]] bool delays_hand_over(ShardId shard) const;
  void on_hand_over_given_up(ShardId shard);
  void on_asked_to_inherit(ShardId shard, const store::HeirQuestion& question);
  void on_inheritance_off(ShardId shard);
  /// Flushes the copies of a shard that this node may soon own, so that its servers start sooner.
  void prepare(ShardId shard);
  /// As names::Subscriber::HasQuorum.
  [[nodiscard]] bool has_quorum(const std::string& server) const;
  /// Ends the servers, and flushes all that is known to be committed into the copies. It blocks,
  /// and the loop must not run again.
  void finish();

  [[nodiscard]] Instant unopposed_since(ShardId shard) const override;
  void on_owned(ShardId shard, Ballot ballot, volumes::VolumeLog& log) override;
  void on_committed(ShardId shard) override;
  void on_lost(ShardId shard) override;
  void serve(ShardId shard, const volumes::Request& request,
             volumes::VolumeLog::Respond respond) override;
  [[nodiscard]] volumes::Listing list() const override;

 private:
  class Member;

  void on_news(store::FollowedShard shard) override;
  [[nodiscard]] bool is_complete(ShardId shard, NodeId node) const override;
  [[nodiscard]] bool may_inherit(ShardId shard, NodeId node) const override;
  [[nodiscard]] std::optional<std::uint64_t> copy_bytes(ShardId shard) override;
  void accept(std::unique_ptr<io::Link> link);
  void stop_work();

  Facilities facilities_;
  std::map<ShardId, std::unique_ptr<Member>> members_;
  /// From servers that have yet to greet.
  std::list<std::unique_ptr<io::Link>> callers_;
  Hold serving_records_;
  Hold serving_seeds_;
};

}  // namespace perdure::hosting
