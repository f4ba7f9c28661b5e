#include "site/identity/lone_node.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <set>

#include "base/anchor.h"
#include "base/hash.h"
#include "base/presence.h"
#include "site/identity/manifest.h"
#include "site/identity/site_disk.h"

namespace perdure::site {
namespace {

constexpr std::string_view starts_prefix = "starts-";
/// Release 0.2.0 gave a folder and its witness the same random number, in place of the site's ID.
constexpr std::string_view home_prefix = "home-";
constexpr std::array remote_file_systems =
    std::to_array<std::int64_t>({NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC,
                                 CEPH_SUPER_MAGIC, AFS_FS_MAGIC, V9FS_MAGIC, FUSE_SUPER_MAGIC});

bool is_lone(const Site& site) { return site.parts_of(Kind::node).size() == 1; }

Path mark_of(const Path& folder, std::uint64_t starts, std::string_view prefix = starts_prefix) {
  return folder / fmt::format("{}{}", prefix, starts);
}

/// There are several if a copy was unpacked over the folder.
Result<std::set<std::uint64_t>> numbers_in(const Path& folder, std::string_view prefix) {
  std::set<std::uint64_t> numbers;
  for (const std::string& name : TRY(list_folder(folder))) {
    if (!name.starts_with(prefix)) continue;
    std::uint64_t number = 0;
    std::from_chars(&name[prefix.size()], name.data() + name.size(), number);
    if (number != 0) numbers.insert(number);
  }
  return numbers;
}

Result<std::uint64_t> starts_in(const Path& folder, std::string_view prefix = starts_prefix) {
  const std::set<std::uint64_t> counts = TRY(numbers_in(folder, prefix));
  return counts.empty() ? 0 : *counts.rbegin();
}

/// A folder that this user may not enter is no witness of this node's.
Result<std::uint64_t> starts_in_sight(const Path& folder, std::string_view prefix = starts_prefix) {
  const Result<std::uint64_t> starts = starts_in(folder, prefix);
  return !starts && (starts.error().code == EACCES || starts.error().code == ENOTDIR) ? 0 : starts;
}

Result<Path> witness_of(const Site& site, const Part& node) {
  Path usual = site.control_folder() / node.name;
  Path spare = spare_witness_of(node);
  const std::uint64_t usual_starts = TRY(starts_in_sight(usual));
  if (TRY(starts_in_sight(spare)) > usual_starts) return spare;
  if (usual_starts > 0) return usual;
  for (const Path& folder : {usual, site.control_folder(), site.file.parent_path()}) {
    if (::access(folder.c_str(), W_OK) == 0) break;
    if (errno == EIO) return fail_errno("cannot examine {}", folder.string());
    if (errno != ENOENT) return spare;
  }
  return usual;
}

/// A server's count names the site, since a rebind may bring its folder to another. It names the
/// node, since another may come to be the only one. A witness keeps a former site's count likewise.
std::string servers_prefix(SiteId id, const Part& node) {
  return fmt::format("site-{:x}-{}-starts-", id.value(), node.name);
}

Result<std::uint64_t> starts_by_servers(const Site& site, const Part& node) {
  std::uint64_t most = 0;
  if (!is_lone(site)) return most;
  const std::string prefix = servers_prefix(TRY(site_of_folder(node)), node);
  for (const Part& part : site.parts) {
    // A server's failing disk must not stop the node.
    if (is_server(part.kind)) most = std::max(most, starts_in(part.dir(), prefix).value_or(0));
  }
  return most;
}

Result<> set_starts(const Path& folder, std::uint64_t starts,
                    std::string_view prefix = starts_prefix) {
  const std::set<std::uint64_t> before = TRY(numbers_in(folder, prefix));
  if (starts == 0 || before == std::set{starts}) return {};
  TRY(make_folders(folder));
  const Path mark = mark_of(folder, starts, prefix);
  if (before.empty()) TRY(open_file(mark, O_WRONLY | O_CREAT));
  for (const std::uint64_t other : before) {
    if (::rename(anchored(mark_of(folder, other, prefix)).c_str(), anchored(mark).c_str()) != 0) {
      return fail_errno("cannot make {}", mark.string());
    }
  }
  return sync_folder(folder);
}

Result<bool> is_another_sites(const Part& node, const Path& control) {
  const SiteId known = TRY(read_manifest(control)).site;
  if (known != SiteId{}) return are_different_sites(known, TRY(site_of_folder(node)));
  const std::set<std::uint64_t> homes = TRY(numbers_in(control, home_prefix));
  return !homes.empty() && !std::ranges::includes(homes, TRY(numbers_in(node.dir(), home_prefix)));
}

/// The witness is about to count for that site. The disks of the one before may yet be mounted.
Result<> keep_former_count(const Part& node, const Path& control, SiteId id) {
  const SiteId former = TRY(read_manifest(control)).site;
  if (!are_different_sites(former, id)) return {};
  return set_starts(control, TRY(starts_in(control)), servers_prefix(former, node));
}

/// Whether the only starts that the folder has missed are those of a site that was founded in its
/// absence.
Result<bool> is_back_from_a_founding(const Site& site, const Part& node, const Path& control) {
  const SiteId id = TRY(site_of_folder(node));
  const bool is_listed = id == site.id || std::ranges::count(site.former_ids, id) > 0;
  if (!is_listed || !are_different_sites(id, TRY(read_manifest(control)).site)) return false;
  const std::uint64_t known = TRY(starts_in(control, servers_prefix(id, node)));
  const std::set<std::uint64_t> counts = TRY(numbers_in(node.dir(), starts_prefix));
  return known > 0 && !counts.empty() && *counts.begin() >= known;
}

Result<> refuse_old_copy(const Part& node, const Path& control, std::string_view evidence) {
  return fail(ESTALE,
              "the folder of {} is an old copy: {}. "
              "Put the current one back. Or accept the loss: `perdure down`, `perdure server "
              "rebind` for each server, and remove {}. The rebind makes the old handles stale, but "
              "a process that had yet to attach when the copy was made would repeat its calls, so "
              "start the node before any server, and `perdure kill` such processes",
              node.name, evidence, mark_of(control, TRY(starts_in(control))).string());
}

Result<> compare_starts(const Part& node, const Path& control, std::uint64_t known) {
  if (!TRY(is_present(node.dir() / "store"))) {
    return set_starts(node.dir(), known);
  }
  if (TRY(is_another_sites(node, control))) {
    return fail(ESTALE, "the folder of {} is another site's; give it its own, or an empty one",
                node.name);
  }
  const std::set<std::uint64_t> counts = TRY(numbers_in(node.dir(), starts_prefix));
  const std::uint64_t seen = counts.empty() ? 0 : *counts.begin();
  if (seen >= known) return {};
  return refuse_old_copy(node, control,
                         fmt::format("it has seen {} of the node's {} starts", seen, known));
}

Result<std::pair<unsigned, unsigned>> device_of(Path path) {
  for (;; path = path.parent_path()) {
    if (const auto status = TRY(status_if_present(path, 0)))
      return std::pair(status->stx_dev_major, status->stx_dev_minor);
    if (!path.has_relative_path()) return fail(ENOENT, "cannot find {}", path.string());
  }
}

/// Empty or an error if that folder cannot be a witness. The name stays the same in a snapshot of
/// the node's folder, but not in a copy, or in another site's folder at that path.
Result<Path> note_in_state_folder(const Part& node, std::pair<unsigned, unsigned> store) {
  const Path state = TRY(state_folder());
  struct statfs disk{};
  struct stat owner{};
  if (::statfs(state.c_str(), &disk) != 0 || ::stat(state.c_str(), &owner) != 0) return {};
  // Each commit would wait for another machine.
  const bool is_local = std::ranges::count(remote_file_systems, disk.f_type) == 0;
  if (!is_local || owner.st_uid != ::geteuid() || TRY(device_of(state)) == store) return {};
  const auto folder = TRY(status_if_present(node.dir(), STATX_INO | STATX_BTIME));
  if (!folder) return {};
  TRY(make_folders(state / "perdure-logs"));
  const std::string identity = fmt::format("{} {} {} {}", node.dir().string(), folder->stx_ino,
                                           folder->stx_btime.tv_sec, folder->stx_btime.tv_nsec);
  return state / "perdure-logs" / fmt::format("{:016x}", hash64(identity));
}

}  // namespace

Path spare_witness_of(const Part& node) { return node.machine->dir / (node.name + ".starts"); }

Result<Vintage> check_starts(const Site& site, const Part& node) {
  const auto judge = [&]() -> Result<Vintage> {
    const Path control = TRY(witness_of(site, node));
    std::uint64_t known = TRY(starts_in(control));
    // An operator accepts an old folder by removing that count.
    if (known > 0) known = std::max(known, TRY(starts_by_servers(site, node)));
    TRY(compare_starts(node, control, known));
    return known == 0 ? Vintage::uncounted : Vintage::current;
  };
  if (is_lone(site)) return judge();
  const Result<Path> control = witness_of(site, node);
  if (control && is_back_from_a_founding(site, node, *control) == true) return Vintage::current;
  return judge().value_or(Vintage::old);
}

Result<> count_start(const Site& site, const Part& node) {
  const Path control = TRY(witness_of(site, node));
  const std::uint64_t own = std::max(TRY(starts_in(node.dir())), TRY(starts_in(control)));
  const std::uint64_t starts = std::max(own, TRY(starts_by_servers(site, node))) + 1;
  const SiteId id = TRY(site_of_folder(node));
  TRY(keep_former_count(node, control, id));
  TRY(set_starts(node.dir(), starts));
  TRY(set_starts(control, starts));
  return id == SiteId{} ? Result<>{} : write_manifest(control, {id, node.name});
}

Result<LogWitness> log_witness_of(const Site& site, const Part& node) {
  if (!is_lone(site)) return LogWitness();
  const Path control = TRY(witness_of(site, node));
  const auto store = TRY(device_of(node.dir() / "store"));
  if (TRY(device_of(control)) != store) return LogWitness(control / "last-batch");
  return LogWitness(note_in_state_folder(node, store).value_or(Path()));
}

Result<> check_last_batch(const Site& site, const Part& node, const LogWitness& witness,
                          std::uint64_t batch) {
  const std::uint64_t starts = TRY(starts_in(node.dir()));
  if (!TRY(witness.has_lost_batches(starts, batch))) return {};
  return refuse_old_copy(node, TRY(witness_of(site, node)),
                         "its log lacks records that the node had confirmed");
}

Result<> begin_witnessing(const Part& node, LogWitness& witness) {
  return witness.begin(TRY(starts_in(node.dir())));
}

Result<> witness_starts(const Site& site, const Part& server) {
  const SiteId id = is_lone(site) ? TRY(read_manifest(server.dir())).site : SiteId{};
  if (id == SiteId{}) return {};
  const Part node = site.parts_of(Kind::node).front();
  const Path control = TRY(witness_of(site, node));
  return set_starts(server.dir(), TRY(starts_in(control)), servers_prefix(id, node));
}

void note_site_of_starts(const Site& site, const Part& node, SiteId id) {
  // The next start that is counted tries again.
  const Result<Path> control = witness_of(site, node);
  if (control && keep_former_count(node, *control, id))
    std::ignore = write_manifest(*control, {id, node.name});
}

}  // namespace perdure::site
