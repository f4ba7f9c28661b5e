#include "process/life/call_table.h"

#include "base/hash.h"
#include "perdure/ops.h"
#include "process/history/packing.h"

namespace perdure::process {
namespace {

constexpr std::size_t unanswered_bytes_max = 64 << 20;

bool changes_data(const calls::Operation& operation) {
  return (operation.code() & PERDURE_OP_READ_BIT) == 0;
}

std::size_t bytes_of(const Call& call) {
  std::size_t bytes = call.gathered ? call.gathered->size() : 0;
  if (!call.request) return bytes;
  for (const std::string& text : call.request->operation().strings()) bytes += text.size();
  return bytes;
}

Call make_call(Target target, std::string_view server, calls::Request request) {
  const calls::Operation& operation = request.operation();
  std::uint64_t hash = hash64(server, target);
  for (const std::uint64_t number : {request.handle(), request.sequence(), operation.lease_token(),
                                     std::uint64_t{operation.code()}}) {
    hash = hash64(number, hash);
  }
  for (const std::int64_t number : operation.numbers()) hash = hash64(number, hash);
  for (const std::string& text : operation.strings()) hash = hash64(text, hash);
  return {.target = target,
          .server = std::string(server),
          .request = std::make_shared<const calls::Request>(std::move(request)),
          .fingerprint = hash64(operation.tag(), hash)};
}

Call restore(const SavedCall& saved) {
  Call call{.target = saved.target(),
            .server = saved.server(),
            .fingerprint = saved.fingerprint(),
            .allowance = Duration(saved.allowance_ns()),
            .timed_out = saved.timed_out(),
            .cancelled = saved.cancelled(),
            .forgotten = saved.forgotten()};
  if (saved.has_gathered()) call.gathered = saved.gathered();
  if (saved.has_request()) {
    call.request = std::make_shared<const calls::Request>(saved.request());
  } else {
    call.answer = {.outcome = saved.outcome(), .pinned = FileId::parse(saved.pinned())};
    if (saved.opened() != 0) call.answer->opened = HandleId{saved.opened()};
  }
  return call;
}

SavedCall save_call(CallId id, const Call& call) {
  SavedCall saved;
  saved.set_id(id.value());
  saved.set_target(call.target);
  saved.set_server(call.server);
  saved.set_fingerprint(call.fingerprint);
  saved.set_allowance_ns(call.allowance.count());
  saved.set_timed_out(call.timed_out);
  saved.set_cancelled(call.cancelled);
  saved.set_forgotten(call.forgotten);
  if (call.gathered) saved.set_gathered(*call.gathered);
  if (call.request) {
    *saved.mutable_request() = *call.request;
  } else {
    *saved.mutable_outcome() = call.answer->outcome;
    saved.set_opened(call.answer->opened.value_or(HandleId{}).value());
    if (call.answer->pinned) saved.set_pinned(call.answer->pinned->bytes());
  }
  return saved;
}

}  // namespace

bool Call::is_write() const {
  return target == SavedCall::SERVER && changes_data(request->operation());
}

bool Call::has_effect() const {
  return is_write() || (target == SavedCall::NETWORK && changes_data(request->operation()));
}

bool Call::may_wait() const {
  return target == SavedCall::SERVER && (code() & PERDURE_OP_WAIT_BIT) != 0;
}

CallTable::CallTable(ProcessId process, const SavedCalls& saved)
    : process_(process),
      last_call_(saved.last_call()),
      last_handle_(saved.last_handle()),
      input_offset_(saved.input_offset()) {
  for (const auto& [id, handle] : saved.handles()) handles_.emplace(id, handle);
  for (const SavedCall& call : saved.calls()) {
    unanswered_bytes_ += bytes_of(calls_[CallId{call.id()}] = restore(call));
    if (call.has_gathered()) held_[HandleId{call.request().handle()}] = CallId{call.id()};
  }
}

SavedCalls CallTable::save() const {
  SavedCalls saved;
  saved.set_last_call(last_call_.value());
  saved.set_last_handle(last_handle_.value());
  saved.set_input_offset(input_offset_);
  for (const auto& [id, handle] : handles_) (*saved.mutable_handles())[id.value()] = handle;
  for (const auto& [id, call] : calls_) *saved.add_calls() = save_call(id, call);
  return saved;
}

Call* CallTable::find(CallId id) { return const_cast<Call*>(std::as_const(*this).find(id)); }

const Call* CallTable::find(CallId id) const {
  const auto found = calls_.find(id);
  return found == calls_.end() ? nullptr : &found->second;
}

Result<> CallTable::check_room() const {
  if (calls_.size() >= outside::calls_max || unanswered_bytes_ >= unanswered_bytes_max) {
    return fail(EAGAIN);
  }
  return {};
}

Call CallTable::prepare(Target target, std::string_view server, calls::Operation operation) const {
  calls::Request request;
  request.set_process(process_.bytes());
  *request.mutable_operation() = std::move(operation);
  return make_call(target, server, std::move(request));
}

Call CallTable::prepare(HandleId id, calls::Operation operation) {
  Handle& handle = handles_.at(id);
  if (handle.stale()) {
    Call refused{.answer = outside::Answer{}};
    refused.answer->outcome.set_error(ESTALE);
    return refused;
  }
  if (changes_data(operation)) handle.set_sequence(handle.sequence() + 1);
  calls::Request request;
  request.set_process(process_.bytes());
  request.set_handle(id.value());
  request.set_sequence(handle.sequence());
  if (operation.code() == PERDURE_OP_AWAIT_LOCK) {
    // Under a number of its own, it holds up nothing, not even the unlock that it waits for.
    last_handle_ = last_handle_.next();
    request.set_handle(last_handle_.value());
    request.set_sequence(0);
  }
  *request.mutable_capability() = handle.capability();
  *request.mutable_operation() = std::move(operation);
  return make_call(SavedCall::SERVER, handle.server(), std::move(request));
}

std::optional<Call> CallTable::prepare_close(HandleId id) {
  const Handle& handle = handles_.at(id);
  std::optional<Call> call;
  if (!handle.stale() && (!handle.root() || handle.sequence() > 0)) {
    calls::Operation close;
    close.set_code(PERDURE_OP_CLOSE);
    call = prepare(id, std::move(close));
    call->forgotten = true;
  }
  handles_.erase(id);
  return call;
}

CallId CallTable::add(Call call) {
  last_call_ = last_call_.next();
  unanswered_bytes_ += bytes_of(call);
  if (call.gathered) held_[call.handle()] = last_call_;
  calls_.emplace_hint(calls_.end(), last_call_, std::move(call));
  return last_call_;
}

std::optional<CallId> CallTable::held_on(HandleId handle) const {
  const auto found = held_.find(handle);
  return found == held_.end() ? std::nullopt : std::optional(found->second);
}

bool CallTable::extend(CallId id, std::string_view bytes) {
  Call* call = find(id);
  if (call == nullptr || !call->gathered) return false;
  call->gathered->append(bytes);
  unanswered_bytes_ += bytes.size();
  return true;
}

Call CallTable::completed(CallId id) const {
  const Call& held = calls_.at(id);
  calls::Request request = *held.request;
  request.mutable_operation()->mutable_strings()->rbegin()->append(*held.gathered);
  Call call = make_call(held.target, held.server, std::move(request));
  call.forgotten = held.forgotten;
  return call;
}

void CallTable::release(CallId id, Call completed) {
  held_.erase(completed.handle());
  calls_.at(id) = std::move(completed);
}

void CallTable::answer(const Entry::Answered& answered) {
  Call& call = calls_.at(CallId{answered.call()});
  const calls::Outcome& outcome = answered.outcome();
  call.answer = {.outcome = outcome, .pinned = FileId::parse(answered.pinned().id())};
  if (outcome.has_opened()) {
    last_handle_ = last_handle_.next();
    Handle& handle = handles_[last_handle_];
    handle.set_server(call.server);
    *handle.mutable_capability() = outcome.opened();
    handle.set_root(call.code() == PERDURE_OP_ATTACH);
    call.answer->opened = last_handle_;
  }
  if (const auto handle = handles_.find(call.handle());
      handle != handles_.end() && outcome.error() == ESTALE) {
    handle->second.set_stale(true);
  }
  if (call.target == SavedCall::INPUT) input_offset_ += outcome.strings(0).size();
  unanswered_bytes_ -= bytes_of(call);
  call.request = nullptr;
}

}  // namespace perdure::process
