#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "site/context.h"
#include "volumes/volumes.pb.h"

namespace perdure::site {

/// What the members of its shard say of one replicated server.
struct ReplicatedServer {
  struct Copy {
    NodeId node;
    /// "whole", "seeding", "failed", "opening", or "away" if its node does not answer.
    std::string_view state;
    /// On its node's machine. Empty if that is away.
    Path folder;
    std::string trouble;
    /// How many of the volume's records that folder has. The node's log has the rest.
    std::uint64_t records = 0;
  };

  VolumeId volume;
  ShardId shard;
  std::uint64_t records = 0;
  /// By `down`.
  bool is_stopped = false;
  /// Its only whole copy may still be the folder that it was pinned to.
  bool is_converting = false;
  /// The shard's owner, which runs the server.
  std::optional<NodeId> node;
  /// On that node's machine, or 0.
  pid_t pid = 0;
  std::string address;
  Path log;
  /// How it last ended on that node, unless it was told to.
  std::string ending;
  /// Why calls to it wait, unless it is stopped.
  std::string trouble;
  /// In order of their nodes.
  std::vector<Copy> copies;

  [[nodiscard]] bool serves() const { return !is_stopped && trouble.empty() && !address.empty(); }
  [[nodiscard]] std::size_t whole_copies() const;
};

/// By name.
using ReplicatedServers = std::map<std::string, ReplicatedServer>;

/// Joins the answers to a volumes::Survey. Retired volumes are left out.
[[nodiscard]] ReplicatedServers join_statuses(const std::vector<volumes::VolumeStatus>& statuses);

/// Asks these nodes.
[[nodiscard]] ReplicatedServers survey_servers(const Context& context,
                                               const std::vector<io::Address>& nodes,
                                               Duration patience);
/// Asks every node that is not frozen, for a second at most.
[[nodiscard]] ReplicatedServers survey_servers(const Context& context);

}  // namespace perdure::site
