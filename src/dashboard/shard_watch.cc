#include "dashboard/shard_watch.h"

#include "site/identity/part_folder.h"

namespace perdure::dashboard {
namespace {

constexpr Duration calm_period = 500ms;
constexpr Duration eager_period = 100ms;
/// A recovery that has got no further for this long is watched calmly.
constexpr Duration eagerness = 10s;
/// A node this slow may be gone. It is taken to be once another has its shards, or at the limit.
constexpr Duration slow_answer = 300ms;
constexpr Duration silence_max = 1500ms;

}  // namespace

ShardWatch::ShardWatch(const site::Context& context, const site::Site& site)
    : loop_(*context.loop), map_(site.shard_count, loop_.now()) {
  for (const site::Part& part : site.parts_of(site::Kind::node)) {
    const NodeId id{part.number};
    Node& node = nodes_.try_emplace(id, context, part).first->second;
    node.peer.on_loss([this, id, &node](const Error& error) { on_silence(id, node, error); });
  }
  poll();
}

void ShardWatch::inherit(const ShardWatch& earlier) {
  if (earlier.map_.shards().size() != map_.shards().size()) return;
  map_ = earlier.map_;
  recovery_ = earlier.recovery_;
  for (const auto& [id, node] : earlier.nodes_) {
    if (nodes_.contains(id)) {
      nodes_.at(id).heard_at = node.heard_at;
    } else {
      map_.on_silence(id, loop_.now());
    }
  }
}

Json ShardWatch::recovery_json() {
  recovery_.follow(map_, loop_.now());
  return recovery_.json(loop_.now());
}

bool ShardWatch::has_looked() const {
  return std::ranges::all_of(nodes_, [&](const auto& node) {
    return map_.answers(node.first) || !node.second.trouble.empty();
  });
}

bool ShardWatch::is_shut_out() const {
  return std::ranges::none_of(nodes_, [&](const auto& node) { return map_.answers(node.first); }) &&
         std::ranges::any_of(nodes_, [](const auto& node) { return node.second.refuses_key; });
}

void ShardWatch::poll() {
  timer_ = loop_.after(eager_period, [this] { poll(); });
  const Instant now = loop_.now();
  const auto waited_for = [&](const Node& node) { return now - node.asked_at.value_or(now); };
  bool is_eager = false;
  for (auto& [id, node] : nodes_) {
    if (waited_for(node) < slow_answer) continue;
    if (waited_for(node) > silence_max || map_.is_superseded(id)) {
      on_silence(id, node, {ETIMEDOUT, "it does not answer"});
    }
    is_eager |= map_.answers(id);
  }
  recovery_.follow(map_, now);
  if (const auto changed = recovery_.changed_at()) is_eager |= now - *changed < eagerness;
  if (!is_eager && now - polled_at_ < calm_period) return;
  polled_at_ = now;
  for (auto& [id, node] : nodes_) {
    note_if_stopped(id, node);
    if (!node.asked_at) ask(id, node);
  }
}

void ShardWatch::ask(NodeId id, Node& node) {
  remote::Request request;
  request.mutable_survey()->set_tally(true);
  node.asked_at = loop_.now();
  node.peer.ask(std::move(request), [this, id, &node](const Result<remote::Reply>& reply) {
    node.asked_at.reset();
    if (!reply) return;
    node.trouble.clear();
    node.heard_at = loop_.now();
    map_.on_answer(id, *reply, loop_.now());
  });
}

void ShardWatch::on_silence(NodeId id, Node& node, const Error& why) {
  const Instant since = node.asked_at ? node.heard_at : loop_.now();
  node.trouble = why.message;
  node.refuses_key = why.code == EACCES;
  if (map_.answers(id)) recovery_.on_loss(id, map_.on_silence(id, since), since);
  note_if_stopped(id, node);
}

void ShardWatch::note_if_stopped(NodeId id, Node& node) {
  node.is_stopped =
      !map_.answers(id) && (node.peer.has_announced_stop() || site::was_stopped(node.part));
  if (node.is_stopped) recovery_.on_stopped(id);
}

}  // namespace perdure::dashboard
