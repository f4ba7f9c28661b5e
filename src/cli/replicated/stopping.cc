#include "cli/replicated/stopping.h"

#include <algorithm>

#include "serving/volume_requests.h"
#include "site/config/ports.h"
#include "site/identity/part_folder.h"
#include "site/identity/server_marks.h"
#include "site/status/replicated_servers.h"

namespace perdure::cli {
namespace {

using site::Mark;

constexpr Duration shard_patience = 40s;

class Stopper {
 public:
  explicit Stopper(const site::Context& context)
      : context_(context),
        has_node_here_(std::ranges::any_of(
            context.site.parts_of(site::Kind::node),
            [](const site::Part& node) { return site::holder_of(node).has_value(); })) {}

  /// Whether it had to.
  Result<bool> stop(const site::Part& server) {
    // A node that has only just started does not list its volumes yet.
    if (const auto marked = TRY(read_mark(server, Mark::replicated)); marked && has_node_here_) {
      if (const auto was_running = TRY(stop(server, *marked))) return *was_running;
    }
    if (!listed_) listed_ = site::survey_servers(context_);
    const auto found = listed_->find(server.name);
    if (found == listed_->end() || (found->second.is_converting && TRY(has_own_data(server))))
      return false;
    return TRY(stop(server, found->second.volume)).value_or(false);
  }

  Result<> hold_back(const site::Part& server) {
    const std::optional<VolumeId> marked = TRY(read_mark(server, Mark::replicated));
    if (marked && TRY(stop(server, *marked))) return {};
    const auto found =
        TRY(serving::find_volume(context_, server, serving::wait_up_to(shard_patience)));
    if (!found || (!found->replication().source().empty() && TRY(has_own_data(server)))) return {};
    TRY(stop(server, VolumeId::parse(found->id()).value()));
    return {};
  }

 private:
  /// Nothing if that volume is not replicated.
  Result<std::optional<bool>> stop(const site::Part& server, VolumeId volume) {
    const serving::VolumeRequests shard(context_, server, volume,
                                        serving::wait_up_to(shard_patience));
    const auto status = TRY(shard.describe());
    if (!status) return std::nullopt;
    TRY(site::check_user(context_.site, server));
    TRY(set_mark(server, Mark::stopped, volume));
    TRY(shard.set_stopped(true));
    return !status->volume().replication().settings().is_stopped();
  }

  const site::Context& context_;
  bool has_node_here_;
  std::optional<site::ReplicatedServers> listed_;
};

}  // namespace

Result<std::size_t> stop_replicated(const site::Context& context,
                                    const std::vector<site::Part>& parts) {
  Stopper stopper(context);
  site::LocalHosts local;
  std::size_t stopped = 0;
  for (const site::Part& part : parts) {
    // Its folder may hold a back-up that awaits a rebind.
    if (!is_server(part.kind) || part.kind == site::Kind::proxy ||
        !local.contains(part.machine->host))
      continue;
    const Result<bool> had_to = stopper.stop(part);
    if (!had_to) {
      return fail(had_to.error().code, "cannot stop {}: {}", part.name, had_to.error().message);
    }
    if (*had_to) ++stopped;
  }
  return stopped;
}

Result<> hold_back(const site::Context& context, const std::vector<site::Part>& servers) {
  Stopper stopper(context);
  for (const site::Part& server : servers) {
    const Result<> held = stopper.hold_back(server);
    if (!held)
      return fail(held.error().code, "cannot hold {} back: {}", server.name, held.error().message);
  }
  return {};
}

}  // namespace perdure::cli
