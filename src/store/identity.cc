#include "store/identity.h"

#include <spdlog/spdlog.h>

#include <charconv>

namespace perdure::store {
namespace {

constexpr std::string_view prefix = "site-";
constexpr std::string_view unsealed_suffix = ".new";

std::string file_of(const SiteMark& mark) {
  return fmt::format("{}{:016x}{}", prefix, mark.id(), mark.is_sealed() ? "" : unsealed_suffix);
}

/// A mark only ever moves forward.
int stage_of(const SiteMark& mark) { return mark.id() == 0 ? 0 : mark.is_sealed() ? 2 : 1; }

SiteMark mark_among(std::span<const std::string> files) {
  SiteMark latest;
  for (const std::string& file : files) {
    if (!file.starts_with(prefix)) continue;
    std::uint64_t id = 0;
    std::from_chars(file.data() + prefix.size(), file.data() + file.size(), id, 16);
    SiteMark mark;
    mark.set_id(id);
    mark.set_is_sealed(!file.ends_with(unsealed_suffix));
    if (file == file_of(mark) && stage_of(mark) > stage_of(latest)) latest = mark;
  }
  return latest;
}

Result<> save(io::Disk& disk, const SiteMark& mark) {
  const auto created = disk.create(file_of(mark));
  if (!created && created.error().code != EEXIST) return std::unexpected(created.error());
  return disk.sync();
}

}  // namespace

bool are_of_one_site(const SiteMark& one, const SiteMark& other) {
  return one.id() == other.id() || stage_of(one) + stage_of(other) == 1;
}

SiteId sealed_id_among(std::span<const std::string> files) {
  const SiteMark mark = mark_among(files);
  return SiteId{mark.is_sealed() ? mark.id() : 0};
}

Identity::Identity(io::Loop& loop, io::Disk& disk, std::span<const std::string> files,
                   bool has_held_data, MayJoin may_join)
    : loop_(loop), disk_(disk), may_join_(std::move(may_join)), mark_(mark_among(files)) {
  if (mark_->id() == 0 && !has_held_data) mark_.reset();
}

Result<> Identity::join(const SiteMark& site, Sponsor sponsor) {
  if (!mark_) {
    if (may_join_) TRY(may_join_(site, sponsor));
    if (site.id() != 0) TRY(save(disk_, site));
    mark_ = site;
  }
  if (are_of_one_site(*mark_, site)) return {};
  return fail(EINVAL, "this node's store is of site {:016x}, not {:016x}", mark_->id(), site.id());
}

Result<> Identity::take(const SiteMark& site, Sponsor sponsor) {
  TRY(join(site, sponsor));
  if (stage_of(site) <= stage_of(*mark_) || std::exchange(is_saving_, true)) return {};
  if (!worker_) worker_ = loop_.make_worker("identity", 1);
  worker_->compute([&disk = disk_, site] { return save(disk, site); },
                   [this, site](const Result<>& saved) {
                     is_saving_ = false;
                     if (!saved) return spdlog::warn("{}", saved.error().message);
                     mark_ = site;
                   });
  return {};
}

}  // namespace perdure::store
