#include "kernel/start_request.h"

#include "kernel/objects/handle.h"
#include "kernel/system.h"
#include "kernel/upgrade/late_writes.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

Result<> read_bytes(const Syscall& call, perdure_bytes bytes, std::string& into) {
  if (bytes.size == 0) return {};
  into.resize(bytes.size);
  return call.read_into(reinterpret_cast<Address>(bytes.data), into);
}

bool belongs_to_runtime(std::uint32_t code) {
  return code == PERDURE_OP_ATTACH || code == PERDURE_OP_CLOSE || code == PERDURE_OP_END_PROCESS;
}

bool looks_for_messages(std::uint32_t code) {
  const std::uint32_t waiting = code | PERDURE_OP_WAIT_BIT;
  return waiting == PERDURE_OP_TAKE_WAIT || waiting == PERDURE_OP_DEQUEUE_WAIT ||
         waiting == PERDURE_OP_AWAIT_MESSAGE || code == PERDURE_OP_QUEUE_STATUS;
}

Result<> read_operation(const Syscall& call, const perdure_request& request,
                        calls::Operation& operation) {
  if (belongs_to_runtime(request.code) || request.number_count > PERDURE_NUMBERS_MAX ||
      request.string_count > PERDURE_STRINGS_MAX || request.tag.size > PERDURE_TAG_MAX) {
    return fail(EINVAL);
  }
  operation.Clear();
  operation.set_code(request.code);
  operation.mutable_numbers()->Add(request.numbers, request.numbers + request.number_count);
  std::size_t room = PERDURE_BYTES_MAX;
  for (const perdure_bytes& bytes : std::span(request.strings, request.string_count)) {
    if (bytes.size > room) return fail(EMSGSIZE);
    room -= bytes.size;
    TRY(read_bytes(call, bytes, *operation.add_strings()));
  }
  TRY(read_bytes(call, request.tag, *operation.mutable_tag()));
  operation.set_lease_token(request.lease_token);
  return {};
}

}  // namespace

bool needs_locks(const perdure_request& request) {
  const bool gives_back =
      request.code == PERDURE_OP_OPEN_QUEUE || request.code == PERDURE_OP_RELEASE ||
      (request.code == PERDURE_OP_ENQUEUE && request.number_count == 1 && request.numbers[0] == 1);
  return (request.code & PERDURE_OP_READ_BIT) == 0 && !gives_back;
}

Result<CallId> start_request(const Syscall& call, const perdure_request& request) {
  const files::FileRef file = TRY(call.process().descriptors.get(request.handle));
  const auto* handle = dynamic_cast<const Handle*>(file.get());
  if (handle == nullptr) return fail(EBADF);
  // It keeps its memory from one call to the next.
  thread_local calls::Operation operation;
  TRY(read_operation(call, request, operation));
  if (needs_locks(request)) call.vfs().guard(operation);
  Requests& requests = call.system().requests();
  if (requests.full(call.system().emulation())) return fail(EAGAIN);
  if (looks_for_messages(request.code)) prepare_to_take(call.system(), call.thread(), handle->id());
  const CallId id = TRY(call.outside().calls.call(handle->id(), operation));
  const bool lets_go = request.code == PERDURE_OP_ACK || request.code == PERDURE_OP_RELEASE ||
                       request.code == PERDURE_OP_SET_ASIDE;
  if (lets_go) requests.held().on_letting_go_by(call.thread().id, request.numbers[0]);
  requests.add(
      id, {.owner = call.process().id,
           .handle = handle->id(),
           .timeout = std::max(Duration{request.timeout_ns}, 0ns),
           .lets_go_of = lets_go ? std::optional(request.numbers[0]) : std::nullopt,
           .is_take = (request.code | PERDURE_OP_WAIT_BIT) == PERDURE_OP_TAKE_WAIT,
           .is_dequeue = (request.code | PERDURE_OP_WAIT_BIT) == PERDURE_OP_DEQUEUE_WAIT,
           .is_waiting_take =
               request.code == PERDURE_OP_TAKE_WAIT && !call.has(quirk::messages_not_given_back),
           .is_waiting_dequeue =
               request.code == PERDURE_OP_DEQUEUE_WAIT && !call.has(quirk::messages_not_given_back),
           .kept_messages = request.code == PERDURE_OP_QUEUE_LENGTH
                                ? count_kept_messages(call.system(), call.thread(), handle->id())
                                : 0,
           .thread = call.thread().id});
  return id;
}

}  // namespace perdure::kernel
