#include "cli/shards.h"

#include <ranges>

#include "cli/command.h"
#include "cli/wait_notice.h"
#include "site/config/site_watch.h"

namespace perdure::cli {
namespace {

using Replies = coordinator::NodeAdmin::Replies;

constexpr Duration patience = 3s;
/// Each then keeps a link to every node that it has sought.
constexpr std::size_t seekers_max = 3;
constexpr Duration plan_patience = 30s;
constexpr Duration quorum_patience = 20s;

std::unexpected<Error> explain_unread_plan(const site::Context& context, const Error& error) {
  const bool is_etcds_answer = error.code == EPERM || error.code == EPROTO;
  if (is_etcds_answer || context.site.addresses_of(site::Kind::etcd).empty())
    return std::unexpected(error);
  return fail(ENOTCONN,
              "etcd has no quorum, or is out of reach ({}). Start the members that `perdure "
              "status` shows as stopped, and repeat this command",
              error.message);
}

}  // namespace

Shards::Shards(const site::Context& context)
    : context_(context),
      nodes_(*context.loop, *context.network, context.site.node_addresses()),
      addresses_(context.site.node_addresses()),
      following_(site::follow_nodes(*context.loop, context.site.file, [this](const auto& listed) {
        for (const auto& node : listed) has_new_nodes_ |= addresses_.insert(node).second;
      })) {}

Result<coordinator::Survey> Shards::survey() {
  if (std::exchange(has_new_nodes_, false)) nodes_.set_nodes(addresses_);
  const std::size_t count = context_.site.shard_count;
  coordinator::Survey survey(
      *context_.wait_for<Replies>([&](auto done) { nodes_.ask_all({}, patience, done); }), count);
  if (survey.answered.empty())
    return fail(ENOTCONN, "no node answers; start them with `perdure up`");
  if (survey.recorded_count != count) {
    return std::unexpected(coordinator::wrong_shard_count(survey.recorded_count, count));
  }
  return survey;
}

void Shards::seek_missing(const coordinator::Survey& survey) {
  store::AdminRequest request;
  for (const NodeId node : survey.answered) request.mutable_seek_all_but()->add_nodes(node.value());
  coordinator::NodeAdmin::Requests requests;
  for (const NodeId node : survey.answered | std::views::take(seekers_max))
    requests[node] = request;
  ask(requests);
}

Result<> Shards::check_is_complete(const coordinator::Survey& survey) const {
  if (survey.unreached.empty()) return {};
  const auto [node, witness] = *survey.unreached.begin();
  return fail(
      ESTALE,
      "node-{} runs, as node-{} is in touch with it, but {} {}. If that file is out of date, "
      "copy the site.toml of a coordinator's machine over it",
      node.value(), witness.value(),
      survey.silent.contains(node) ? "this machine does not reach it at its address in"
                                   : "it is not in",
      context_.site.file.string());
}

Replies Shards::ask(const coordinator::NodeAdmin::Requests& requests) {
  return *context_.wait_for<Replies>(
      [&](auto done) { nodes_.ask_again(requests, patience, done); });
}

Result<bool> Shards::announce(store::Exclusions& exclusions, const coordinator::Survey& survey,
                              control::Store& control) {
  if (survey.has_taken(exclusions)) return true;
  coordinator::StoredPlan stored = TRY(await_plan(context_, control));
  stored.catch_up(survey.exclusions);
  exclusions = stored.exclusions();
  coordinator::NodeAdmin::Requests requests;
  survey.announce_exclusions(exclusions, requests);
  if (!requests.empty()) ask(requests);
  return false;
}

Result<coordinator::StoredPlan> await_plan(const site::Context& context, control::Store& control) {
  const WaitNotice notice(context, "the control store's plan of the shards");
  for (const Instant began = context.loop->now();; context.run_for(200ms)) {
    auto stored = context.wait_for<coordinator::StoredPlan>(
        [&](auto done) { coordinator::read_plan(control, std::move(done)); });
    if (stored && stored->exists()) return stored;
    if (context.loop->now() - began < (stored ? plan_patience : quorum_patience)) continue;
    if (!stored) return explain_unread_plan(context, stored.error());
    return fail(EAGAIN, "no coordinator has written a plan yet; see `perdure status`");
  }
}

}  // namespace perdure::cli
