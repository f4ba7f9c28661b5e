#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/id.h"
#include "io/loop.h"
#include "io/network.h"
#include "store/admin.pb.h"

namespace perdure::coordinator {

/// Puts requests to the stores of many nodes at once, one round at a time.
class NodeAdmin {
 public:
  using Requests = std::map<NodeId, store::AdminRequest>;
  /// One for each node that was asked. A reply that reports an error is an error here.
  using Replies = std::map<NodeId, Result<store::AdminReply>>;
  using Done = std::move_only_function<void(const Replies&)>;

  NodeAdmin(io::Loop& loop, io::Network& network, std::map<NodeId, io::Address> nodes)
      : loop_(loop), network_(network), nodes_(std::move(nodes)) {}

  /// Only between rounds.
  void set_nodes(std::map<NodeId, io::Address> nodes);

  /// `done` is called when every node has answered or failed, or else after `patience`.
  void ask_all(const store::AdminRequest& request, Duration patience, Done done);
  /// The same, with a request for each.
  void ask_each(const Requests& requests, Duration patience, Done done);

  /// The same, but it never dials. So a request can reach only the boot of the node that answered
  /// in the last round.
  void ask_again(const Requests& requests, Duration patience, Done done);

 private:
  void dial(NodeId node);
  void on_reply(NodeId node, std::string_view bytes);
  void settle(NodeId node, Result<store::AdminReply> reply);
  void finish();

  io::Loop& loop_;
  io::Network& network_;
  std::map<NodeId, io::Address> nodes_;
  std::map<NodeId, std::unique_ptr<io::Link>> links_;
  std::set<NodeId> awaited_;
  Replies replies_;
  Hold deadline_;
  Done done_;
};

}  // namespace perdure::coordinator
