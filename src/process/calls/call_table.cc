#include "process/calls/call_table.h"

#include "base/hash.h"
#include "base/invariant.h"
#include "calls/encoding.h"
#include "outside/input_digest.h"
#include "outside/loans.h"

namespace perdure::process {
namespace {

constexpr std::size_t unanswered_bytes_max = 64 << 20;

std::string_view server_name(const Call& call) {
  return call.server == nullptr ? std::string_view() : call.server->name;
}

/// Sets all that follows from the call's request, whose operation this is.
void describe(Call& call, const calls::Operation& operation) {
  call.index_request();
  call.payload_bytes = calls::string_bytes(operation);
  call.leaves_no_trace = traits_of(call.target).leaves_no_trace(operation);
  if (call.is_to_server() && operation.code() == PERDURE_OP_UNDO_DEQUEUE &&
      !operation.numbers().empty()) {
    call.undoes = CallId(operation.numbers(0));
  }
}

bool is_close(const Call& call) { return call.is_to_server() && call.code == PERDURE_OP_CLOSE; }

/// Logs hold these, so it must never change.
std::uint64_t fingerprint_of(const Call& call, const calls::Operation& operation) {
  std::uint64_t hash = hash64(server_name(call), call.target);
  for (const std::uint64_t number :
       {call.handle.value(), call.sequence, operation.lease_token(), std::uint64_t{call.code}}) {
    hash = hash64(number, hash);
  }
  for (const std::int64_t number : operation.numbers()) hash = hash64(number, hash);
  for (const std::string& text : operation.strings()) hash = hash64(text, hash);
  return hash64(operation.tag(), hash);
}

void save_call(const Call& call, SavedCall& saved) {
  saved.set_id(call.id.value());
  saved.set_target(call.target);
  saved.mutable_server()->assign(server_name(call));
  saved.set_fingerprint(call.fingerprint);
  saved.set_allowance_ns(call.allowance.count());
  if (call.timed_from) saved.set_timed_from_ns(call.timed_from->count());
  saved.set_timed_out(call.timed_out);
  saved.set_cancelled(call.cancelled);
  saved.set_forgotten(call.forgotten);
  saved.set_gives_back(call.gives_back);
  if (call.gathered) saved.set_gathered(*call.gathered);
  if (!call.is_answered) return saved.set_request(call.request);
  if (call.has_message()) saved.set_message_request(call.request);
  *saved.mutable_outcome() = call.answer.outcome;
  saved.set_opened(call.answer.opened.value_or(HandleId{}).value());
  if (call.answer.pinned) saved.set_pinned(call.answer.pinned->bytes());
}

}  // namespace

std::uint64_t Handle::object() const {
  calls::Capability decoded;
  return decoded.ParseFromString(capability) ? decoded.object() : 0;
}

CallTable::CallTable(ProcessId process, KnownServers& servers, const SavedCalls& saved)
    : process_(process),
      last_call_(saved.last_call()),
      last_handle_(saved.last_handle()),
      servers_(servers),
      input_offset_(saved.input_offset()),
      input_digest_(saved.input_digest()),
      input_has_ended_(saved.input_has_ended()) {
  std::vector<std::pair<HandleId, Handle>> unsorted;
  for (const auto& [id, handle] : saved.handles()) {
    unsorted.emplace_back(id, Handle{.server = &servers[handle.server()],
                                     .capability = handle.capability(),
                                     .sequence = handle.sequence(),
                                     .is_stale = handle.stale(),
                                     .is_root = handle.root()});
  }
  std::ranges::sort(unsorted, {}, &std::pair<HandleId, Handle>::first);
  for (auto& entry : unsorted) handles_.insert(handles_.end(), std::move(entry));
  for (const SavedCall& entry : saved.calls()) {
    const Call& call = *(calls_[CallId{entry.id()}] = restore(entry));
    unanswered_bytes_ += call.payload_bytes;
    uncollected_bytes_ += call.answer_bytes;
    if (!call.gathered) continue;
    handles_.at(call.handle).held = call.id;
    ++held_count_;
  }
}

CallPtr CallTable::restore(const SavedCall& saved) const {
  CallPtr call = blank_call();
  call->id = CallId{saved.id()};
  static_cast<CallState&>(*call) = {
      .target = saved.target(),
      .is_answered = !saved.has_request(),
      .timed_out = saved.timed_out(),
      .cancelled = saved.cancelled(),
      .forgotten = saved.forgotten(),
      .gives_back = saved.gives_back(),
      .server = saved.target() == SavedCall::SERVER ? &servers_[saved.server()] : nullptr,
      .fingerprint = saved.fingerprint(),
      .allowance = Duration(saved.allowance_ns())};
  if (saved.has_timed_from_ns()) call->timed_from = Duration(saved.timed_from_ns());
  if (call->is_answered) {
    call->answer = {.outcome = saved.outcome(), .pinned = FileId::parse(saved.pinned())};
    call->answer_bytes = saved.outcome().ByteSizeLong();
    if (saved.opened() != 0) call->answer.opened = HandleId{saved.opened()};
    call->request = saved.message_request();
    call->index_request();
    return call;
  }
  call->request = saved.request();
  describe(*call, call->decode_request().operation());
  if (saved.has_gathered()) call->gathered = saved.gathered();
  call->payload_bytes += saved.gathered().size();
  return call;
}

SavedCalls CallTable::save() const {
  SavedCalls saved;
  saved.set_last_call(last_call_.value());
  saved.set_last_handle(last_handle_.value());
  saved.set_input_offset(input_offset_);
  saved.set_input_digest(input_digest_);
  saved.set_input_has_ended(input_has_ended_);
  for (const auto& [id, handle] : handles_) {
    SavedHandle& entry = (*saved.mutable_handles())[id.value()];
    entry.set_server(handle.server->name);
    entry.set_capability(handle.capability);
    entry.set_sequence(handle.sequence);
    entry.set_stale(handle.is_stale);
    entry.set_root(handle.is_root);
  }
  for (const Call& call : calls()) save_call(call, *saved.add_calls());
  return saved;
}

Call* CallTable::find(CallId id) const {
  const auto found = calls_.find(id);
  return found == calls_.end() ? nullptr : found->second.get();
}

Result<> CallTable::check_room(std::size_t count_max) const {
  if (calls_.size() >= count_max || unanswered_bytes_ >= unanswered_bytes_max) {
    return fail(EAGAIN);
  }
  return {};
}

Result<> CallTable::check_room_at(Target target, const KnownServer* server,
                                  std::size_t bytes) const {
  if (check_room()) return {};
  constexpr std::size_t few_bytes = 1 << 10;
  constexpr std::size_t all_bytes_max = 4 * unanswered_bytes_max;
  std::size_t wanted = 0;
  std::size_t forgotten = 0;
  std::size_t bytes_there = 0;
  for (const Call& call : calls()) {
    // There can be no more closes than there were handles.
    if (call.target != target || call.server != server || is_close(call)) continue;
    ++(call.forgotten ? forgotten : wanted);
    bytes_there += call.payload_bytes;
  }
  const bool is_heavy = bytes_there >= unanswered_bytes_max || unanswered_bytes_ >= all_bytes_max;
  if (std::max(wanted, forgotten) >= outside::calls_max || (is_heavy && bytes > few_bytes))
    return fail(EAGAIN);
  return {};
}

std::optional<CallId> CallTable::foreseen_call() const {
  // A process with more is not worth the search: its trips already serve many calls each.
  constexpr std::size_t searched_max = 256;
  static_assert(searched_max + outside::small_calls.count <= outside::calls_max);
  // If its answer brings a handle, closing that takes a number.
  const auto may_take_number = [](const Call& call) {
    return call.forgotten && call.code != PERDURE_OP_CLOSE;
  };
  if (calls_.size() > searched_max || unanswered_bytes_ > unanswered_bytes_max / 2 ||
      has_unanswered(may_take_number)) {
    return std::nullopt;
  }
  return next_call();
}

CallPtr CallTable::encode(Target target, KnownServer* server, HandleId handle,
                          std::uint64_t sequence, const std::string* capability,
                          const calls::Operation& operation) const {
  using calls::append_field;
  using calls::Request;
  CallPtr call = blank_call();
  call->target = target;
  call->server = server;
  append_field(call->request, Request::kProcessFieldNumber, calls::bytes_of(process_));
  append_field(call->request, Request::kHandleFieldNumber, handle.value());
  append_field(call->request, Request::kSequenceFieldNumber, sequence);
  if (capability != nullptr) {
    append_field(call->request, Request::kCapabilityFieldNumber, *capability);
  }
  append_field(call->request, Request::kOperationFieldNumber, operation);
  describe(*call, operation);
  call->fingerprint = fingerprint_of(*call, operation);
  return call;
}

CallPtr CallTable::prepare(Target target, std::string_view server,
                           const calls::Operation& operation) const {
  return encode(target, target == SavedCall::SERVER ? &servers_[server] : nullptr, {}, 0, nullptr,
                operation);
}

CallPtr CallTable::prepare(HandleId id, const calls::Operation& operation) {
  Handle& handle = handles_.at(id);
  INVARIANT(!handle.held);
  if (handle.is_stale) return answered_call(calls::refusal(ESTALE));
  if (!calls::is_read(operation)) ++handle.sequence;
  if (operation.code() != PERDURE_OP_AWAIT_LOCK && operation.code() != PERDURE_OP_AWAIT_WAITERS) {
    return encode(SavedCall::SERVER, handle.server, id, handle.sequence, &handle.capability,
                  operation);
  }
  // Under a number of its own, it holds up nothing, not even the unlock that it waits for.
  last_handle_ = last_handle_.next();
  return encode(SavedCall::SERVER, handle.server, last_handle_, 0, &handle.capability, operation);
}

CallPtr CallTable::prepare_close(HandleId id, const calls::Parting& parting) {
  const Handle& handle = handles_.at(id);
  CallPtr call;
  if (!handle.is_stale && (!handle.is_root || handle.sequence > 0)) {
    call = prepare(id, calls::make_operation(PERDURE_OP_CLOSE));
    call->forgotten = true;
    calls::append_field(call->request, calls::Request::kPartingFieldNumber, parting);
  }
  handles_.erase(id);
  return call;
}

HandleId CallTable::add_handle_like(const Call& call) {
  return add_handle(
      {.server = call.server, .capability = calls::encode(call.decode_request().capability())});
}

HandleId CallTable::add_handle_like(HandleId original) {
  const Handle& handle = handles_.at(original);
  return add_handle(
      {.server = handle.server, .capability = handle.capability, .is_stale = handle.is_stale});
}

HandleId CallTable::add_handle(Handle handle) {
  last_handle_ = last_handle_.next();
  handles_.emplace_hint(handles_.end(), last_handle_, std::move(handle));
  return last_handle_;
}

Call& CallTable::add(CallPtr call) {
  call->id = last_call_ = last_call_.next();
  unanswered_bytes_ += call->payload_bytes;
  if (call->gathered) {
    handles_.at(call->handle).held = call->id;
    ++held_count_;
  }
  return *calls_.emplace_hint(calls_.end(), last_call_, std::move(call))->second;
}

Call* CallTable::held_on(HandleId id) const {
  if (held_count_ == 0) return nullptr;
  const auto handle = handles_.find(id);
  return handle != handles_.end() && handle->second.held ? find(*handle->second.held) : nullptr;
}

bool CallTable::extend(CallId id, std::string_view bytes) {
  Call* call = find(id);
  if (call == nullptr || !call->gathered) return false;
  call->gathered->append(bytes);
  call->payload_bytes += bytes.size();
  unanswered_bytes_ += bytes.size();
  return true;
}

CallPtr CallTable::completed(const Call& held) const {
  calls::Request request = held.decode_request();
  request.mutable_operation()->mutable_strings()->rbegin()->append(*held.gathered);
  CallPtr call = encode(held.target, held.server, held.handle, held.sequence,
                        &handles_.at(held.handle).capability, request.operation());
  call->id = held.id;
  call->forgotten = held.forgotten;
  return call;
}

Call& CallTable::release(CallPtr completed) {
  INVARIANT(std::exchange(handles_.at(completed->handle).held, std::nullopt) == completed->id);
  --held_count_;
  CallPtr& place = calls_.at(completed->id);
  INVARIANT(place->payload_bytes == completed->payload_bytes);
  place = std::move(completed);
  return *place;
}

void CallTable::answer(Call& call, const Entry::Answered& answered) {
  INVARIANT(!call.is_answered && call.stage == Call::Stage::idle);
  calls::Outcome& outcome = call.answer.outcome;
  calls::decode_outcome(answered.outcome(), outcome);
  if (answered.has_pinned()) call.answer.pinned = FileId::parse(answered.pinned().id());
  if (outcome.has_opened()) {
    call.answer.opened = add_handle({.server = call.server,
                                     .capability = calls::encode(outcome.opened()),
                                     .is_root = call.code == PERDURE_OP_ATTACH});
  }
  if (call.is_to_server() && call.code == PERDURE_OP_LEASE_ACQUIRE && outcome.error() == 0) {
    const calls::Request request = call.decode_request();
    const auto& numbers = request.operation().numbers();
    if (!numbers.empty()) call.server->note_lease(Duration(numbers[0]));
  }
  if (outcome.error() == ESTALE && !outcome.spares_handle()) {
    const auto handle = handles_.find(call.handle);
    if (handle != handles_.end()) handle->second.is_stale = true;
  }
  if (call.target == SavedCall::INPUT) {
    // An older image has an offset and no digest.
    if (input_offset_ == 0 || !input_digest_.empty()) {
      input_digest_ = outside::extend_digest(input_digest_, outcome.strings(0));
    }
    input_offset_ += outcome.strings(0).size();
    input_has_ended_ = outcome.strings(0).empty();
  }
  INVARIANT(call.payload_bytes <= unanswered_bytes_);
  unanswered_bytes_ -= std::exchange(call.payload_bytes, 0);
  call.answer_bytes = answered.outcome().size();
  uncollected_bytes_ += call.answer_bytes;
  call.mark_answered();
}

void CallTable::erase(CallId id) {
  const auto found = calls_.find(id);
  INVARIANT(found != calls_.end() && found->second->is_answered);
  uncollected_bytes_ -= found->second->answer_bytes;
  calls_.erase(found);
}

}  // namespace perdure::process
