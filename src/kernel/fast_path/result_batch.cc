#include "kernel/fast_path/result_batch.h"

#include <algorithm>
#include <cstring>

#include "calls/protocol.h"
#include "kernel/objects/handle.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

perdure_result blank_result(CallId id) {
  perdure_result result;
  // Its padding reaches the program too.
  std::memset(&result, 0, sizeof result);
  result.call = static_cast<std::int64_t>(id.value());
  result.opened = -1;
  return result;
}

std::size_t bytes_of(const calls::Outcome& outcome) {
  std::size_t size = outcome.message().size();
  for (const std::string& text : outcome.strings()) size += text.size();
  return size;
}

}  // namespace

const outside::Answer* answer_to_give(const Syscall& call, CallId id) {
  static const outside::Answer let_go{
      .outcome = calls::refusal(EBADF, "the queue has been closed, and has let go of the job")};
  const outside::Answer* answer = call.outside().calls.answer(id);
  if (answer == nullptr || answer->outcome.error() != 0 || call.has(quirk::messages_not_given_back))
    return answer;
  return call.system().requests().find(id, call.process().id)->is_let_go ? &let_go : answer;
}

bool ResultBatch::add(CallId id) {
  const outside::Answer* answer = answer_to_give(call_, id);
  if (answer != nullptr && bytes_of(answer->outcome) > buffer_size_ - bytes_.size()) return false;

  perdure_result& result = results_.emplace_back(blank_result(id));
  const Request& request = *call_.system().requests().find(id, call_.process().id);
  if (answer == nullptr && request.is_giving_up) {
    result.error = ECANCELED;
    result.message = place("");
    return true;
  }
  if (answer == nullptr) {
    result.error = ETIMEDOUT;
    result.flags = PERDURE_TIMED_OUT;
    return true;
  }
  describe(result, *answer);
  if (request.kept_messages > 0 && result.error == 0) {
    const std::int64_t kept = std::min(request.kept_messages, result.numbers[1]);
    result.numbers[0] += kept;
    result.numbers[1] -= kept;
  }
  if (const auto end = request.journal_end) {
    result.number_count = 1;
    result.numbers[0] = static_cast<std::int64_t>(*end);
  }
  return true;
}

void ResultBatch::describe(perdure_result& result, const outside::Answer& answer) {
  const calls::Outcome& outcome = answer.outcome;
  result.error = outcome.error();
  if (outcome.effect_unknown()) result.flags = PERDURE_EFFECT_UNKNOWN;
  result.number_count = std::min<int>(outcome.numbers_size(), PERDURE_NUMBERS_MAX);
  std::copy_n(outcome.numbers().begin(), result.number_count, result.numbers);
  result.string_count = std::min<int>(outcome.strings_size(), PERDURE_STRINGS_MAX);
  for (std::uint32_t index = 0; index < result.string_count; ++index) {
    result.strings[index] = place(outcome.strings(index));
  }
  result.message = place(outcome.message());

  if (!answer.opened) return;
  if (const Result<int> free = call_.process().descriptors.next_free(lowest_descriptor_)) {
    result.opened = *free;
    lowest_descriptor_ = *free + 1;
  } else {
    result.error = EMFILE;
  }
}

perdure_bytes ResultBatch::place(const std::string& bytes) {
  const Address address = buffer_ + bytes_.size();
  bytes_ += bytes;
  return {reinterpret_cast<const void*>(address), bytes.size()};
}

Result<> ResultBatch::show(Address results) const {
  TRY(call_.write_bytes(buffer_, bytes_));
  return call_.write_array(results, results_);
}

Result<> ResultBatch::deliver(Address results) {
  TRY(show(results));
  Requests& requests = call_.system().requests();
  for (const perdure_result& result : results_) {
    const CallId id(result.call);
    const outside::Answer* answer = call_.outside().calls.answer(id);
    if (answer != nullptr && answer->opened) {
      // With no descriptor to hold it, the handle closes here.
      const auto handle = std::make_shared<Handle>(*answer->opened, call_.vfs(), requests);
      if (result.opened >= 0)
        INVARIANT(call_.process().descriptors.put(result.opened, handle, true).has_value());
    }
    const Request& request = *requests.find(id, call_.process().id);
    if (result.error == 0) requests.on_read(id, call_.thread().id);
    if (result.error == 0 && request.is_dequeue && !request.is_borrowed)
      call_.thread().has_dequeued = true;
    if (result.error == 0 && request.is_take) call_.thread().has_taken = true;
    if (request.lets_go_of) requests.on_let_go(id, *request.lets_go_of, result.error);
    requests.on_reported(id);
  }
  return {};
}

std::unexpected<Error> ResultBatch::refuse(CallId id, Address result_at) const {
  perdure_result result = blank_result(id);
  result.message.size = bytes_of(answer_to_give(call_, id)->outcome);
  const Result<> written = call_.write(result_at, result);
  return written ? fail(ERANGE) : std::unexpected(written.error());
}

}  // namespace perdure::kernel
