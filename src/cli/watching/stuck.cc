#include "cli/watching/stuck.h"

#include "health/holdings.h"

namespace perdure::cli {

void name_lock_holders(Fleet& fleet, std::span<remote::ProcessInfo> processes) {
  const health::HoldingsQueries queries = health::queries_for_locks(processes);
  if (queries.empty()) return;
  const health::HoldingsAnswers answers = health::ask_holdings(fleet.context(), queries);
  health::name_lock_holders(answers, fleet.survey("*").processes, processes);
}

Ownerless find_ownerless(Fleet& fleet, const std::vector<ShardId>& shards,
                         const std::string& pattern) {
  if (shards.empty()) return {};
  const auto request = [&](NodeId) { return health::ownerless_request(shards, pattern); };
  return health::find_ownerless(shards, fleet.ask_every_node(request));
}

}  // namespace perdure::cli
