#include "process/calls/dispatcher.h"

#include "base/invariant.h"
#include "calls/channel.h"
#include "outside/network.h"
#include "process/calls/grants.h"
#include "process/log/tape.h"

namespace perdure::process {
namespace {

using Awaited = calls::Gate::Awaited;

constexpr Duration wait_check_every = 200ms;
constexpr Duration wait_check_slack = 50ms;

}  // namespace

Dispatcher::Dispatcher(Facilities& facilities, Uploads& uploads, View view, Recorder& recorder,
                       Events events)
    : facilities_(facilities),
      view_(view),
      recorder_(recorder),
      events_(std::move(events)),
      gate_(facilities.loop, facilities.client, view.history.caller(), *this, true),
      timeouts_(facilities.loop, facilities.stalls, facilities.client, view.table, gate_,
                [this](CallId id) {
                  arrivals_.push({id, Arrival::Kind::timeout});
                  deliver_.schedule();
                }),
      deliver_(facilities.loop, [this] { deliver(); }),
      wait_check_(facilities.loop, [this] { check_waits(); }),
      reader_(facilities, uploads, view.history, view.files,
              {std::bind_front(&Dispatcher::answer, this), events_.checkpoint, events_.report}),
      sockets_(facilities,
               {.answer = [this](CallId id, const calls::Outcome& outcome) { answer(id, outcome); },
                .after_commit = std::bind_front(&Dispatcher::after_commit, this)}) {
  // Ahead of its first call, so that none runs on a copy that lacks what it has seen.
  for (const auto& [name, server] : view_.servers.all()) {
    if (server.seen.incarnation() == 0) continue;
    facilities.client.recall(name, server.seen);
    positions().note(server.seen);
  }
  for (Call& call : view_.table.unanswered()) {
    if (call.gives_back) start(call);
  }
  for (Call& call : view_.table.unanswered()) {
    if (call.gathered || call.gives_back) continue;
    if (call.target == SavedCall::NETWORK) {
      sockets_.reset(call.id);
      continue;
    }
    start(call);
    if (call.cancelled) cancel(call);
    if (call.forgotten) on_forgotten(call);
    if (call.allowance > Duration{} && !call.timed_out) start_timeout(call);
  }
}

Dispatcher::~Dispatcher() {
  for (const Call& call : view_.table.calls()) {
    if (call.is_writing) positions().end_write(*call.server->positions);
  }
}

void Dispatcher::start(Call& call) {
  INVARIANT(!call.is_answered && !call.gathered);
  const CallId id = call.id;
  call.started_at = facilities_.loop.turn_time();
  switch (call.target) {
    case SavedCall::SERVER:
      return send(call);
    case SavedCall::HOST:
      return reader_.ask_host(id, call.decode_request());
    case SavedCall::STREAM:
      return reader_.read_stream(id, call.decode_request().operation(), view_.streams);
    case SavedCall::NETWORK:
      return use_network(id, call.decode_request());
    case SavedCall::INPUT:
      return after_commit([this, id] {
        if (!reader_.read_input(id, view_.table.input_offset())) input_ = id;
      });
    case SavedCall::SYNC:
      return after_commit([this, id] { answer(id, {}); });
    default:
      INVARIANT(call.target == SavedCall::YIELD);
      yields_.push_back(id);
      return end_yields();
  }
}

void Dispatcher::use_network(CallId id, calls::Request request) {
  if (request.operation().code() == outside::network_connect) {
    const auto servers = facilities_.client.servers_open_at(request.operation().strings(0));
    for (const std::string& server : servers) {
      if (is_granted(view_.history.spec(), server)) continue;
      events_.report(fmt::format(
          "a connection to the database of {0} was refused, since that asks for no password. Have "
          "it ask for one and restart {0}, or run with --grant {0}",
          server));
      return answer(id, calls::refusal(EACCES));
    }
  }
  sockets_.start(id, std::make_shared<const calls::Request>(std::move(request)));
}

calls::Route& Dispatcher::route_to(KnownServer& server) {
  if (!server.route) {
    server.route.emplace(gate_.make_route(server.name));
    server.positions = &positions().server(server.name);
  }
  return *server.route;
}

void Dispatcher::send(Call& call) {
  facilities_.meters.on_call(call, facilities_.loop);
  calls::Route& route = route_to(*call.server);
  if (call.is_write()) {
    call.is_writing = true;
    positions().begin_write(*call.server->positions);
    hurry();
  } else if (call.code == PERDURE_OP_ATTACH && !wait_check_.is_set()) {
    wait_check_.set_after(wait_check_every, wait_check_slack);
  }
  if (call.code != PERDURE_OP_ATTACH) {
    await_farewells(*call.server);
    if (call.is_read()) await_quorum(route);
  }
  gate_.admit(call, route, recorder_.mark());
  if (call.gives_back) gate_.bar_now(call);
}

void Dispatcher::on_forgotten(Call& call) {
  const bool may_get_message = call.server != nullptr && (call.is_take() || call.is_dequeue());
  if (may_get_message && (call.cancelled || !call.may_wait())) gate_.bar_once_out(call);
}

void Dispatcher::await_farewells(const KnownServer& server) {
  Farewells& farewells = view_.history.log().farewells();
  const std::string& name = view_.history.spec().name();
  const calls::Route& route = *server.route;
  if (!farewells.is_pending(name, server.name) || !gate_.hold(route, Awaited::farewell)) return;
  farewells.after(name, server.name,
                  lifetime_.guard([this, &route] { gate_.release(route, Awaited::farewell); }));
}

void Dispatcher::await_quorum(const calls::Route& route) {
  ShardLog& log = view_.history.log();
  const Instant now = facilities_.loop.now();
  if (log.is_in_touch(now) || !gate_.hold(route, Awaited::quorum)) return;
  log.get_in_touch(now, lifetime_.guard([this, &route] { gate_.release(route, Awaited::quorum); }));
}

bool Dispatcher::waits_for_server(const Call& call) const {
  return call.is_in_outbox() || (call.stage == Call::Stage::gated && gate_.is_held(call.route));
}

void Dispatcher::start_timeout(Call& call) {
  const bool awaits_commit = call.is_write() && call.stage == Call::Stage::gated;
  if (awaits_commit) hurry();
  timeouts_.start(call, awaits_commit ? recorder_.mark() : Mark{});
}

void Dispatcher::cancel(Call& call) {
  if (call.gathered) return;
  hurry();
  gate_.cancel(call, recorder_.mark());
}

void Dispatcher::on_recorded(Call& call) {
  call.count.reset();
  if (call.target == SavedCall::SERVER && gate_.retire(call, recorder_.mark())) hurry();
}

void Dispatcher::settle_close(KnownServer& server, HandleId handle, std::uint64_t sequence) {
  gate_.settle(route_to(server), handle, sequence, true, recorder_.mark());
}

void Dispatcher::hurry() {
  if (recorder_.mark() > gate_.committed()) recorder_.hurry();
}

void Dispatcher::after_commit(Task effect) {
  if (recorder_.mark() <= gate_.committed()) return effect();
  recorder_.hurry();
  effects_.push({recorder_.mark(), std::move(effect)});
}

void Dispatcher::on_committed(Mark mark) {
  INVARIANT(mark <= recorder_.mark());
  gate_.on_committed(mark);
  while (!effects_.empty() && effects_.front().causes <= gate_.committed()) effects_.pop().run();
  end_yields();
}

void Dispatcher::end_yields() {
  if (yields_.empty()) return;
  if (!recorder_.is_congested()) {
    for (const CallId id : std::exchange(yields_, {})) answer(id, {});
  } else if (!wait_check_.is_set()) {
    wait_check_.set_after(wait_check_every, wait_check_slack);
  }
}

void Dispatcher::check_waits() {
  end_yields();
  for (Call& call : view_.table.unanswered()) {
    if (!call.is_in_outbox() || call.code != PERDURE_OP_ATTACH) continue;
    if (!facilities_.may_exist(call.server->name)) {
      call.is_misaddressed = true;
      gate_.cancel(call, {});
    } else if (!wait_check_.is_set()) {
      wait_check_.set_after(wait_check_every, wait_check_slack);
    }
  }
}

void Dispatcher::feed(std::string bytes) {
  answer(*std::exchange(input_, std::nullopt), outcome_of(std::move(bytes)));
  deliver();
}

std::string Dispatcher::waiting_for() const {
  std::string first;
  for (const Call& call : view_.table.unanswered()) {
    if (!waits_for_server(call)) continue;
    const std::string trouble = facilities_.client.state_of(call.server->name).trouble;
    if (!trouble.empty()) return fmt::format("{}: {}", call.server->name, trouble);
    if (first.empty()) first = call.server->name;
  }
  return first.empty() && wants_input() ? "standard input" : first;
}

void Dispatcher::on_answer(calls::Rpc& rpc, calls::Answer::Kind kind) {
  Call& call = static_cast<Call&>(rpc);
  if (kind != calls::Answer::OUTCOME) {
    gate_.shut();
    if (kind == calls::Answer::FENCED) return events_.on_fenced();
    arrivals_.push({call.id, Arrival::Kind::mismatch});
    return deliver();
  }
  facilities_.meters.on_answer(call, facilities_.loop);
  positions().note(*call.server->positions, call.route->channel.last_seen());
  if (std::exchange(call.is_writing, false)) positions().end_write(*call.server->positions);
  if (call.is_misaddressed && call.is_cancelled) {
    call.reply = calls::encode(
        calls::refusal(ENOENT, fmt::format("no server is named {}", call.server->name)));
  }
  arrivals_.push({call.id});
  deliver();
}

void Dispatcher::answer(CallId id, const calls::Outcome& outcome, std::shared_ptr<const Pin> pin) {
  Call& call = *view_.table.find(id);
  outcome.SerializeToString(&call.reply);
  call.pin = std::move(pin);
  arrivals_.push({id});
  deliver_.schedule();
}

void Dispatcher::resume() {
  is_paused_ = false;
  deliver();
}

void Dispatcher::deliver() {
  while (!is_paused_ && !arrivals_.empty()) {
    const auto [id, kind] = arrivals_.pop();
    Call* call = view_.table.find(id);
    if (kind == Arrival::Kind::mismatch) {
      events_.on_divergence("a server holds another request under its ID");
    } else if (kind == Arrival::Kind::reply) {
      INVARIANT(call != nullptr && !call->is_answered);
      deliver_reply(*call);
    } else if (call != nullptr && !call->is_answered && !call->timed_out && !call->count) {
      // Otherwise it has been answered meanwhile, or its timeout has been set afresh.
      deliver_timeout(*call);
    }
  }
}

void Dispatcher::deliver_reply(Call& call) {
  Entry& event = reused_entry(Entry::kAnswered);
  event.set_fingerprint(call.fingerprint);
  Entry::Answered& answered = *event.mutable_answered();
  answered.set_call(call.id.value());
  answered.set_outcome(call.reply);
  if (call.target == SavedCall::SERVER) {
    call.server->abridge(call.route->channel.last_seen(), *answered.mutable_seen());
  } else {
    answered.mutable_seen()->Clear();
  }
  answered.clear_pinned();
  if (call.pin) *answered.mutable_pinned() = std::exchange(call.pin, nullptr)->ref();
  events_.on_event(std::move(event));
}

void Dispatcher::deliver_timeout(const Call& call) {
  ++facilities_.meters.timeouts;
  Entry event;
  event.set_timed_out(call.id.value());
  event.set_fingerprint(call.fingerprint);
  events_.on_event(std::move(event));
}

}  // namespace perdure::process
