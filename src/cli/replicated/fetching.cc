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
  /// The last record that they have or, if there are none, that the log has.
  std::uint64_t index = 0;
  /// None is known to have a copy, so each is asked only once.
  bool are_guesses = false;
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
    Sources sources = best_sources(context.site, *status);
    if (sources.addresses.empty()) sources.index = status->volume().replication().last().index();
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
  std::size_t tries = 0;
  const auto on_trouble = [&](const std::string& reason) {
    if (!waiter) waiter = serving::wait_up_to(fetch_patience);
    if (sources.are_guesses) {
      if (++tries == sources.addresses.size()) outcome = fail(ENODATA, "{}", reason);
    } else if (Result<> goes_on = waiter(reason); !goes_on) {
      outcome = std::move(goes_on);
    }
  };
  const Hold fetching = kit::copies::fetch(*context.loop, *context.network,
                                           {.folder = folder,
                                            .volume = volume,
                                            .index_min = sources.index,
                                            .sources = [&] { return sources.addresses; },
                                            .on_trouble = on_trouble,
                                            .on_done = [&] { outcome.emplace(); }});
  while (!outcome) context.run_for(20ms);
  return *outcome;
}

/// Gives the last record that the copy has.
Result<std::uint64_t> fetch_copy(const site::Context& context, VolumeId volume,
                                 const Sources& sources, const Path& folder) {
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
  return copy->state().flushed.index;
}

/// After an accepted loss, the only copy may be on a node that is no member any more. Gives the
/// last record that it has, or 0 if there is none.
Result<std::uint64_t> fetch_from_any_node(const site::Context& context, VolumeId volume,
                                          std::uint64_t last, const Path& folder, Loss loss) {
  const auto fetch = [&](std::uint64_t index_min) -> Result<std::uint64_t> {
    const Sources nodes{context.site.addresses_of(site::Kind::node), index_min, true};
    Result<std::uint64_t> fetched = fetch_copy(context, volume, nodes, folder);
    if (!fetched && fetched.error().code == ENODATA) return 0;
    return fetched;
  };
  std::uint64_t best = TRY(fetch(last));
  if (best > 0 || loss == Loss::refused) return best;
  for (;;) {
    const std::uint64_t better = TRY(fetch(best + 1));
    if (better == 0) break;
    best = better;
  }
  // The last try has condemned it.
  return best == 0 ? 0 : fetch(best);
}

}  // namespace

Result<bool> fetch_volume(const site::Context& context, const site::Part& server, VolumeId volume,
                          const Path& folder, Loss loss) {
  Progress progress;
  progress.show("fetching a copy of " + server.name);
  const Sources sources = TRY(await_sources(context, server, volume));
  if (sources.index == 0) return false;
  const Draft draft(folder / "fetching");
  const std::uint64_t fetched =
      TRY(sources.addresses.empty()
              ? fetch_from_any_node(context, volume, sources.index, draft.path(), loss)
              : fetch_copy(context, volume, sources, draft.path()));
  if (fetched == 0) return false;
  if (TRY(await_sources(context, server, volume)).index != sources.index) {
    return fail(EBUSY, "{} ran while it was copied; stop it, and repeat this", server.name);
  }
  // The files that make it a member's copy stay behind.
  TRY(move_data(draft.path(), folder,
                [](const std::string& name) { return name.starts_with("copy"); }));
  if (fetched < sources.index) {
    progress.show("");
    fmt::print("The best copy of {} that is left lacks the last {} of its {} records.\n",
               server.name, sources.index - fetched, sources.index);
  }
  return true;
}

}  // namespace perdure::cli
