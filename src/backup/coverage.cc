#include "backup/coverage.h"

#include <list>
#include <set>

#include "backup/connection.h"
#include "backup/rebuilding.h"
#include "backup/receipt.h"
#include "kit/copies/losses.h"
#include "names/protocol.h"
#include "names/table.h"

namespace perdure::backup {
namespace {

using kit::copies::Losses;

constexpr Duration replica_patience = 3s;

/// By ID. Each has its shard's era as its own.
using Volumes = std::map<std::string, volumes::Volume>;

Result<> learn_from(Connection& replica, Instant deadline, names::Table& table) {
  for (;;) {
    const auto batch = TRY(replica.receive<names::Batch>(deadline));
    for (const names::Entry& entry : batch.entries()) table.learn(entry);
    if (batch.complete()) return {};
  }
}

std::string reason_to_omit(const site::Part* part, const volumes::Volume& volume) {
  if (volume.has_replication()) return "it is being converted, or waits for a rebind";
  if (part == nullptr) return "it is pinned to its own folder";
  if (part->kind == site::Kind::proxy) return "it stands before a PostgreSQL";
  if (!part->database.empty()) {
    return part->kind == site::Kind::ledger ? "its data is in PostgreSQL" : "its data is in Redis";
  }
  if (!part->root.empty()) return "it serves the host's files in " + part->root.string();
  return "it is pinned to " + part->dir().string();
}

bool covers(const Manifest& manifest, const std::string& server) {
  const auto binding = std::ranges::find(manifest.bindings(), server, &names::Entry::name);
  return binding != manifest.bindings().end() && !binding->volume().empty() &&
         std::ranges::count(manifest.omissions(), server, &Omission::server) == 0;
}

Losses losses_of(const Manifest& manifest, const std::string& volume) {
  const auto seed = std::ranges::find(manifest.seeds(), volume, &Seed::volume);
  return seed == manifest.seeds().end() ? Losses() : Losses::parse(seed->losses());
}

void omit(Manifest& manifest, const std::string& server, const std::string& reason) {
  Omission& omission = *manifest.add_omissions();
  omission.set_server(server);
  omission.set_reason(reason);
}

/// Only the names replica that admitted a new server need know of it, and that one may be away.
Result<> add_unnamed(const site::Site& site, const Volumes& volumes, Manifest& manifest) {
  std::set<std::string> names;
  std::set<std::string> named;
  for (const names::Entry& binding : manifest.bindings()) {
    names.insert(binding.name());
    named.insert(binding.volume());
    named.insert(binding.former_volumes().begin(), binding.former_volumes().end());
  }
  bool has_pinned = false;
  for (const auto& [id, volume] : volumes) {
    if (volume.is_retired() || is_receipt(volume) || named.contains(id)) continue;
    if (!volume.has_replication()) {
      has_pinned = true;
      continue;
    }
    const volumes::Settings& settings = volume.replication().settings();
    if (!names.insert(settings.name()).second) {
      return fail(EAGAIN, "the name service has yet to learn which volume is {}", settings.name());
    }
    names::Entry& binding = *manifest.add_bindings();
    binding.set_name(settings.name());
    binding.set_kind(settings.kind());
    binding.set_volume(id);
    binding.set_binding(1);
    binding.set_is_replicated(true);
  }
  // The log does not say whose a pinned volume is.
  for (const site::Part& part : site.parts) {
    if (!has_pinned || !is_server(part.kind) || names.contains(part.name)) continue;
    omit(manifest, part.name, reason_to_omit(&part, {}));
  }
  return {};
}

}  // namespace

Result<> add_bindings(const site::Context& context, Manifest& manifest) {
  names::Table table;
  std::list<Connection> replicas;
  for (const site::Part& part : context.site.parts_of(site::Kind::names)) {
    replicas.emplace_back(context, part, names::table_service);
  }
  const Instant deadline = context.loop->now() + replica_patience;
  Result<> learnt = fail(EAGAIN, "the site has no name service");
  for (Connection& replica : replicas) {
    Result<> outcome = learn_from(replica, deadline, table);
    if (!learnt) learnt = std::move(outcome);
  }
  for (names::Entry& entry : table.entries()) {
    entry.clear_position();
    entry.clear_address();
    *manifest.add_bindings() = std::move(entry);
  }
  return learnt;
}

Result<> add_omissions(const site::Site& site, const Archive& archive, Manifest& manifest) {
  Volumes volumes;
  for (const SavedLog& log : manifest.logs()) {
    if (!is_volume_shard(log)) continue;
    volumes::Contents contents = TRY(read_volumes(archive, log));
    for (auto& [id, volume] : contents.volumes) {
      (volumes[id] = std::move(volume)).set_era(log.span().era());
    }
  }
  TRY(add_unnamed(site, volumes, manifest));
  const auto is_covered = [&](const std::string& id) {
    return can_cover(volumes[id], volumes[id].era());
  };
  for (const names::Entry& binding : manifest.bindings()) {
    const volumes::Volume& volume = volumes[binding.volume()];
    if (volume.is_retired() || std::ranges::any_of(binding.former_volumes(), is_covered)) {
      return fail(EAGAIN, "a rebind or a retirement of {} has not finished", binding.name());
    }
    if (binding.volume().empty() || is_covered(binding.volume())) continue;
    omit(manifest, binding.name(), reason_to_omit(site.find(binding.name()), volume));
  }
  return {};
}

Result<> check_is_same_site(const Manifest& last, SiteId next) {
  if (!are_different_sites(SiteId{last.site_id()}, next)) return {};
  return fail(EEXIST,
              "that folder holds the backup of another site, with the ID {}, so it is left as it "
              "is; name another folder",
              hex_of(SiteId{last.site_id()}));
}

Result<> check_keeps_history(const Manifest& last, const Manifest& next) {
  for (int shard = 0; shard < std::min(last.logs_size(), next.logs_size()); ++shard) {
    const store::LogSpan& then = last.logs(shard).span();
    const store::LogSpan& now = next.logs(shard).span();
    if (now.era() == then.era() && now.last_index() >= then.last_index()) continue;
    return fail(EEXIST,
                "the backup in that folder may have work that the site has lost, since shard {} {} "
                "after it was taken. So it is left as it is; name another folder",
                shard, now.era() > then.era() ? "had its loss accepted" : "went back");
  }
  return {};
}

Result<> check_keeps_servers(const Manifest& last, const Manifest& next) {
  for (const names::Entry& then : last.bindings()) {
    if (!covers(last, then.name())) continue;
    const auto omission = std::ranges::find(next.omissions(), then.name(), &Omission::server);
    const bool is_omitted = omission != next.omissions().end();
    if (!is_omitted &&
        std::ranges::count(next.bindings(), then.volume(), &names::Entry::volume) > 0) {
      continue;
    }
    return fail(
        EEXIST,
        "the backup in that folder has {}, and a new one would not, since {}. So it is "
        "left as it is; name another folder",
        then.name(),
        is_omitted ? omission->reason() : "a rebind or a retirement has given that data up");
  }
  return {};
}

Result<> check_keeps_files(const Manifest& last, const Manifest& next) {
  for (const names::Entry& then : last.bindings()) {
    const Losses now = losses_of(next, then.volume());
    if (!covers(last, then.name()) || losses_of(last, then.volume()).has_all_of(now)) continue;
    return fail(EEXIST,
                "the backup in that folder may have what {} has lost: {}. So it is left as it is; "
                "name another folder, or first write those files again or remove them",
                then.name(), now.summary());
  }
  return {};
}

Result<> check_keeps_blobs(const Manifest& last, const Manifest& next) {
  const std::unordered_set<BlobId> known = lost_blobs_of(last);
  for (const LostBlob& blob : next.lost_blobs()) {
    if (last.logs().empty() || known.contains(BlobId::parse(blob.id()).value())) continue;
    return fail(EEXIST,
                "the backup in that folder may have a sound state of {}, which has lost part of "
                "its data. So it is left as it is; name another folder",
                blob.owner());
  }
  return {};
}

std::unordered_set<BlobId> lost_blobs_of(const Manifest& manifest) {
  std::unordered_set<BlobId> ids;
  for (const LostBlob& blob : manifest.lost_blobs())
    ids.insert(BlobId::parse(blob.id()).value_or(BlobId{}));
  return ids;
}

std::map<std::string, std::string> losses_in(const Manifest& manifest) {
  std::map<std::string, std::string> losses;
  for (const names::Entry& binding : manifest.bindings()) {
    const std::string summary = losses_of(manifest, binding.volume()).summary();
    if (!summary.empty()) losses[binding.name()] = summary;
  }
  for (const LostBlob& blob : manifest.lost_blobs())
    losses.try_emplace(blob.owner(), "part of a checkpoint, a journal or its output");
  return losses;
}

}  // namespace perdure::backup
