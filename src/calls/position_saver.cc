#include "calls/position_saver.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/invariant.h"

namespace perdure::calls {
namespace {

/// Then the next node is asked as well.
constexpr Duration node_patience = 200ms;
/// After every node has been asked.
constexpr Duration rest = 50ms;

}  // namespace

PositionSaver::PositionSaver(io::Loop& loop, io::Network& network, std::vector<io::Address> nodes)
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
  is_in_reach_.clear();
  incarnation_ = 0;
  ask();
  return Hold([this] {
    done_ = nullptr;
    next_ = {};
  });
}

PositionSaver::Hearsay PositionSaver::hearsay() const {
  const auto silent = std::ranges::count(is_in_reach_ | std::views::values, false);
  return {.is_cut_off = 2 * silent > std::ssize(is_in_reach_), .incarnation = incarnation_};
}

void PositionSaver::ask() {
  ++asked_;
  std::unique_ptr<io::Link>& link = links_[node_];
  if (!link) {
    link = network_.dial(nodes_[node_], save_service);
    link->start({.on_message = std::bind_front(&PositionSaver::on_reply, this, node_),
                 .on_close = std::bind_front(&PositionSaver::on_close, this, node_)});
  }
  link->send(request_.SerializeAsString());
  // An owner with a slow disk is not cut off. It answers a request with no position at once.
  if (!is_in_reach_[node_] && asked_ > 1) {
    SaveRequest probe;
    probe.set_server(request_.server());
    probe.mutable_seen()->set_volume(request_.seen().volume());
    link->send(probe.SerializeAsString());
  }
  ask_next_after(node_patience);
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
  is_in_reach_[node] = true;
  if (reply.number() != request_.number()) return;
  incarnation_ = std::max(incarnation_, reply.incarnation());
  reply.is_saved() ? finish(node, reply.incarnation()) : on_declined(node);
}

void PositionSaver::on_close(std::size_t node, const Error& error) {
  if (error.code == ECONNREFUSED) is_in_reach_[node] = true;
  // A node that has yet to be upgraded keeps no positions, and may own every shard.
  error.code == EPROTONOSUPPORT ? finish(node, 0) : on_declined(node);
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
