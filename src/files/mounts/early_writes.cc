#include "files/mounts/early_writes.h"

#include "files/memo.h"
#include "files/private/inodes.h"
#include "files/tree/named_file.h"
#include "outside/quirks.h"
#include "perdure/ops.h"

namespace perdure::files {
namespace {

/// So many writes in a row make a burst.
constexpr std::uint32_t burst_writes = 8;
/// A writer that is idle for longer gains little, and is better told of any failure.
constexpr Duration pause_max = 5ms;
/// While a call is in flight, the next waits until it has this much.
constexpr std::size_t call_bytes = 512 << 10;

/// A clock that stands still while the image computes. On many cores it runs backwards.
Duration idle_time(const Services& services) {
  const Duration wall = services.now_outside();
  return wall - services.outside.time.read_cpu_time();
}

}  // namespace

Result<bool> EarlyWrites::take(HandleId handle, std::uint64_t offset, std::string_view bytes) {
  if (handle.value() != state_.handle() || offset != state_.end()) {
    TRY(finish());
    state_.set_handle(handle.value());
    return false;
  }
  if (are_answered() && state_.promised_end() > 0) {
    const Duration pause = idle_time(services_) - Duration(state_.idle_since_ns());
    if (pause > pause_max || pause < -1s) state_.clear_promised_end();
  }
  if (state_.unsent().size() + bytes.size() > piece_bytes_max) send();
  if (error() != 0 || state_.unsent().size() + bytes.size() > piece_bytes_max ||
      offset + bytes.size() > state_.promised_end()) {
    send();
    return are_stored() ? Result<bool>(false) : blocked();
  }
  state_.mutable_unsent()->append(bytes);
  state_.set_end(offset + bytes.size());
  if (state_.calls().empty() || state_.unsent().size() >= call_bytes) send();
  return true;
}

void EarlyWrites::note_own_call(calls::Operation& write) {
  state_.set_end(write.numbers(0) + write.strings(0).size());
  state_.clear_promised_end();
  state_.set_count(std::min(state_.count() + 1, burst_writes));
  if (state_.count() < burst_writes) return;
  // Nothing could hold back a store through a mapping.
  if (!services_.has(quirk::leftovers_ahead_of_bursts) && private_files_.shares_named_file()) {
    return state_.clear_count();
  }
  write.add_numbers(PERDURE_WRITE_WANTS_PROMISE);
}

void EarlyWrites::note_answer(HandleId handle, std::uint64_t end, const calls::Outcome& outcome) {
  if (handle.value() == state_.handle() && end == state_.end()) note_promise(end, outcome);
}

void EarlyWrites::note_promise(std::uint64_t end, const calls::Outcome& outcome) {
  state_.clear_promised_end();
  if (state_.count() < burst_writes || outcome.error() != 0 || outcome.numbers_size() < 2) return;
  state_.set_promised_end(end + outcome.numbers(1));
  if (are_answered()) state_.set_idle_since_ns(idle_time(services_).count());
}

void EarlyWrites::send() {
  if (!has_unsent()) return;
  const auto offset = static_cast<std::int64_t>(state_.end() - state_.unsent().size());
  const Result<CallId> call = services_.outside.calls.call(
      HandleId{state_.handle()},
      make_operation(PERDURE_OP_WRITE, {offset, PERDURE_WRITE_IS_PROMISED}, {state_.unsent()}));
  if (!call && call.error().code == EAGAIN) return;
  state_.clear_unsent();
  if (!call) return state_.set_error(call.error().code);
  SavedEarlyWrites::Call& sent = *state_.add_calls();
  sent.set_id(call->value());
  sent.set_end(state_.end());
}

Result<> EarlyWrites::finish() {
  state_.clear_count();
  state_.clear_promised_end();
  return interrupt();
}

Result<> EarlyWrites::interrupt() {
  if (are_stored()) return {};
  state_.set_count(std::min(state_.count(), burst_writes - 1));
  state_.clear_promised_end();
  send();
  return are_stored() ? Result<>() : blocked();
}

void EarlyWrites::tidy() {
  outside::Calls& calls = services_.outside.calls;
  while (!state_.calls().empty()) {
    const SavedEarlyWrites::Call first = state_.calls(0);
    const outside::Answer* answer = calls.answer(CallId{first.id()});
    if (answer == nullptr) return;
    state_.mutable_calls()->DeleteSubrange(0, 1);
    if (error() == 0) state_.set_error(error_in(answer->outcome));
    if (error() != 0) state_.clear_unsent();
    note_promise(first.end(), answer->outcome);
    calls.forget(CallId{first.id()});
  }
  send();
}

}  // namespace perdure::files
