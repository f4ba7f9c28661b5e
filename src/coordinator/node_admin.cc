#include "coordinator/node_admin.h"

#include "base/invariant.h"

namespace perdure::coordinator {

void NodeAdmin::set_nodes(std::map<NodeId, io::Address> nodes) {
  INVARIANT(!done_);
  nodes_ = std::move(nodes);
  links_.clear();
}

void NodeAdmin::ask_all(const store::AdminRequest& request, Duration patience, Done done) {
  Requests requests;
  for (const auto& [node, address] : nodes_) requests.emplace(node, request);
  ask_each(requests, patience, std::move(done));
}

void NodeAdmin::ask_each(const Requests& requests, Duration patience, Done done) {
  for (const auto& [node, request] : requests) {
    if (!links_.contains(node)) dial(node);
  }
  ask_again(requests, patience, std::move(done));
}

void NodeAdmin::ask_again(const Requests& requests, Duration patience, Done done) {
  INVARIANT(!done_);
  done_ = std::move(done);
  for (const auto& [node, request] : requests) {
    replies_.emplace(node, fail(ETIMEDOUT, "no answer"));
    if (!links_.contains(node)) continue;
    links_[node]->send(request.SerializeAsString());
    awaited_.insert(node);
  }
  deadline_ = loop_.after(awaited_.empty() ? 0s : patience, [this] { finish(); });
}

void NodeAdmin::dial(NodeId node) {
  auto& link = links_[node] = network_.dial(nodes_.at(node), "store.admin/2");
  link->start({.on_message = [this, node](std::string_view bytes) { on_reply(node, bytes); },
               .on_close =
                   [this, node](const Error& error) {
                     links_.erase(node);
                     settle(node, std::unexpected(error));
                   }});
}

void NodeAdmin::on_reply(NodeId node, std::string_view bytes) {
  store::AdminReply reply;
  if (!reply.ParseFromArray(bytes.data(), bytes.size()) || reply.node() != node.value()) {
    links_.erase(node);
    settle(node, fail(EPROTO, "what answers at {} is not this node", nodes_.at(node).text()));
  } else if (!reply.error().empty()) {
    settle(node, fail(EIO, "{}", reply.error()));
  } else {
    settle(node, std::move(reply));
  }
}

void NodeAdmin::settle(NodeId node, Result<store::AdminReply> reply) {
  if (awaited_.erase(node) == 0) return;
  replies_.insert_or_assign(node, std::move(reply));
  if (awaited_.empty()) finish();
}

void NodeAdmin::finish() {
  deadline_ = {};
  // A late answer would be taken for the next round's.
  for (const NodeId node : std::exchange(awaited_, {})) links_.erase(node);
  std::exchange(done_, nullptr)(std::exchange(replies_, {}));
}

}  // namespace perdure::coordinator
