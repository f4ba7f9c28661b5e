#include "site/identity/manifest.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "base/hash.h"
#include "base/presence.h"
#include "store/identity.h"

namespace perdure::site {
namespace {

Path manifest_file(const Path& folder) { return folder / "manifest"; }

/// The checksum covers the lines before it, so a later release can add some.
constexpr std::string_view checksum_label = "checksum ";

std::string with_checksum(const std::string& lines) {
  return fmt::format("{}{}{:016x}\n", lines, checksum_label, hash64(lines));
}

/// The others only cache what the site can tell them again.
bool keeps_data(const Part& part, bool is_listed) {
  return !is_listed ||
         (part.kind != Kind::names && part.kind != Kind::coordinator && part.kind != Kind::gateway);
}

}  // namespace

Result<Manifest> read_manifest(const Path& folder) {
  const auto found = read_if_present(manifest_file(folder));
  if (!found) {
    return fail(found.error().code, "{}. If that lasts, remove the file, which is made again",
                found.error().message);
  }
  const std::string text = found->value_or("");
  const std::string lines = text.substr(0, text.find(checksum_label));
  if (!text.starts_with(with_checksum(lines))) return Manifest();
  Manifest manifest;
  std::istringstream fields(lines);
  for (std::string key, value; fields >> key >> value;) {
    if (key == "site") manifest.site = parse_site_id(value).value_or(SiteId{});
    if (key == "part") manifest.part = value;
  }
  return manifest;
}

Result<> write_manifest(const Path& folder, const Manifest& manifest) {
  const Manifest before = TRY(read_manifest(folder));
  if (before == manifest) return {};
  const std::string text =
      with_checksum(fmt::format("site {}\npart {}\n", hex_of(manifest.site), manifest.part));
  const Fd file = TRY(open_file(manifest_file(folder), O_WRONLY | O_CREAT));
  const bool was_anothers =
      before.site != SiteId{} || (!before.part.empty() && before.part != manifest.part);
  if (!write_all(file.get(), text) || ::ftruncate(file.get(), std::ssize(text)) != 0 ||
      (was_anothers && ::fdatasync(file.get()) != 0)) {
    return fail_errno("cannot write {}", manifest_file(folder).string());
  }
  return {};
}

void stamp_folder(const Part& part, SiteId site) {
  const Result<> written = write_manifest(part.dir(), {site, part.name});
  if (!written) spdlog::warn("{}", written.error().message);
}

Result<SiteId> site_of_folder(const Part& part) {
  const bool has_store = part.kind == Kind::node && part.name.starts_with("node-");
  if (has_store) return store::sealed_id_among(TRY(list_folder(part.dir() / "store")));
  return TRY(read_manifest(part.dir())).site;
}

Result<> check_folder(const Site& site, const Part& part) {
  const bool is_listed = site.find(part.name) != nullptr;
  if (!keeps_data(part, is_listed)) return {};
  const std::string way_out =
      is_server(part.kind) || !is_listed
          ? fmt::format("Put its own back, or give it this data with `perdure server rebind {}`",
                        part.name)
          : "Give it its own folder, or an empty one";
  const SiteId held = TRY(site_of_folder(part));
  if (are_different_sites(held, site.id) && std::ranges::count(site.former_ids, held) == 0) {
    return fail(ESTALE, "the folder of {} is another site's: it has the ID {}, and {} has {}. {}",
                part.name, hex_of(held), site.file.string(), hex_of(site.id), way_out);
  }
  const std::string owner = TRY(read_manifest(part.dir())).part;
  if (held == SiteId{} || owner.empty() || owner == part.name) return {};
  return fail(EINVAL, "the folder of {} holds the data of {}. {}", part.name, owner, way_out);
}

}  // namespace perdure::site
