#include "backup/taking.h"

#include <spdlog/spdlog.h>

#include "backup/coverage.h"
#include "backup/owners.h"
#include "backup/rebuilding.h"
#include "backup/receipt.h"
#include "backup/seeds.h"
#include "volumes/layout.h"

namespace perdure::backup {
namespace {

/// It gives up once it has tried both so often, and for so long since its first failure.
constexpr int tries_min = 4;
constexpr Duration patience = 30s;
constexpr Duration pause_between_tries = 1s;

using OnProgress = std::function<void(std::string_view)>;

Result<volumes::Reply> list_volumes(const site::Context& context, const site::Part& node) {
  volumes::Request request;
  request.set_kind(volumes::Request::LIST);
  return Connection(context, node, volumes::service_name).ask<volumes::Reply>(request);
}

/// The nodes then mend what has rotted in their copies, or record it as lost.
void have_copies_checked(const site::Context& context, const std::vector<site::Part>& nodes) {
  volumes::Request request;
  request.set_kind(volumes::Request::COMPARE);
  request.set_number(1);
  for (const site::Part& node : nodes) {
    const volumes::Reply reply = list_volumes(context, node).value_or(volumes::Reply());
    for (const volumes::VolumeStatus& status : reply.listing().volumes()) {
      if (!status.is_owner()) continue;
      request.set_volume(status.volume().id());
      std::ignore = Connection(context, node, volumes::service_name).ask<volumes::Reply>(request);
    }
  }
}

Result<> add_seeds(const site::Context& context, Archive& archive, Manifest& manifest,
                   Owners& owners, const std::vector<site::Part>& nodes, int turn,
                   const OnProgress& on_progress) {
  for (const site::Part& node : nodes) {
    const volumes::Reply reply = TRY(list_volumes(context, node));
    for (const volumes::VolumeStatus& status : reply.listing().volumes()) {
      const std::uint64_t era = manifest.logs().at(static_cast<int>(status.shard())).span().era();
      if (!status.is_owner() || !can_cover(status.volume(), era)) continue;
      on_progress("copying " + status.volume().replication().settings().name());
      Result<> kept_up;
      const auto keep_up = [&] { return kept_up = kept_up ? owners.keep_up() : kept_up; };
      *manifest.add_seeds() = TRY(fetch_seed(context, archive, status, turn, keep_up));
    }
  }
  return {};
}

/// What one try leaves for the next.
struct Tries {
  int turn = 0;
  /// The nodes that own volume shards.
  std::vector<site::Part> with_volumes;
  bool has_asked_for_checks = false;
};

Result<Taken> copy_site(const site::Context& context, Archive& archive, Tries& tries,
                        const OnProgress& on_progress) {
  Manifest manifest;
  manifest.set_site_file(TRY(read_file(context.site.file)));
  manifest.set_secret(random_bytes(net::Key::secret_bytes));
  Owners owners(context, archive, manifest);
  tries.with_volumes = TRY(owners.follow());
  const Manifest& last = archive.last();
  TRY(check_is_same_site(last, SiteId{manifest.site_id()}));
  TRY(add_seeds(context, archive, manifest, owners, tries.with_volumes, tries.turn, on_progress));
  const Duration pause = TRY(owners.cut());
  TRY(check_keeps_history(last, manifest));
  TRY(add_bindings(context, manifest));
  TRY(owners.finish([&] { on_progress("copying the processes"); }));
  TRY(add_omissions(context.site, archive, manifest));
  TRY(check_keeps_servers(last, manifest));
  TRY(check_keeps_files(last, manifest));
  TRY(check_keeps_blobs(last, manifest));
  TRY(check_has_receipt(archive, manifest));
  TRY(leave_receipt(context, archive, manifest));
  return Taken{std::move(manifest), pause};
}

Result<Taken> try_backup(const site::Context& context, Archive& archive, Tries& tries,
                         const OnProgress& on_progress) {
  archive.start_over();
  Taken taken = TRY(copy_site(context, archive, tries, on_progress));
  on_progress("checking the backup");
  if (Result<> sound = verify(archive, taken.manifest, archive.scratch()); !sound) {
    // Only now does it show if the copy that a seed came from has rotted.
    if (sound.error().code != EBADMSG) return std::unexpected(sound.error());
    if (!std::exchange(tries.has_asked_for_checks, true))
      have_copies_checked(context, tries.with_volumes);
    return fail(EAGAIN, "{}", sound.error().message);
  }
  TRY(archive.commit(taken.manifest));
  return taken;
}

Result<Taken> keep_trying(const site::Context& context, Archive& archive,
                          const OnProgress& on_progress) {
  Instant deadline = Instant::max();
  for (Tries tries;; ++tries.turn) {
    Result<Taken> taken = try_backup(context, archive, tries, on_progress);
    if (taken || taken.error().code != EAGAIN) return taken;
    deadline = std::min(deadline, context.loop->now() + patience);
    if (tries.turn + 1 >= tries_min && context.loop->now() >= deadline) {
      return fail(ETIMEDOUT, "no backup was taken: {}. See `perdure status`, and repeat this",
                  taken.error().message);
    }
    on_progress("waiting for the site: " + taken.error().message);
    context.run_for(pause_between_tries);
  }
}

}  // namespace

Result<Taken> take_backup(const site::Context& context, Archive& archive,
                          const OnProgress& on_progress) {
  for (bool is_first = true;; is_first = false) {
    Result<Taken> taken = keep_trying(context, archive, on_progress);
    const int code = taken ? 0 : taken.error().code;
    const bool is_full = code == ENOSPC || code == EDQUOT;
    // After any other failure, a repeat can use what has been copied.
    if (!is_full && code != EEXIST) return taken;
    const Result<bool> had_leftovers = archive.roll_back();
    if (!had_leftovers) spdlog::warn("its pieces are left: {}", had_leftovers.error().message);
    if (!is_first || !is_full || had_leftovers != true) return taken;
  }
}

}  // namespace perdure::backup
