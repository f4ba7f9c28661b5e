#include "calls/position_saver.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"

namespace perdure::calls {
namespace {

/// Then the next node is asked as well.
constexpr Duration node_patience = 200ms;
/// After every node has been asked.
constexpr Duration rest = 50ms;
constexpr Duration probe_after = 1s;

}  // namespace

PositionSaver::PositionSaver(io::Loop& loop, io::Network& network, std::vector<Node> nodes)
    : loop_(loop), network_(network), nodes_(std::move(nodes)) {
  INVARIANT(!nodes_.empty());
  node_ = loop_.random() % nodes_.size();
}

Hold PositionSaver::save(const std::string& server, const Sighting& seen, Done done) {
  request_.set_number(request_.number() + 1);
  request_.set_server(server);
  *request_.mutable_seen() = seen;
  done_ = std::move(done);
  asked_ = 0;
  in_reach_.clear();
  refused_.clear();
  incarnation_ = 0;
  ask();
  probing_ = loop_.after(probe_after, [this] { probe_the_silent(); });
  return Hold([this] {
    probing_ = {};
    done_ = nullptr;
    next_ = {};
  });
}

PositionSaver::Hearsay PositionSaver::hearsay() const {
  std::set<std::string_view> racks;
  std::set<std::string_view> racks_in_reach;
  for (const Node& node : nodes_) racks.insert(node.rack);
  std::set<std::size_t> in_reach = in_reach_;
  for (const std::size_t node : refused_) {
    if (nodes_[node].is_here()) in_reach.insert(node);
  }
  for (const std::size_t node : in_reach) racks_in_reach.insert(nodes_[node].rack);
  return {
      .is_cut_off = 2 * in_reach.size() < nodes_.size() || 2 * racks_in_reach.size() < racks.size(),
      .incarnation = incarnation_};
}

io::Link& PositionSaver::link_to(std::size_t node) {
  std::unique_ptr<io::Link>& link = links_[node];
  if (!link) {
    link = network_.dial(nodes_[node].address, save_service);
    link->start({.on_message = std::bind_front(&PositionSaver::on_reply, this, node),
                 .on_close = std::bind_front(&PositionSaver::on_close, this, node)});
  }
  return *link;
}

void PositionSaver::ask() {
  ++asked_;
  link_to(node_).send(request_.SerializeAsString());
  ask_next_after(node_patience);
}

/// An owner with a slow disk is not cut off. It answers a request with no position at once.
void PositionSaver::probe_the_silent() {
  SaveRequest probe;
  probe.set_server(request_.server());
  probe.mutable_seen()->set_volume(request_.seen().volume());
  for (std::size_t node = 0; node < nodes_.size(); ++node) {
    if (!in_reach_.contains(node)) link_to(node).send(probe.SerializeAsString());
  }
}

void PositionSaver::ask_next_after(Duration pause) {
  next_ = loop_.after(pause, [this] {
    node_ = (node_ + 1) % nodes_.size();
    ask();
  });
}

void PositionSaver::on_reply(std::size_t node, std::string_view bytes) {
  SaveReply reply;
  if (!reply.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
  in_reach_.insert(node);
  if (reply.number() != request_.number()) return;
  incarnation_ = std::max(incarnation_, reply.incarnation());
  reply.is_saved() ? finish(node, reply.incarnation()) : on_declined(node);
}

void PositionSaver::on_close(std::size_t node, const Error& error) {
  if (error.code == ECONNREFUSED) refused_.insert(node);
  on_declined(node);
  links_.erase(node);
}

void PositionSaver::on_declined(std::size_t node) {
  if (done_ && node == node_) ask_next_after(asked_ % nodes_.size() == 0 ? rest : Duration{});
}

void PositionSaver::finish(std::size_t node, std::uint64_t incarnation) {
  if (!done_) return;
  node_ = node;
  next_ = {};
  std::exchange(done_, nullptr)(incarnation);
}

}  // namespace perdure::calls
