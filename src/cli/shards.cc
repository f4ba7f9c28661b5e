#include "cli/shards.h"

#include "cli/command.h"
#include "cli/wait_notice.h"

namespace perdure::cli {
namespace {

using Replies = coordinator::NodeAdmin::Replies;

constexpr Duration patience = 3s;

}  // namespace

Result<coordinator::Survey> Shards::survey() {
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
  for (const Instant deadline = context.loop->now() + 30s;; context.run_for(200ms)) {
    auto stored = ask_control_store<coordinator::StoredPlan>(
        context, [&](auto done) { coordinator::read_plan(control, std::move(done)); });
    if (stored && stored->exists()) return stored;
    if (context.loop->now() < deadline) continue;
    if (!stored) return stored;
    return fail(EAGAIN, "no coordinator has written a plan yet; see `perdure status`");
  }
}

}  // namespace perdure::cli
