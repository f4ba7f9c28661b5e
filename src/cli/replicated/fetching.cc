#include "cli/replicated/fetching.h"

#include "cli/output.h"
#include "cli/replicated/moving.h"
#include "kit/copies/copy.h"
#include "kit/copies/seeding.h"
#include "serving/volume_requests.h"

namespace perdure::cli {
namespace {

using kit::copies::Copy;

/// From its first failure. One that makes headway takes as long as it needs.
constexpr Duration fetch_patience = 40s;

struct Sources {
  std::vector<io::Address> addresses;
  /// The last record that they have.
  std::uint64_t index = 0;
};

Sources best_sources(const site::Site& site, const volumes::VolumeStatus& status) {
  const std::map<NodeId, io::Address> nodes = site.node_addresses();
  Sources best;
  for (const auto& [node, copy] : status.copies()) {
    const auto address = nodes.find(NodeId{node});
    if (copy.phase() != volumes::CopyState::WHOLE || address == nodes.end()) continue;
    if (copy.flushed() > best.index) best = {.index = copy.flushed()};
    if (copy.flushed() == best.index) best.addresses.push_back(address->second);
  }
  return best;
}

/// Waits until a copy has synced the whole log, or every member is known to have none.
Result<Sources> await_sources(const site::Context& context, const site::Part& server,
                              VolumeId volume) {
  const serving::Waiter waiter = serving::wait_up_to(fetch_patience);
  const serving::VolumeRequests shard(context, server, volume, waiter);
  for (;; context.run_for(100ms)) {
    const auto status = TRY(shard.describe());
    if (!status) return Sources{};
    const Sources sources = best_sources(context.site, *status);
    const auto has_none = [](const auto& copy) {
      return copy.second.phase() == volumes::CopyState::SEEDING;
    };
    if (sources.addresses.empty()
            ? std::ranges::all_of(status->copies(), has_none)
            : sources.index >= status->volume().replication().last().index()) {
      return sources;
    }
    TRY(waiter(fmt::format("no copy of {} has all of its log; see `perdure status`", server.name)));
  }
}

Result<> transfer(const site::Context& context, VolumeId volume, const Sources& sources,
                  const Path& folder) {
  std::optional<Result<>> outcome;
  serving::Waiter waiter;
  const Hold fetching = kit::copies::fetch(*context.loop, *context.network,
                                           {.folder = folder,
                                            .volume = volume,
                                            .index_min = sources.index,
                                            .sources = [&] { return sources.addresses; },
                                            .on_trouble =
                                                [&](const std::string& reason) {
                                                  if (!waiter)
                                                    waiter = serving::wait_up_to(fetch_patience);
                                                  if (Result<> goes_on = waiter(reason); !goes_on)
                                                    outcome = std::move(goes_on);
                                                },
                                            .on_done = [&] { outcome.emplace(); }});
  while (!outcome) context.run_for(20ms);
  return *outcome;
}

Result<> fetch_copy(const site::Context& context, VolumeId volume, const Sources& sources,
                    const Path& folder) {
  const auto copy = TRY(Copy::open(folder, volume));
  TRY(copy->condemn("it is being fetched"));
  TRY(transfer(context, volume, sources, folder));
  TRY(copy->on_fetched());
  copy->set_mark(sources.index);
  while (const Copy::Job check = copy->take_job()) check();
  TRY(copy->flush());
  if (copy->state().phase != Copy::Phase::whole) {
    return fail(EBADMSG, "the fetched copy is not whole: {}", copy->state().trouble);
  }
  return {};
}

}  // namespace

Result<bool> fetch_volume(const site::Context& context, const site::Part& server, VolumeId volume,
                          const Path& folder) {
  Progress progress;
  progress.show("fetching a copy of " + server.name);
  const Sources sources = TRY(await_sources(context, server, volume));
  if (sources.addresses.empty() || sources.index == 0) return false;
  const Draft draft(folder / "fetching");
  TRY(fetch_copy(context, volume, sources, draft.path()));
  if (TRY(await_sources(context, server, volume)).index != sources.index) {
    return fail(EBUSY, "{} ran while it was copied; stop it, and repeat this", server.name);
  }
  // The files that make it a member's copy stay behind.
  TRY(move_data(draft.path(), folder,
                [](const std::string& name) { return name.starts_with("copy"); }));
  return true;
}

}  // namespace perdure::cli
