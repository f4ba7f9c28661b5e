#include "process/calls/logged_calls.h"

#include <algorithm>

#include "base/hash.h"
#include "calls/encoding.h"
#include "io/loop_lock.h"
#include "outside/network.h"
#include "outside/quirks.h"
#include "perdure/ops.h"
#include "process/life/emulation.h"

namespace perdure::process {
namespace {

constexpr std::size_t stream_read_bytes_max = 1 << 20;
constexpr std::ptrdiff_t abandoned_calls_max = 1024;
/// A resume leaves a wait this long to reach its server again, so a shorter one needs no account.
constexpr Duration resumed_allowance_min = 2s;

bool is_runtimes_own(std::uint32_t code) {
  return code == PERDURE_OP_ATTACH || code == PERDURE_OP_CLOSE || code == PERDURE_OP_END_PROCESS ||
         code == PERDURE_OP_STAND_BY;
}

/// The server finds the message by the call that got it, and does nothing if that is back already.
calls::Operation keyed_undoing_of(const Call& call, std::int64_t delivery = 0) {
  const auto id = static_cast<std::int64_t>(call.id.value());
  const auto handle = static_cast<std::int64_t>(call.handle.value());
  const auto sequence = static_cast<std::int64_t>(call.sequence);
  return call.is_answered
             ? calls::make_operation(PERDURE_OP_RELEASE, {call.answer.outcome.numbers(0), 1,
                                                          delivery, handle, sequence})
             : calls::make_operation(PERDURE_OP_UNDO_DEQUEUE, {id, 0, 0, handle, sequence});
}

/// What returns the message that the call has got, or sets it aside.
calls::Operation undoing_of(const Call& call, std::int64_t delivery, bool is_acted_on) {
  const calls::Outcome& got = call.answer.outcome;
  if (call.is_take()) {
    calls::Operation release = calls::make_operation(PERDURE_OP_RELEASE, {got.numbers(0), 1});
    if (delivery != 0) release.add_numbers(delivery);
    return release;
  }
  if (!got.is_kept()) return calls::make_operation(PERDURE_OP_ENQUEUE, {}, {got.strings(0)});
  const auto dequeue = static_cast<std::int64_t>(call.id.value());
  if (is_acted_on) return calls::make_operation(PERDURE_OP_UNDO_DEQUEUE, {dequeue, 1});
  return calls::make_operation(PERDURE_OP_UNDO_DEQUEUE, {dequeue});
}

}  // namespace

void LoggedCalls::restore(const Image& image) {
  servers_.restore(image, history_.checkpoint());
  table_.emplace(history_.id(), servers_, image.calls());
  outside_uses_ = image.outside_uses();
  for (const SavedClose& close : image.closes()) {
    closed_.push_back({&servers_[close.server()], HandleId{close.handle()}, close.sequence()});
  }
  emulation_ = emulation_of(image, history_);
}

void LoggedCalls::save(Image& image, Checkpoint& checkpoint) {
  emulation_ = {};
  servers_.save(image, checkpoint);
  save_closes(image);
  image.set_outside_uses(outside_uses_);
  checkpoint.set_input_bytes(table_->input_offset());
  // Requests and answers may be many megabytes. Only the process's own job changes what is saved.
  const io::OffLoop off_loop;
  *image.mutable_calls() = table_->save();
}

void LoggedCalls::save_closes(Image& image) const {
  const auto add = [&](const KnownServer& server, HandleId handle, std::uint64_t sequence) {
    SavedClose& close = *image.add_closes();
    close.set_server(server.name);
    close.set_handle(handle.value());
    close.set_sequence(sequence);
  };
  for (const auto& [server, handle, sequence] : closed_) add(*server, handle, sequence);
  for (const auto& [name, server] : servers_.all()) {
    if (!dispatcher_ || !server.route) continue;
    for (const auto& [handle, sequence] :
         dispatcher_->servers().unconfirmed_closes(*server.route)) {
      add(server, handle, sequence);
    }
  }
}

void LoggedCalls::go_live(std::unique_ptr<Dispatcher> dispatcher) {
  dispatcher_ = std::move(dispatcher);
  for (const auto& [server, handle, sequence] : std::exchange(closed_, {})) {
    dispatcher_->servers().settle_close(*server, handle, sequence);
  }
}

Result<> LoggedCalls::check_room(Target target, const KnownServer* server,
                                 std::size_t bytes) const {
  if (!emulation_.has(quirk::shared_room_for_calls))
    return table_->check_room_at(target, server, bytes);
  return table_->check_room(emulation_.has(quirk::fewer_calls) ? outside::old_calls_max
                                                               : outside::calls_max);
}

const outside::Grants& LoggedCalls::grants() {
  return grants_ ? *grants_ : grants_.emplace(history_.spec());
}

Result<CallId> LoggedCalls::attach(std::string_view server, std::string_view folder) {
  const io::OnLoop lock;
  const auto is_it = [&](const outside::Mount& mount) {
    return mount.server() == server && mount.folder() == folder;
  };
  if (std::ranges::none_of(history_.spec().mounts(), is_it)) {
    TRY(grants().check_attach(std::string(server)));
  }
  return start(SavedCall::SERVER, server, calls::make_operation(PERDURE_OP_ATTACH, {}, {folder}));
}

Result<CallId> LoggedCalls::call(HandleId handle, const calls::Operation& operation) {
  const io::OnLoop lock;
  if (is_runtimes_own(operation.code())) return fail(EINVAL);
  const Handle& used = table_->handles().at(handle);
  TRY(check_room(SavedCall::SERVER, used.server, calls::string_bytes(operation)));
  if (used.is_root) {
    const Result<> allowed = grants().check_call(used.server->name, operation);
    if (!allowed) return start(answered_call(calls::refusal(EACCES, allowed.error().message)));
  }
  release_held(handle);
  if (operation.code() == PERDURE_OP_UNDO_DEQUEUE && !operation.numbers().empty() &&
      takes_.has_changed_since_claim(CallId(operation.numbers(0)))) {
    return start(table_->prepare(
        handle, calls::make_operation(PERDURE_OP_UNDO_DEQUEUE, {operation.numbers(0), 1})));
  }
  CallPtr call = table_->prepare(handle, operation);
  if (call->is_dequeue() && !emulation_.has(quirk::messages_not_given_back)) {
    calls::Parting parting;
    *parting.mutable_claims() = takes_.claims(*table_);
    parting.set_call(table_->next_call().value());
    calls::append_field(call->request, calls::Request::kPartingFieldNumber, parting);
  }
  return start(std::move(call));
}

Result<CallId> LoggedCalls::call_soon(HandleId handle, const calls::Operation& operation) {
  const io::OnLoop lock;
  // It may gather any number of bytes.
  TRY(check_room(SavedCall::SERVER, table_->handles().at(handle).server, SIZE_MAX));
  release_held(handle);
  CallPtr call = table_->prepare(handle, operation);
  if (call->is_answered) return start(std::move(call));
  call->gathered.emplace();
  takes_.on_call(*call);
  return table_->add(std::move(call)).id;
}

bool LoggedCalls::extend(CallId id, std::string_view bytes) {
  const io::OnLoop lock;
  takes_.on_change();
  return table_->extend(id, bytes);
}

void LoggedCalls::hasten(CallId id) {
  const io::OnLoop lock;
  if (const Call* call = table_->find(id); call != nullptr && call->gathered) {
    release_held(call->handle);
  }
}

void LoggedCalls::release_held(HandleId handle) {
  const Call* held = table_->held_on(handle);
  if (held == nullptr) return;
  CallPtr completed = table_->completed(*held);
  // While it is still held, for the reason that `start` gives.
  log_sending(*completed, completed->fingerprint);
  Call& call = table_->release(std::move(completed));
  if (live()) dispatcher_->start(call);
}

Result<CallId> LoggedCalls::ask_host(calls::Operation operation) {
  const io::OnLoop lock;
  return start(SavedCall::HOST, {}, operation);
}

Result<CallId> LoggedCalls::ask_network(calls::Operation operation) {
  const io::OnLoop lock;
  return start(SavedCall::NETWORK, {}, operation);
}

Result<CallId> LoggedCalls::sync_streams() {
  const io::OnLoop lock;
  return start(SavedCall::SYNC, {}, {});
}

Result<CallId> LoggedCalls::yield() {
  const io::OnLoop lock;
  return start(SavedCall::YIELD, {}, {});
}

Result<CallId> LoggedCalls::read_input() {
  const io::OnLoop lock;
  if (history_.spec().has_input()) {
    upgrade_point_.on_change();
    return start(SavedCall::INPUT, {}, {});
  }
  TRY(check_room(SavedCall::INPUT, nullptr, 0));
  return start(answered_call(outcome_of(std::string())));
}

Result<CallId> LoggedCalls::read_stream(std::string_view stream, std::uint64_t offset,
                                        std::size_t size) {
  const io::OnLoop lock;
  const auto count = static_cast<std::int64_t>(std::min(size, stream_read_bytes_max));
  return start(SavedCall::STREAM, {},
               calls::make_operation(0, {static_cast<std::int64_t>(offset), count}, {stream}));
}

Result<CallId> LoggedCalls::start(Target target, std::string_view server,
                                  const calls::Operation& operation) {
  CallPtr call = table_->prepare(target, server, operation);
  TRY(check_room(target, call->server, call->payload_bytes));
  return start(std::move(call));
}

CallId LoggedCalls::start(CallPtr prepared) {
  if (!prepared->is_answered) note_use(*prepared);
  // Before it is added, since this may end the replay, and a new dispatcher starts what it finds.
  if (!prepared->is_answered && prepared->has_effect()) {
    takes_.on_call(*prepared);
    log_sending(*prepared, prepared->fingerprint);
  } else if (!prepared->is_answered && prepared->is_to_server()) {
    upgrade_point_.on_read(*prepared);
  }
  Call& call = table_->add(std::move(prepared));
  if (call.is_answered) {
    announce(call.id);
  } else if (live()) {
    dispatcher_->start(call);
  }
  return call.id;
}

void LoggedCalls::log_sending(const Call& call, std::uint64_t fingerprint) {
  upgrade_point_.on_call(call);
  const bool is_first = call.is_write() && !std::exchange(call.server->is_written_to, true);
  tape_.observe(Entry::kSending, fingerprint, [&](Entry& entry) {
    entry.mutable_sending()->assign(is_first ? call.server->name : std::string_view());
  });
}

void LoggedCalls::apply(const Entry& event) {
  Call* call =
      table_->find(CallId{event.has_answered() ? event.answered().call() : event.timed_out()});
  if (call == nullptr || call->is_answered || call->fingerprint != event.fingerprint()) {
    return tape_.diverge("it made another call than the one that was answered");
  }
  if (event.has_answered()) return on_answered(*call, event.answered());
  call->timed_out = true;
  announce(call->id);
}

void LoggedCalls::on_answered(Call& call, const Entry::Answered& answered) {
  if (dispatcher_) {
    dispatcher_->on_recorded(call);
  } else if (call.is_write() && call.code == PERDURE_OP_CLOSE) {
    closed_.push_back({call.server, call.handle, call.sequence});
  }
  std::optional<calls::Operation> on_mount;
  if (call.target == SavedCall::HOST) {
    loaded_files_.on_answer(call.decode_request().operation(), answered);
  } else if (call.is_to_server() && LoadedFiles::follows(call.code)) {
    on_mount = call.decode_request().operation();
  }
  table_->answer(call, answered);
  if (on_mount)
    loaded_files_.on_mount_answer(call.handle, *on_mount, call.answer.outcome, call.answer.opened);
  if (!call.forgotten && (!call.has_effect() || call.may_wait())) note_use(call);
  const calls::Outcome& outcome = call.answer.outcome;
  if (call.is_take() && outcome.error() == 0) upgrade_point_.on_message_taken();
  if (call.server != nullptr) call.server->note(answered.seen());
  if (outcome.standing_term_ns() > 0) note_standing(call);
  if (outcome.error() == ENOLCK && call.server != nullptr && live())
    dispatcher_->servers().on_lease_refused(call);
  takes_.on_answered(call, outcome);
  release_held(call.handle);
  if (!call.forgotten) return announce(call.id);
  // The release of a lock may have waited for it.
  if (call.is_guarded) announce(call.id);
  undo(call, false);
  const std::optional<HandleId> unwanted = call.answer.opened;
  table_->erase(call.id);
  if (unwanted) close(*unwanted);
}

void LoggedCalls::note_use(const Call& call) {
  const auto& proxies = history_.spec().connections();
  if (proxies.empty()) return;
  const bool is_use =
      call.is_to_server()
          ? !is_runtimes_own(call.code) && call.code != PERDURE_OP_CONFIRM_LOCKS &&
                call.code != PERDURE_OP_CHECK_GAP &&
                std::ranges::count(proxies, call.server->name, &outside::Connection::server) == 0
          : call.target == SavedCall::NETWORK && call.code != outside::network_confirm;
  if (is_use) ++outside_uses_;
}

void LoggedCalls::note_standing(const Call& call) {
  // The kernel knows for how long it has file locks.
  if (call.code != PERDURE_OP_LOCK) {
    const Duration term(call.answer.outcome.standing_term_ns());
    Duration& shortest = call.server->standing_term;
    if (shortest == Duration{} || term < shortest) shortest = term;
  }
  if (live()) dispatcher_->servers().on_standing(call);
}

std::optional<CallId> LoggedCalls::undo(const Call& call, bool is_awaited) {
  if (emulation_.has(quirk::messages_not_given_back) || !call.has_message()) return std::nullopt;
  // A close lets go of what was taken.
  if (call.is_take() && !table_->handles().contains(call.handle)) return std::nullopt;
  if (call.is_take()) takes_.on_undone(call);
  // Only the program itself can give back what it may have acted on.
  const bool is_acted_on = !is_awaited && takes_.is_acted_on(call.id);
  if (!is_acted_on) takes_.forget_peek(call.id);
  const bool may_be_back = call.is_take() && call.forgotten && !emulation_.has(quirk::late_undoing);
  // After an operator's requeue, the program may have taken the message again.
  const auto& got = call.answer.outcome.numbers();
  const std::int64_t delivery =
      got.size() > 1 && !emulation_.has(quirk::undoing_of_any_take) ? got[1] : 0;
  return start_undoing(
      call,
      may_be_back ? keyed_undoing_of(call, delivery) : undoing_of(call, delivery, is_acted_on),
      is_awaited);
}

// It follows the call to the server, so no other consumer need find the message missing meanwhile.
void LoggedCalls::undo_unanswered(const Call& call) {
  // Behind another call or a bar, it has yet to leave, and will do so as cancelled.
  const bool is_held_up = table_->has_unanswered([&](const Call& other) {
    return other.server == call.server && (other.gives_back || other.handle == call.handle) &&
           other.id < call.id;
  });
  if (is_held_up || emulation_.has(quirk::late_undoing)) return;
  start_undoing(call, keyed_undoing_of(call), false);
}

CallId LoggedCalls::start_undoing(const Call& call, const calls::Operation& undoing,
                                  bool is_awaited) {
  // The call's own handle may be closed, or held up by a wait for this very message.
  const HandleId spare = table_->add_handle_like(call);
  CallPtr back = table_->prepare(spare, undoing);
  back->forgotten = !is_awaited;
  back->gives_back = back->code != PERDURE_OP_ENQUEUE;
  const CallId id = start(std::move(back));
  close(spare);
  return id;
}

Result<CallId> LoggedCalls::give_back(CallId id) {
  const io::OnLoop lock;
  const std::optional<CallId> back = undo(*table_->find(id), true);
  if (!back) return fail(ENOMSG);
  table_->erase(id);
  return *back;
}

void LoggedCalls::announce(CallId id) {
  news_.push_back(id);
  has_changed_ = true;
}

const outside::Answer* LoggedCalls::answer(CallId id) const {
  const io::OnLoop lock;
  const Call* call = table_->find(id);
  return call != nullptr && call->is_answered ? &call->answer : nullptr;
}

void LoggedCalls::set_timeout(CallId id, Duration allowance) {
  const io::OnLoop lock;
  Call* call = table_->find(id);
  if (call == nullptr || call->is_answered) return;
  const bool is_long_wait = call->may_wait() && allowance > resumed_allowance_min &&
                            !emulation_.has(quirk::untimed_waits);
  // First, since this may end the replay.
  if (is_long_wait) tape_.observe(Entry::kClocks, 0, [](Entry& entry) { entry.mutable_clocks(); });
  call->timed_from = is_long_wait ? std::optional(tape_.time_up()) : std::nullopt;
  call->allowance = std::clamp<Duration>(allowance, 1ns, std::chrono::years(100));
  call->timed_out = false;
  if (live()) dispatcher_->start_timeout(*call);
}

void LoggedCalls::deduct_time_waited() {
  for (Call& call : table_->unanswered()) {
    if (!call.timed_from) continue;
    const Duration waited = tape_.time_up() - std::exchange(*call.timed_from, tape_.time_up());
    call.allowance = std::max(call.allowance - waited, resumed_allowance_min);
  }
}

bool LoggedCalls::has_long_wait() const {
  return table_->has_unanswered(
      [](const Call& call) { return call.timed_from && !call.timed_out; });
}

bool LoggedCalls::timed_out(CallId id) const {
  const io::OnLoop lock;
  const Call* call = table_->find(id);
  return call != nullptr && call->timed_out;
}

bool LoggedCalls::withdraw_timeout(CallId id) {
  const io::OnLoop lock;
  Call* call = table_->find(id);
  if (call == nullptr || call->is_answered || !call->timed_out || !call->is_to_server() ||
      call->may_wait() || emulation_.has(quirk::stale_timeouts)) {
    return false;
  }
  const Entry* entry = tape_.observe(Entry::kObserved, id.value(), [&](Entry& fresh) {
    fresh.set_observed(live() && dispatcher_->is_timeout_outdated(*call) ? "y" : "");
  });
  if (entry == nullptr || entry->observed().empty()) return false;
  set_timeout(id, call->allowance);
  return true;
}

std::span<const CallId> LoggedCalls::take_news() {
  const io::OnLoop lock;
  taken_news_.swap(news_);
  news_.clear();
  return taken_news_;
}

void LoggedCalls::cancel(CallId id) {
  const io::OnLoop lock;
  Call* call = table_->find(id);
  if (call == nullptr || call->is_answered || call->cancelled) return;
  if (!traits_of(call->target).can_cancel) return;
  if (call->is_write()) log_sending(*call, hash64(id.value(), call->fingerprint));
  call->cancelled = true;
  if (live()) dispatcher_->cancel(*call);
}

void LoggedCalls::forget(CallId id) {
  const io::OnLoop lock;
  Call* call = table_->find(id);
  if (call == nullptr) return;
  takes_.on_given(id, *table_);
  takes_.forget_peek(id);
  if (call->has_message() && call->is_dequeue()) upgrade_point_.on_message_dequeued();
  if (call->is_answered && call->answer.outcome.is_kept()) return claim(id);
  call->forgotten = true;
  // It might never end, or take a message that nobody will read.
  if (call->may_wait() && (!call->is_write() || !emulation_.has(quirk::uncancelled_writes))) {
    cancel(id);
  }
  if (live()) dispatcher_->on_forgotten(*call);
  if (call->is_answered) return table_->erase(id);
  if (call->cancelled && call->timed_out && (call->is_take() || call->is_dequeue()))
    undo_unanswered(*call);
}

void LoggedCalls::claim(CallId id) {
  // The close of its handle has passed it over, so another must tell the queue.
  const Call& call = *table_->find(id);
  std::optional<HandleId> spare;
  if (!table_->handles().contains(call.handle) && !emulation_.has(quirk::untold_late_claims))
    spare = table_->add_handle_like(call);
  table_->erase(id);
  takes_.on_claimed(id);
  log_claims(id);
  if (spare) close(*spare);
}

// A process that is killed with no life has only its log to tell of them.
void LoggedCalls::log_claims(CallId id) {
  tape_.observe(Entry::kClaims, id.value(),
                [&](Entry& entry) { *entry.mutable_claims() = takes_.claims(*table_); });
}

void LoggedCalls::abandon(CallId id) {
  const io::OnLoop lock;
  const Call* call = table_->find(id);
  if (call == nullptr || !call->has_message()) return forget(id);
  if (call->is_take() && takes_.was_given(*call)) return forget(id);
  // Of a message that release 0.1.0 gave out, nothing is left to set aside.
  if (takes_.is_acted_on(id) && !call->answer.outcome.is_kept()) return forget(id);
  undo(*call, false);
  table_->erase(id);
}

bool LoggedCalls::has_room_to_abandon() const {
  const io::OnLoop lock;
  const bool counts_closes = emulation_.has(quirk::shared_room_for_calls);
  const auto is_abandoned = [&](const Call& call) {
    return call.forgotten && (counts_closes || call.code != PERDURE_OP_CLOSE);
  };
  return std::ranges::count_if(table_->unanswered(), is_abandoned) < abandoned_calls_max;
}

std::vector<CallId> LoggedCalls::stray_writes() const {
  const io::OnLoop lock;
  std::vector<CallId> found;
  for (const Call& call : table_->unanswered()) {
    // A wait that has only timed out may go on for ever.
    const bool is_given_up =
        call.forgotten || call.cancelled || (call.timed_out && !call.may_wait());
    if (call.is_guarded && is_given_up) found.push_back(call.id);
  }
  return found;
}

void LoggedCalls::close(HandleId handle) {
  const io::OnLoop lock;
  release_held(handle);
  loaded_files_.on_closed(handle);
  if (CallPtr call = table_->prepare_close(handle, takes_.parting_with(handle, *table_))) {
    start(std::move(call));
  }
}

void LoggedCalls::close_first(HandleId handle) {
  if (CallPtr call = table_->prepare_close(handle, takes_.parting_with(handle, *table_))) {
    call->gives_back = true;
    start(std::move(call));
  }
}

std::optional<CallId> LoggedCalls::foreseen_call() const {
  // The close of a keeper would take a number.
  return takes_.keepers(*table_).empty() ? table_->foreseen_call() : std::nullopt;
}

void LoggedCalls::cancel_waits() {
  for (const Call& call : table_->unanswered()) {
    if (call.may_wait()) cancel(call.id);
  }
}

bool LoggedCalls::awaits_answer() const {
  const io::OnLoop lock;
  return table_->has_unanswered(
      [](const Call& call) { return call.code != PERDURE_OP_AWAIT_CHANGE; });
}

bool LoggedCalls::awaits_host() const {
  return table_->has_unanswered([](const Call& call) { return call.target == SavedCall::HOST; });
}

bool LoggedCalls::has_writes_outstanding() const {
  return table_->has_unanswered([](const Call& call) {
    // The process's end undoes a take, and does what a close would.
    return call.has_effect() && call.code != PERDURE_OP_TAKE_WAIT &&
           call.code != PERDURE_OP_CLOSE && !(call.undoes && call.leaves_no_trace);
  });
}

}  // namespace perdure::process
