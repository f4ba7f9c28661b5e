#include "cli/watching/holdings.h"

#include "calls/make_client.h"
#include "calls/protocol.h"

namespace perdure::cli {
namespace {

constexpr Duration patience = 1s;

Result<calls::Holdings> read_holdings(const calls::Outcome& outcome) {
  if (outcome.error() != 0) return fail(outcome.error(), "{}", outcome.message());
  calls::Holdings holdings;
  if (outcome.strings().empty() || !holdings.ParseFromString(outcome.strings(0))) {
    return fail(EPROTO, "its answer cannot be read");
  }
  return holdings;
}

}  // namespace

std::map<std::string, Result<calls::Holdings>> ask_holdings(
    const site::Context& context, const std::map<std::string, calls::HoldingsQuery>& queries) {
  std::map<std::string, Result<calls::Holdings>> answers;
  if (queries.empty() || context.keys.held().is_viewer) {
    for (const auto& [server, query] : queries) {
      answers[server] = fail(EPERM, "a viewer key cannot ask servers");
    }
    return answers;
  }
  const auto client = calls::make_client(*context.loop, *context.network,
                                         context.site.addresses_of(site::Kind::names));
  const calls::Caller caller{ProcessId::random(), "(command line)", calls::no_shard, {}};
  std::map<CallId, std::string> waiting;
  const auto on_outcome = [&](CallId id, const calls::Outcome& outcome) {
    answers[waiting.extract(id).mapped()] = read_holdings(outcome);
    if (waiting.empty()) context.loop->stop();
  };
  const auto session = client->open_session(
      caller, {.on_outcome = on_outcome, .on_mismatch = [](CallId) {}, .on_fenced = [] {}});
  CallId id;
  for (const auto& [server, query] : queries) {
    auto request = std::make_shared<calls::Request>();
    request->set_process(caller.process.bytes());
    *request->mutable_operation() =
        calls::make_operation(PERDURE_OP_HOLDINGS, {}, {query.SerializeAsString()});
    waiting[id = id.next()] = server;
    session->send(id, server, std::move(request));
  }
  context.run_for(patience);
  for (const auto& [call, server] : waiting)
    answers[server] = fail(ETIMEDOUT, "it does not answer");
  return answers;
}

}  // namespace perdure::cli
