#include "cli/processes/repeated_input.h"

namespace perdure::cli {
namespace {

using remote::InputSoFar;
using remote::Request;

/// Time for a pipeline to begin, where nothing shows that the pipe is meant for the program.
constexpr Duration first_bytes_patience = 1s;
constexpr Duration look_every = 200ms;

Result<remote::Reply> ask(Fleet& fleet, const remote::ProcessInfo& process,
                          Request::Command command) {
  Request request = request_for(process.name());
  request.set_origin(process.origin());
  request.set_command(command);
  return fleet.ask(std::move(request));
}

/// Two that fed it at once would each take the other's bytes for their own.
Result<> await_last_feeder(Fleet& fleet, const remote::ProcessInfo& process, std::int64_t seen_ns) {
  for (;; fleet.context().run_for(look_every)) {
    const std::int64_t now_ns =
        TRY(ask(fleet, process, Request::DESCRIBE)).input().feeder_seen_ns();
    if (now_ns == 0) return {};
    if (now_ns == seen_ns) continue;
    return fail(EEXIST,
                "{} is already running, and another command feeds its standard input; if this "
                "one's is not meant for it, add `< /dev/null`",
                process.name());
  }
}

}  // namespace

Result<bool> check_repeated_input(Fleet& fleet, const remote::ProcessInfo& process, bool is_stored,
                                  InputFeed& feed) {
  const remote::Reply first = TRY(ask(fleet, process, Request::DESCRIBE));
  const InputSoFar& known = first.input();
  if (!first.has_input() || known.kind() == InputSoFar::typed) return true;
  const bool is_fed = known.kind() == InputSoFar::fed;
  // Its node has compared the two.
  if (is_stored && !is_fed) return false;
  if (known.bytes() == 0 && !feed.has_bytes(first_bytes_patience)) return is_fed;
  for (;;) {
    const remote::Reply reply = is_fed ? TRY(ask(fleet, process, Request::CHECKPOINT)) : first;
    const InputSoFar& had = reply.input();
    TRY(feed.check(process.name(), had));
    if (had.has_ended() || reply.process().state() >= remote::ProcessInfo::exited) return false;
    if (had.feeder_seen_ns() == 0) return true;
    TRY(await_last_feeder(fleet, process, had.feeder_seen_ns()));
  }
}

}  // namespace perdure::cli
