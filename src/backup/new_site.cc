#include "backup/new_site.h"

#include <set>

#include "backup/folders.h"
#include "backup/published_ports.h"
#include "base/hash.h"
#include "base/ownership.h"
#include "base/presence.h"
#include "net/key_file.h"
#include "net/socket.h"
#include "site/config/ports.h"
#include "site/config/sibling.h"
#include "site/config/site_file.h"
#include "site/identity/part_folder.h"
#include "site/identity/recorded_id.h"
#include "site/identity/site_disk.h"

namespace perdure::backup {
namespace {

Result<std::vector<site::Part>> choose_parts(const site::Site& site, const std::string& machine) {
  if (!machine.empty()) TRY(site.machine_named(machine));
  site::LocalHosts local;
  std::vector<site::Part> parts = site.parts;
  std::erase_if(parts, [&](const site::Part& part) {
    return machine.empty() ? !local.contains(part.machine->host) : part.machine->name != machine;
  });
  if (!parts.empty()) return parts;
  return fail(EINVAL, "the site has no part on this machine; describe the new machines in {}",
              site.file.string());
}

Result<> check_places(const std::vector<site::Part>& parts, bool is_begun) {
  for (const site::Part& part : parts) {
    TRY(check_root_may_write(part.machine->dir));
    if (!site::holder_of(part)) continue;
    return fail(EBUSY, "a site is running there, with {} in {}; restore into an empty folder",
                part.name, part.dir().string());
  }
  for (const site::Part& part : parts) {
    std::vector<std::string> names = TRY(names_in(part.dir()));
    std::erase(names, draft_name);
    std::erase(names, site::log_file(part).filename());
    std::erase_if(names, [&](const std::string& name) {
      return is_begun && std::ranges::count(restored_names, name) > 0;
    });
    if (!names.empty()) {
      return fail(EEXIST, "{} is not empty; restore into an empty folder, or move that away",
                  part.dir().string());
    }
    const auto listener = net::open_listener(part.address);
    if (listener || listener.error().code != EADDRINUSE) continue;
    return fail(EADDRINUSE, "{} needs {}, which is in use; if the first site is running, stop it",
                part.name, part.address.text());
  }
  return {};
}

Result<> check_fits(const Manifest& manifest, const site::Site& site) {
  const std::uint64_t shards = manifest.logs(0).span().config().shard_count();
  if (site.shard_count != shards) {
    return fail(EINVAL, "the backup has {0} shards; write shards = {0} in {1}", shards,
                site.file.string());
  }
  for (const names::Entry& binding : manifest.bindings()) {
    const site::Part* part = site.find(binding.name());
    if (part == nullptr ||
        std::ranges::count(manifest.seeds(), binding.volume(), &Seed::volume) == 0) {
      continue;
    }
    if (const Result<> fits = site.check_can_replicate(*part); !fits) {
      return fail(EINVAL, "{} is replicated in the backup, but by {}, {}", part->name,
                  site.file.string(), fits.error().message);
    }
  }
  return {};
}

/// Machines that are restored one by one must agree without speaking. A restore of the same backup
/// at other addresses, such as a drill, is another site.
std::string secret_of(const Manifest& manifest, const site::Site& site, bool is_whole_site,
                      const std::optional<site::Intent>& begun) {
  if (is_whole_site) return begun ? begun->secret() : random_bytes(net::Key::secret_bytes);
  std::uint64_t addresses = 0;
  for (const auto& [node, address] : site.node_addresses()) {
    addresses = hash64(address.text(), addresses);
  }
  return net::Key(manifest.secret()).derive(std::to_string(addresses));
}

Result<NewSite> make_plan(const Manifest& manifest, const std::set<std::uint16_t>& published,
                          const Path& file, const std::string& machine) {
  const bool has_file = TRY(is_present(file));
  if (!has_file) TRY(site::check_disk_is_mounted(file));
  const std::string text = TRY(
      has_file ? read_file(file) : site::text_for_sibling(manifest.site_file(), file, published));
  site::Site site = TRY(site::parse_site(text, file));
  std::vector<site::Part> parts = TRY(choose_parts(site, machine));
  const site::IntentFile intent_file(site, machine);
  const std::optional<site::Intent> begun = TRY(intent_file.read());
  TRY(check_places(parts, begun.has_value()));
  // Another machine's restore may be editing the same site.toml, by way of that folder.
  std::vector<std::string> controls = TRY(names_in(site.control_folder()));
  std::erase_if(controls, [](const auto& name) { return name.starts_with(site::site_file_name); });
  if (!controls.empty()) {
    return fail(EEXIST, "{} is not empty; restore into an empty folder, or move that away",
                site.control_folder().string());
  }

  site::Intent intent;
  intent.set_secret(secret_of(manifest, site, parts.size() == site.parts.size(), begun));
  const net::Key secret(intent.secret());
  const SiteId id{hash64(secret.derive("the site's ID")) | 1};
  const net::KeySet keys{.keys = {net::Key(secret.derive("the site's key"))}};
  if ((site.id != SiteId{} && site.id != id) || !site.former_ids.empty()) {
    return fail(EEXIST,
                "a restored site gets an ID of its own; take `id` and `former_ids` out of {}",
                file.string());
  }
  if (TRY(is_present(site.key_file)) && net::read_keys(site.key_file) != keys) {
    return fail(EEXIST, "a restored site gets a key of its own; move {} away",
                site.key_file.string());
  }
  TRY(check_fits(manifest, site));
  std::string with_id = site.id == id ? text : TRY(site::with_id(text, file, id));
  site.id = id;
  return NewSite{std::move(site),   std::move(with_id), keys, std::move(parts), intent_file,
                 std::move(intent), begun.has_value()};
}

}  // namespace

Result<NewSite> plan_site(const Archive& archive, const Manifest& manifest, const Path& file,
                          const std::string& machine) {
  const std::set<std::uint16_t> published = TRY(find_published_ports(archive, manifest));
  // What was free before the reservations need not be so any more.
  const NewSite first = TRY(make_plan(manifest, published, file, machine));
  std::set<std::string> machines;
  for (const site::Part& part : first.parts) machines.insert(part.machine->name);
  std::vector<Hold> reservations;
  reservations.reserve(machines.size());
  // Beside the intent, since no part's folder may be made before that.
  for (const std::string& name : machines) {
    reservations.push_back(TRY(reserve_for_restore(first.site.key_file.parent_path() /
                                                   fmt::format("restore-{}.lock", name))));
  }
  NewSite plan = TRY(make_plan(manifest, published, file, machine));
  plan.reservations = std::move(reservations);
  return plan;
}

}  // namespace perdure::backup
