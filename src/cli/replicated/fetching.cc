#include "cli/replicated/fetching.h"

#include <list>

#include "backup/connection.h"
#include "cli/output.h"
#include "cli/replicated/moving.h"
#include "kit/copies/copy.h"
#include "kit/copies/seeding.h"
#include "kit/copies/seeding.pb.h"
#include "serving/volume_requests.h"

namespace perdure::cli {
namespace {

using kit::copies::Copy;

/// From its first failure. One that makes headway takes as long as it needs.
constexpr Duration fetch_patience = 40s;
constexpr Duration node_patience = 10s;

struct Sources {
  std::vector<io::Address> addresses;
  /// The last record that they have or, if there are none, that the log has.
  std::uint64_t index = 0;
  /// A node that was asked, and did not answer.
  std::optional<Error> silence;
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
  const auto on_trouble = [&](const std::string& reason) {
    if (!waiter) waiter = serving::wait_up_to(fetch_patience);
    if (Result<> goes_on = waiter(reason); !goes_on) outcome = std::move(goes_on);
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

/// Asks every node whether it has a whole copy with that record.
Sources poll_nodes(const site::Context& context, VolumeId volume, std::uint64_t index) {
  kit::copies::SeedRequest request;
  request.set_volume(volume.bytes());
  request.set_index_min(index);
  const std::vector<site::Part> nodes = context.site.parts_of(site::Kind::node);
  std::list<backup::Connection> links;
  for (const site::Part& node : nodes) {
    links.emplace_back(context, node, kit::copies::service_name).send(request);
  }
  const Instant deadline = context.loop->now() + node_patience;
  Sources sources{.index = index};
  for (auto link = links.begin(); const site::Part& node : nodes) {
    const auto reply = (link++)->receive<kit::copies::SeedReply>(deadline);
    if (!reply) sources.silence = reply.error();
    if (reply && !reply->has_refusal()) sources.addresses.push_back(node.address);
  }
  return sources;
}

/// After an accepted loss, the best copy may be ahead of the log, of a volume that the log lacks,
/// or on a node that is no member any more. Gives its last record, or 0 if there is none.
Result<std::uint64_t> fetch_best_copy(const site::Context& context, VolumeId volume,
                                      const Sources& members, const Path& folder, Loss loss) {
  Sources sources = members.addresses.empty()
                        ? poll_nodes(context, volume, loss == Loss::refused ? members.index : 1)
                        : members;
  std::uint64_t best = 0;
  while (!sources.addresses.empty()) {
    best = TRY(fetch_copy(context, volume, sources, folder));
    if (loss == Loss::refused) break;
    sources = poll_nodes(context, volume, best + 1);
  }
  if (best > 0 || !sources.silence) return best;
  return fail(
      ETIMEDOUT,
      "no node that answers has a whole copy, but another may: {}. Start it or, if its disk "
      "is lost, start it empty or take it out of site.toml",
      sources.silence->message);
}

}  // namespace

Result<bool> fetch_volume(const site::Context& context, const site::Part& server, VolumeId volume,
                          const Path& folder, Loss loss) {
  Progress progress;
  progress.show("fetching a copy of " + server.name);
  const Sources sources = TRY(await_sources(context, server, volume));
  const Draft draft(folder / "fetching");
  const std::uint64_t fetched = TRY(fetch_best_copy(context, volume, sources, draft.path(), loss));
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
