#include "cli/processes/lost_takers.h"

#include "cli/watching/holdings.h"

namespace perdure::cli {

Result<> end_lost_takers(Fleet& fleet, const std::string& pattern) {
  std::map<std::string, calls::HoldingsQuery> queries;
  for (const site::Part& part : fleet.site().parts_of(site::Kind::queue)) {
    queries[part.name].set_takers(pattern);
  }
  Result<> outcome;
  std::map<std::string, remote::Request> by_process;
  for (const auto& [server, holdings] : ask_holdings(fleet.context(), queries)) {
    if (!holdings || holdings->is_partial()) {
      outcome = fail(EIO, "cannot learn who holds the messages of {}: {}", server,
                     holdings ? "there are too many takers" : holdings.error().message);
    }
    if (!holdings) continue;
    for (const calls::Holdings::Taker& taker : holdings->takers()) {
      remote::Request& request = by_process[taker.process()];
      request.set_name(taker.name());
      request.mutable_taker()->set_process(taker.process());
      request.mutable_taker()->add_servers(server);
    }
  }
  std::vector<remote::Request> requests;
  requests.reserve(by_process.size());
  for (auto& [process, request] : by_process) requests.push_back(std::move(request));
  for (const Result<remote::Reply>& reply : fleet.ask_all(std::move(requests))) {
    if (!reply) {
      outcome = std::unexpected(reply.error());
    } else if (reply->has_process()) {
      fmt::print(stderr,
                 "perdure: {} was lost with its shard's disks, so the messages that it had taken "
                 "are set aside; see `perdure queue list`\n",
                 reply->process().name());
    }
  }
  return outcome;
}

}  // namespace perdure::cli
