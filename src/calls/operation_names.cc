#include "calls/operation_names.h"

#include <fmt/format.h>

#include <string_view>
#include <utility>

#include "calls/conversation.h"
#include "perdure/ops.h"

namespace perdure::calls {
namespace {

constexpr std::pair<std::uint32_t, std::string_view> names[] = {
    {PERDURE_OP_ATTACH, "attach"},
    {PERDURE_OP_CLOSE, "close"},
    {PERDURE_OP_END_PROCESS, "end-process"},
    {PERDURE_OP_PROBE, "probe"},
    {PERDURE_OP_LEASE_ACQUIRE, "lease-acquire"},
    {PERDURE_OP_LEASE_RENEW, "lease-renew"},
    {PERDURE_OP_LEASE_RELEASE, "lease-release"},
    {PERDURE_OP_STAND_BY, "stand-by"},
    {PERDURE_OP_HOLDINGS, "holdings"},
    {PERDURE_OP_OPEN, "open"},
    {PERDURE_OP_STAT, "stat"},
    {PERDURE_OP_READ, "read"},
    {PERDURE_OP_WRITE, "write"},
    {PERDURE_OP_APPEND, "append"},
    {PERDURE_OP_TRUNCATE, "truncate"},
    {PERDURE_OP_LIST, "list"},
    {PERDURE_OP_MAKE_FOLDER, "make-folder"},
    {PERDURE_OP_REMOVE, "remove"},
    {PERDURE_OP_RENAME, "rename"},
    {PERDURE_OP_SYMLINK, "symlink"},
    {PERDURE_OP_READ_LINK, "read-link"},
    {PERDURE_OP_LINK, "link"},
    {PERDURE_OP_SET_MODE, "set-mode"},
    {PERDURE_OP_SET_TIMES, "set-times"},
    {PERDURE_OP_SPACE, "space"},
    {PERDURE_OP_LOCATE, "locate"},
    {PERDURE_OP_ALLOCATE, "allocate"},
    {PERDURE_OP_PUNCH_HOLE, "punch-hole"},
    {PERDURE_OP_SYNC, "sync"},
    {PERDURE_OP_SNAPSHOT, "snapshot"},
    {PERDURE_OP_GUARD, "guard"},
    {PERDURE_OP_AWAIT_CHANGE, "await-change"},
    {PERDURE_OP_LOCK, "lock"},
    {PERDURE_OP_TEST_LOCK, "test-lock"},
    {PERDURE_OP_AWAIT_LOCK, "await-lock"},
    {PERDURE_OP_AWAIT_WAITERS, "await-waiters"},
    {PERDURE_OP_CONFIRM_LOCKS, "confirm-locks"},
    {PERDURE_OP_CHECK_GAP, "check-gap"},
    {PERDURE_OP_OPEN_QUEUE, "open-queue"},
    {PERDURE_OP_ENQUEUE, "enqueue"},
    {PERDURE_OP_DEQUEUE, "dequeue"},
    {PERDURE_OP_TAKE, "take"},
    {PERDURE_OP_ACK, "ack"},
    {PERDURE_OP_QUEUE_LENGTH, "queue-length"},
    {PERDURE_OP_TAKE_FOR, "take-for"},
    {PERDURE_OP_KEEP_TAKEN, "keep-taken"},
    {PERDURE_OP_RELEASE, "release"},
    {PERDURE_OP_SET_ASIDE, "set-aside"},
    {PERDURE_OP_QUEUE_STATUS, "queue-status"},
    {PERDURE_OP_NEXT_MESSAGE, "next-message"},
    {PERDURE_OP_PEEK, "peek"},
    {PERDURE_OP_REQUEUE, "requeue"},
    {PERDURE_OP_DISCARD, "discard"},
    {PERDURE_OP_LIMIT_DELIVERIES, "limit-deliveries"},
    {PERDURE_OP_UNDO_DEQUEUE, "undo-dequeue"},
    {PERDURE_OP_AWAIT_MESSAGE, "await-message"},
    {PERDURE_OP_ENQUEUE_ONCE, "enqueue-once"},
    {PERDURE_OP_ENQUEUE_BATCH_ONCE, "enqueue-batch-once"},
    {PERDURE_OP_JOB, "job"},
    {PERDURE_OP_KEEP_KEYS, "keep-keys"},
    {PERDURE_OP_OPEN_ACCOUNT, "open-account"},
    {PERDURE_OP_TRANSFER, "transfer"},
    {PERDURE_OP_BALANCE, "balance"},
    {PERDURE_OP_ENTRIES, "entries"},
    {PERDURE_OP_TRANSFER_ONCE, "transfer-once"},
    {PERDURE_OP_OPENINGS, "openings"},
    {conversation_open, "connect"},
    {conversation_turn, "query"},
};

}  // namespace

std::string operation_name(std::uint32_t code) {
  for (const auto& [known, name] : names) {
    if ((known | PERDURE_OP_WAIT_BIT) == (code | PERDURE_OP_WAIT_BIT)) return std::string(name);
  }
  return fmt::format("operation {:#x}", code & ~(PERDURE_OP_READ_BIT | PERDURE_OP_WAIT_BIT));
}

}  // namespace perdure::calls
