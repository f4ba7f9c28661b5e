#include "process/targets/server_target.h"

#include "calls/channel.h"
#include "calls/operation_names.h"

namespace perdure::process {

ServerTarget::ServerTarget(const TargetContext& context, const KnownServers& servers,
                           LockKeeper& locks, std::function<void()> on_fenced)
    : context_(context),
      gate_(context.facilities.loop, context.facilities.client, context.history.caller(), *this,
            true),
      on_fenced_(std::move(on_fenced)),
      locks_(locks) {
  locks.set_on_news(lifetime_.guard([this] { gate_.look_again(); }));
  // Ahead of its first call, so that none runs on a copy that lacks what it has seen.
  for (const auto& [name, server] : servers.all()) {
    if (server.seen.incarnation() > 0) context.facilities.client.recall(name, server.seen);
    if (server.standing_term > Duration{}) locks.keep(name, server.standing_term);
  }
}

calls::Route& ServerTarget::route_to(KnownServer& server) {
  if (!server.route) server.route.emplace(gate_.make_route(server.name));
  return *server.route;
}

void ServerTarget::start(Call& call) {
  context_.facilities.meters.on_call(call, context_.facilities.loop);
  calls::Route& route = route_to(*call.server);
  if (call.is_write()) {
    context_.output_commit.hurry();
  } else if (call.code == PERDURE_OP_ATTACH && !attach_check_.is_set()) {
    attach_check_.set_after(wait_check_every, wait_check_slack);
  }
  if (call.code == PERDURE_OP_AWAIT_CHANGE) context_.inbox.add_watch(call);
  if (call.code != PERDURE_OP_ATTACH) await_farewells(*call.server);
  gate_.admit(call, route, context_.recorder.mark());
  if (call.gives_back) gate_.bar_now(call);
}

void ServerTarget::await_farewells(const KnownServer& server) {
  Farewells& farewells = context_.history.log().farewells();
  const std::string& name = context_.history.spec().name();
  const calls::Route& route = *server.route;
  if (!farewells.is_pending(name, server.name) || !gate_.hold(route)) return;
  farewells.after(name, server.name, lifetime_.guard([this, &route] { gate_.release(route); }));
}

void ServerTarget::cancel(Call& call) {
  if (call.gathered) return;
  context_.output_commit.hurry();
  gate_.cancel(call, context_.recorder.mark());
}

void ServerTarget::on_forgotten(Call& call) {
  if (call.is_answered) return;
  // Whoever made it has died, and it may stand behind a survivor's wait for ever.
  if (call.is_renewal()) gate_.end_notice(call);
  const bool may_get_message = call.server != nullptr && (call.is_take() || call.is_dequeue());
  if (may_get_message && (call.cancelled || !call.may_wait())) gate_.bar_once_out(call);
}

void ServerTarget::on_recorded(Call& call) {
  if (gate_.retire(call, context_.recorder.mark())) context_.output_commit.hurry();
}

CallReport ServerTarget::report_on(const Call& call) const {
  return {.target = call.server->name,
          .operation = calls::operation_name(call.code),
          .is_held = call.stage == Call::Stage::gated,
          .may_wait = call.may_wait()};
}

void ServerTarget::settle_close(KnownServer& server, HandleId handle, std::uint64_t sequence) {
  gate_.settle(route_to(server), handle, sequence, true, context_.recorder.mark());
}

bool ServerTarget::waits_for_server(const Call& call) const {
  return call.is_in_outbox() || (call.stage == Call::Stage::gated && gate_.is_held(call.route));
}

void ServerTarget::check_attaches() {
  for (Call& call : context_.table.unanswered()) {
    if (!call.is_in_outbox() || call.code != PERDURE_OP_ATTACH) continue;
    if (!context_.facilities.may_exist(call.server->name)) {
      call.is_misaddressed = true;
      gate_.cancel(call, {});
    } else if (!attach_check_.is_set()) {
      attach_check_.set_after(wait_check_every, wait_check_slack);
    }
  }
}

std::string ServerTarget::waiting_for() const {
  std::string first;
  for (const Call& call : context_.table.unanswered()) {
    if (!waits_for_server(call) || call.code == PERDURE_OP_AWAIT_CHANGE) continue;
    const std::string trouble = context_.facilities.client.state_of(call.server->name).trouble;
    if (!trouble.empty()) return fmt::format("{}: {}", call.server->name, trouble);
    if (first.empty()) first = call.server->name;
  }
  return first;
}

void ServerTarget::on_standing(const Call& call) {
  if (call.code == PERDURE_OP_LOCK) return locks_.on_locked(call.server->name);
  locks_.keep(call.server->name, call.server->standing_term);
}

std::optional<Instant> ServerTarget::vouch_for(calls::Rpc& rpc) {
  const Call& call = static_cast<Call&>(rpc);
  const calls::Request request = call.decode_request();
  std::optional<Instant> deadline = Instant::max();
  for (const calls::Operation::Guard& guard : request.operation().guards()) {
    const Result<Instant> until = locks_.sure_until(guard.server(), guard.token());
    if (!until && until.error().code == ENOLCK) rpc.is_void = true;
    deadline = until && deadline ? std::optional(std::min(*deadline, *until)) : std::nullopt;
  }
  // With a deadline it would lose its place among the waiters. Its message can still go back.
  const bool awaits_message = call.may_wait() && (call.is_take() || call.is_dequeue());
  return rpc.is_void || (deadline && awaits_message) ? Instant::max() : deadline;
}

void ServerTarget::on_answer(calls::Rpc& rpc, calls::Answer::Kind kind) {
  if (kind == calls::Answer::LATE) return gate_.take_back(rpc);
  Call& call = static_cast<Call&>(rpc);
  if (kind != calls::Answer::OUTCOME) {
    gate_.shut();
    if (kind == calls::Answer::FENCED) return on_fenced_();
    context_.inbox.add_mismatch(call.id);
    return context_.inbox.deliver();
  }
  context_.facilities.meters.on_answer(call, context_.facilities.loop);
  if (call.is_misaddressed && call.is_cancelled) {
    call.reply = calls::encode(
        calls::refusal(ENOENT, fmt::format("no server is named {}", call.server->name)));
  }
  if (call.is_void && !call.cancelled && call.reply == calls::encode(calls::refusal(ECANCELED))) {
    call.reply = calls::encode(calls::refusal(EIO, "the process has lost a file lock"));
  }
  context_.inbox.add_reply(call.id);
  context_.inbox.deliver();
}

}  // namespace perdure::process
