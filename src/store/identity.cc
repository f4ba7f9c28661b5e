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

std::string birth_file(std::uint64_t node, std::uint64_t birth, bool is_own) {
  return fmt::format("birth-{:016x}-{}{}", birth, node, is_own ? ".own" : "");
}

void add_births(std::span<const std::string> files, SiteMark& mark) {
  constexpr std::size_t birth_at = std::string_view("birth-").size();
  constexpr std::size_t node_at = birth_at + 17;
  for (const std::string& file : files) {
    if (file.size() <= node_at) continue;
    std::uint64_t birth = 0;
    std::uint64_t node = 0;
    std::from_chars(file.data() + birth_at, file.data() + node_at, birth, 16);
    std::from_chars(file.data() + node_at, file.data() + file.size(), node);
    const bool is_own = file == birth_file(node, birth, true);
    if (is_own) mark.set_born_as(node);
    if (is_own || file == birth_file(node, birth, false)) (*mark.mutable_births())[node] = birth;
  }
}

/// Whether it has heard of another store in that one's place.
bool knows_twin_of(const SiteMark& witness, const SiteMark& store) {
  const auto heard = witness.births().find(store.born_as());
  const auto own = store.births().find(store.born_as());
  return store.has_born_as() && heard != witness.births().end() && own != store.births().end() &&
         heard->second != own->second;
}

Result<> save(io::Disk& disk, const SiteMark& mark) {
  const auto created = disk.create(file_of(mark));
  if (!created && created.error().code != EEXIST) return std::unexpected(created.error());
  return disk.sync();
}

}  // namespace

bool are_of_one_site(const SiteMark& one, const SiteMark& other) {
  if (knows_twin_of(one, other) || knows_twin_of(other, one)) return false;
  return one.id() == other.id() || stage_of(one) + stage_of(other) == 1;
}

SiteId sealed_id_among(std::span<const std::string> files) {
  const SiteMark mark = mark_among(files);
  return SiteId{mark.is_sealed() ? mark.id() : 0};
}

Identity::Identity(io::Loop& loop, io::Disk& disk, std::span<const std::string> files,
                   bool has_held_data, MayJoin may_join)
    : loop_(loop), disk_(disk), may_join_(std::move(may_join)), mark_(mark_among(files)) {
  add_births(files, *mark_);
  if (mark_->id() == 0 && !has_held_data) mark_.reset();
}

Result<> Identity::join(const SiteMark& site, Sponsor sponsor) {
  if (!mark_) {
    if (may_join_) TRY(may_join_(site, sponsor));
    if (site.id() != 0) TRY(save(disk_, site));
    mark_.emplace().set_id(site.id());
    mark_->set_is_sealed(site.is_sealed());
  }
  if (are_of_one_site(*mark_, site)) {
    learn_births(site);
    return {};
  }
  if (mark_->id() == site.id()) return fail(EINVAL, "the stores are of two restores of one backup");
  return fail(EINVAL, "this node's store is of site {:016x}, not {:016x}", mark_->id(), site.id());
}

Result<> Identity::draw_birth(NodeId self) {
  const std::uint64_t birth = loop_.random();
  TRY(disk_.create(birth_file(self.value(), birth, true)));
  mark_.value().set_born_as(self.value());
  (*mark_->mutable_births())[self.value()] = birth;
  return disk_.sync();
}

// A file that a full disk refuses, or that a power cut takes before the folder's next sync, is
// learnt again after the next start.
void Identity::learn_births(const SiteMark& site) {
  for (const auto& [node, birth] : site.births()) {
    if (!mark_.value().mutable_births()->insert({node, birth}).second) continue;
    const auto created = disk_.create(birth_file(node, birth, false));
    if (!created) spdlog::warn("{}", created.error().message);
  }
}

Result<> Identity::take(const SiteMark& site, Sponsor sponsor) {
  TRY(join(site, sponsor));
  if (stage_of(site) <= stage_of(*mark_) || std::exchange(is_saving_, true)) return {};
  if (!worker_) worker_ = loop_.make_worker("identity", 1);
  worker_->compute([&disk = disk_, site] { return save(disk, site); },
                   [this, site](const Result<>& saved) {
                     is_saving_ = false;
                     if (!saved) return spdlog::warn("{}", saved.error().message);
                     mark_->set_id(site.id());
                     mark_->set_is_sealed(site.is_sealed());
                   });
  return {};
}

}  // namespace perdure::store
