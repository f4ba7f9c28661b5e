#include "cli/clients/dequeue.h"

#include <unistd.h>

#include <future>
#include <thread>

#include "cli/clients/interruption.h"
#include "cli/output.h"
#include "perdure/ops.h"

namespace perdure::cli {
namespace {

/// How long a command that was killed outright holds its message.
constexpr Duration term = 10s;
constexpr Duration renew_every = 2s;
constexpr Duration look_every = 20ms;

Result<> write_out(const std::string& text) {
  TRY(write_all(STDOUT_FILENO, text));
  // A file is about to hold the only copy.
  return sync_output(STDOUT_FILENO);
}

Result<> unless_lost(const Result<calls::Outcome>& outcome, std::int64_t id) {
  if (outcome) return {};
  if (outcome.error().code != ENOLCK && outcome.error().code != ENOENT) {
    return std::unexpected(outcome.error());
  }
  return fail(ETIMEDOUT, "message {} has gone back to its queue, as this command was held up", id);
}

}  // namespace

Result<> dequeue(Connection& server, HandleId queue,
                 const std::function<std::string(const calls::Outcome&)>& format) {
  const calls::Outcome message = TRY(server.call(queue, PERDURE_OP_TAKE_FOR, {term.count()}));
  const std::int64_t id = message.numbers(0);
  defer_interruption();

  // A reader may take any time, and the write cannot be given up.
  std::packaged_task<Result<>()> task([text = format(message)] { return write_out(text); });
  std::future<Result<>> written = task.get_future();
  std::thread(std::move(task)).detach();
  for (Duration waited{}; written.wait_for(look_every) != std::future_status::ready;) {
    if (const Result<> goes_on = check_interruption(); !goes_on) {
      std::ignore = server.call(queue, PERDURE_OP_RELEASE, {id});
      return goes_on;
    }
    waited += look_every;
    if (waited < renew_every) continue;
    waited = {};
    TRY(unless_lost(server.call(queue, PERDURE_OP_KEEP_TAKEN, {term.count()}), id));
  }
  if (const Result<> done = written.get(); !done) {
    return fail(done.error().code == EAGAIN ? EIO : done.error().code, "{}", done.error().message);
  }
  return unless_lost(server.call(queue, PERDURE_OP_ACK, {id}), id);
}

}  // namespace perdure::cli
