#pragma once

// Releases 0.1.0 and 0.2.0 kept servers' positions all over the site. Each node sums up what it
// holds, and a coordinator gathers that into the first record of each volume shard.
// models/volume_import.pml has the rules.

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "io/timer.h"
#include "volumes/layout.h"
#include "volumes/volumes.pb.h"

namespace perdure::volumes {

/// The node sends one Record.
inline constexpr std::string_view import_service = "volumes.import/1";

/// The most that any source says of each volume, whatever their order.
class OldPositions {
 public:
  void raise(const std::string& volume, const names::Position& position);
  void retire(const std::string& volume);
  /// Takes what `encode` gave. False if that is damaged.
  [[nodiscard]] bool merge(std::string_view record);

  [[nodiscard]] std::string encode() const;
  /// Leaves out the shards that have no volume.
  [[nodiscard]] std::map<ShardId, std::string> encode_by_shard(const Layout& layout) const;

 private:
  std::map<std::string, Volume> volumes_;
};

/// A node's end.
[[nodiscard]] Hold offer_for_import(io::Port& port, std::string record);

/// A coordinator's end. It fails unless every one of the nodes answers.
class Import {
 public:
  using Done = std::move_only_function<void(Result<std::map<ShardId, std::string>>)>;

  Import(io::Loop& loop, io::Network& network, const std::map<NodeId, io::Address>& nodes,
         Layout layout, Done done);

 private:
  void on_record(NodeId node, std::string_view record);
  void give_up(NodeId node, std::string_view cause);

  Layout layout_;
  Done done_;
  OldPositions positions_;
  std::map<NodeId, std::unique_ptr<io::Link>> awaited_;
  io::Timer deadline_;
};

}  // namespace perdure::volumes
