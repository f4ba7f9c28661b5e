#include "cli/processes/lost_takers.h"

#include <set>

#include "health/holdings.h"

namespace perdure::cli {
namespace {

struct Holder {
  remote::Request request;
  bool has_messages = false;
  bool has_locks = false;
};

void report_lost(const Holder& holder) {
  const std::string& name = holder.request.name();
  if (holder.has_locks) {
    fmt::print(stderr,
               "perdure: {} was lost with its shard's disks, so its file locks are freed. What it "
               "did under them may be half done\n",
               name);
  }
  if (holder.has_messages) {
    fmt::print(stderr,
               "perdure: {} was lost with its shard's disks, so the messages that it had taken "
               "are set aside; see `perdure queue list`\n",
               name);
  }
}

Result<> end_lost(Fleet& fleet, const std::string& pattern, bool only_lock_holders) {
  std::map<std::string, calls::HoldingsQuery> queries;
  std::set<std::string> queues;
  for (const site::Part& part : fleet.site().parts) {
    if (part.kind == site::Kind::queue) queues.insert(part.name);
    if (part.kind == site::Kind::queue || part.kind == site::Kind::storage)
      queries[part.name].set_takers(pattern);
  }
  Result<> outcome;
  std::map<std::string, Holder> holders;
  for (const auto& [server, holdings] : health::ask_holdings(fleet.context(), queries)) {
    const bool is_queue = queues.contains(server);
    if (!holdings || holdings->is_partial()) {
      outcome =
          fail(EIO, "cannot learn who holds the {} of {}: {}", is_queue ? "messages" : "file locks",
               server, holdings ? "there are too many takers" : holdings.error().message);
    }
    if (!holdings) continue;
    for (const calls::Holdings::Taker& taker : holdings->takers()) {
      Holder& holder = holders[taker.process()];
      (is_queue ? holder.has_messages : holder.has_locks) = true;
      holder.request.set_name(taker.name());
      holder.request.mutable_taker()->set_process(taker.process());
      holder.request.mutable_taker()->add_servers(server);
    }
  }
  if (only_lock_holders) std::erase_if(holders, [](auto& one) { return !one.second.has_locks; });
  std::vector<remote::Request> requests;
  requests.reserve(holders.size());
  for (const auto& [process, holder] : holders) requests.push_back(holder.request);
  for (const Result<remote::Reply>& reply : fleet.ask_all(std::move(requests))) {
    if (!reply) {
      outcome = std::unexpected(reply.error());
    } else if (reply->has_process()) {
      report_lost(holders[reply->process().id()]);
    }
  }
  return outcome;
}

}  // namespace

Result<> end_lost_takers(Fleet& fleet, const std::string& pattern) {
  return end_lost(fleet, pattern, false);
}

Result<> end_lost_lock_holders(Fleet& fleet) { return end_lost(fleet, "*", true); }

}  // namespace perdure::cli
