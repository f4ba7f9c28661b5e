#pragma once

#include "dashboard/recovery.h"
#include "remote/peer.h"
#include "site/context.h"

namespace perdure::dashboard {

/// Keeps a ShardMap and a Recovery current. It asks each node for counts, never for names: twice a
/// second, and more often while a recovery is getting on. No node waits for a slower one.
class ShardWatch {
 public:
  ShardWatch(const site::Context& context, const site::Site& site);
  /// Goes on from what was seen before site.toml changed.
  void inherit(const ShardWatch& earlier);

  [[nodiscard]] const ShardMap& map() const { return map_; }
  /// It agrees with the map as that is now.
  [[nodiscard]] Json recovery_json();
  /// Every node has answered once, or failed to.
  [[nodiscard]] bool has_looked() const;
  /// No node answers, and some refuse the key. So nothing is known of the site.
  [[nodiscard]] bool is_shut_out() const;
  /// Why the node does not answer.
  [[nodiscard]] const std::string& trouble_of(NodeId node) const { return nodes_.at(node).trouble; }
  /// It is silent because it was told to stop. It said so, or its folder here does.
  [[nodiscard]] bool is_stopped(NodeId node) const { return nodes_.at(node).is_stopped; }

 private:
  struct Node {
    Node(const site::Context& context, const site::Part& own)
        : peer(*context.loop, *context.network, own.address), part(own) {}

    remote::Peer peer;
    site::Part part;
    std::optional<Instant> asked_at;
    Instant heard_at;
    std::string trouble;
    bool is_stopped = false;
    bool refuses_key = false;
  };

  void poll();
  void ask(NodeId id, Node& node);
  void on_silence(NodeId id, Node& node, const Error& why);
  void note_if_stopped(NodeId id, Node& node);

  io::Loop& loop_;
  ShardMap map_;
  Recovery recovery_;
  std::map<NodeId, Node> nodes_;
  Instant polled_at_;
  Hold timer_;
};

}  // namespace perdure::dashboard
