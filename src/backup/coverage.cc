#include "backup/coverage.h"

#include "backup/connection.h"
#include "backup/rebuilding.h"
#include "names/protocol.h"
#include "names/table.h"

namespace perdure::backup {
namespace {

constexpr Duration replica_patience = 3s;

Result<> learn_from(const site::Context& context, const site::Part& replica, names::Table& table) {
  Connection connection(context, replica, names::table_service);
  const Instant deadline = context.loop->now() + replica_patience;
  for (;;) {
    const auto batch = TRY(connection.receive<names::Batch>(deadline));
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

}  // namespace

Result<> add_bindings(const site::Context& context, Manifest& manifest) {
  names::Table table;
  Result<> learnt;
  for (const site::Part& replica : context.site.parts_of(site::Kind::names)) {
    learnt = learn_from(context, replica, table);
    if (learnt) break;
  }
  for (names::Entry& entry : table.entries()) {
    entry.clear_position();
    entry.clear_address();
    *manifest.add_bindings() = std::move(entry);
  }
  return learnt;
}

Result<> add_omissions(const site::Site& site, const Archive& archive, Manifest& manifest) {
  std::map<std::string, volumes::Volume> volumes;
  for (const SavedLog& log : manifest.logs()) {
    if (!is_volume_shard(log)) continue;
    volumes::Contents contents = TRY(read_volumes(archive, log));
    for (auto& [id, volume] : contents.volumes) {
      (volumes[id] = std::move(volume)).set_era(log.span().era());
    }
  }
  const auto is_covered = [&](const std::string& id) {
    return can_cover(volumes[id], volumes[id].era());
  };
  for (const names::Entry& binding : manifest.bindings()) {
    const volumes::Volume& volume = volumes[binding.volume()];
    if (volume.is_retired() || std::ranges::any_of(binding.former_volumes(), is_covered)) {
      return fail(EAGAIN, "a rebind or a retirement of {} has not finished", binding.name());
    }
    if (binding.volume().empty() || is_covered(binding.volume())) continue;
    Omission& omission = *manifest.add_omissions();
    omission.set_server(binding.name());
    omission.set_reason(reason_to_omit(site.find(binding.name()), volume));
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

Result<> check_keeps_servers(const Manifest& last, const Manifest& next) {
  for (const Omission& omission : next.omissions()) {
    if (!covers(last, omission.server())) continue;
    return fail(EEXIST,
                "the backup in that folder has {}, and a new one would not, since {}. So it is "
                "left as it is; name another folder",
                omission.server(), omission.reason());
  }
  return {};
}

}  // namespace perdure::backup
