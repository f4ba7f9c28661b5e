#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "io/network.h"
#include "volumes/layout.h"
#include "volumes/replicated/host.h"
#include "volumes/volume_log.h"

namespace perdure::volumes {

/// A node's end of "volumes/2". It runs the volume shards that the node owns, and tells servers
/// where the others are. The node passes on what its store says of these shards.
class ShardService {
 public:
  /// Without a `host`, volumes can only be pinned.
  ShardService(io::Loop& loop, io::Network& network, io::Port& port, store::Store& store,
               Host* host = nullptr);

  /// By what the store holds, whatever site.toml says.
  [[nodiscard]] bool is_volume_shard(ShardId shard);

  [[nodiscard]] std::unique_ptr<store::Adoption> on_elected(ShardId shard, Ballot ballot);
  /// These two ignore any other shard.
  void on_committed(ShardId shard, store::LogIndex through);
  void on_lost(ShardId shard);

 private:
  class Adoption;
  struct Owned {
    Ballot ballot;
    Result<std::unique_ptr<VolumeLog>> log;
  };
  struct Caller {
    std::unique_ptr<io::Link> link;
    std::optional<ShardId> watches;
    /// The volume whose position it has asked to log, if it is a pinned server.
    std::string serves;
    Instant heard_at;
    /// To the node that it cannot reach itself.
    std::unique_ptr<io::Link> onward;
    Lifetime lifetime;
  };

  /// It has no homes, and is empty until the store has a replica.
  const std::optional<Layout>& layout();
  void accept(std::unique_ptr<io::Link> link);
  [[nodiscard]] Result<> begin_relay(std::list<Caller>::iterator caller, Request request);
  void serve(Caller& caller, const Request& request);
  void add_signs_of_life(const std::string& volume, Reply::LastCommit& last) const;
  /// An encoded Reply.
  [[nodiscard]] std::string standing_in(ShardId shard) const;
  void tell_watchers(ShardId shard);

  io::Loop& loop_;
  io::Network& network_;
  store::Store& store_;
  Host* host_;
  std::optional<Layout> layout_;
  std::map<ShardId, Owned> owned_;
  std::list<Caller> callers_;
  Hold serving_;
};

}  // namespace perdure::volumes
