#include "cli/replicated/fetching.h"

#include <ranges>

#include "cli/output.h"
#include "cli/replicated/moving.h"
#include "cli/replicated/salvage.h"
#include "kit/copies/losses.h"
#include "serving/volume_requests.h"
#include "volumes/retirement.h"

namespace perdure::cli {
namespace {

constexpr Duration flush_patience = 40s;

/// Waits until a copy has synced the whole log, or no member's is whole. Gives the log's last
/// record.
Result<std::uint64_t> await_copies(const site::Context& context, const site::Part& server,
                                   VolumeId volume) {
  const serving::Waiter waiter = serving::wait_up_to(flush_patience);
  const serving::VolumeRequests shard(context, server, volume, waiter);
  for (;; context.run_for(100ms)) {
    const auto status = TRY(shard.describe());
    if (!status) return TRY(shard.describe_retired()).replication().last().index();
    const std::uint64_t last = status->volume().replication().last().index();
    const auto has_all = [&](const auto& copy) {
      return copy.second.phase() == volumes::CopyState::WHOLE && copy.second.flushed() >= last;
    };
    const auto is_not_whole = [](const auto& copy) {
      return copy.second.phase() == volumes::CopyState::SEEDING;
    };
    if (std::ranges::any_of(status->copies(), has_all) ||
        std::ranges::all_of(status->copies(), is_not_whole)) {
      return last;
    }
    TRY(waiter(fmt::format("no copy of {} has all of its log; see `perdure status`", server.name)));
  }
}

}  // namespace

Result<bool> fetch_volume(const site::Context& context, const site::Part& server, VolumeId volume,
                          const Path& folder, Loss loss) {
  using kit::copies::Losses;
  Progress progress;
  progress.show("fetching a copy of " + server.name);
  const std::uint64_t last = TRY(await_copies(context, server, volume));
  const Draft draft(folder / "fetching");
  const std::uint64_t fetched = TRY(
      salvage(context, volume, draft.path(), loss == Loss::refused && last > 0 ? last : 1, last));
  if (fetched == 0) return false;
  if (TRY(await_copies(context, server, volume)) != last) {
    return fail(EBUSY, "{} ran while it was copied; stop it, and repeat this", server.name);
  }
  const std::string lost = TRY(Losses::read(kit::copies::Folder(draft.path()))).summary();
  // The files that make it a member's copy stay behind.
  TRY(move_data(draft.path(), folder, [](const std::string& name) {
    return name.starts_with("copy") && name != Losses::file_name;
  }));
  progress.show("");
  if (fetched < last) {
    fmt::print("The best copy of {} that is left lacks the last {} of its {} records.\n",
               server.name, last - fetched, last);
  }
  if (!lost.empty()) {
    fmt::print("{}: {}.\n", server.name, lost);
  }
  return true;
}

Result<volumes::Volume> find_predecessor(const site::Context& context, const site::Part& server,
                                         const names::Entry& bound) {
  const auto shard_of = [&](VolumeId volume) {
    return serving::VolumeRequests(context, server, volume, serving::wait_up_to(flush_patience));
  };
  const auto is_unseeded = [](const volumes::Volume& volume) {
    return !volume.replication().source().empty() && volume.position().incarnation() == 0;
  };
  const std::optional<VolumeId> current = VolumeId::parse(bound.volume());
  const std::vector<VolumeId> formers = volumes::former_volumes_of(bound);
  if (!current || formers.empty() || bound.position().incarnation() > 0) return {};
  const auto status = TRY(shard_of(*current).describe());
  if (status && !is_unseeded(status->volume())) return {};
  for (const VolumeId former : formers | std::views::reverse) {
    volumes::Volume volume = TRY(shard_of(former).describe_retired());
    if (is_unseeded(volume)) continue;
    // After an accepted loss, the log may know nothing of one that was replicated.
    if (volume.has_replication() || (status && volume.position().incarnation() == 0)) return volume;
    break;
  }
  return {};
}

}  // namespace perdure::cli
