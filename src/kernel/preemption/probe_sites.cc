#include "kernel/preemption/probe_sites.h"

#include <algorithm>

#include "kernel/memory/code_patches.h"

namespace perdure::kernel {
namespace {

using guest::Detour;
using guest::Instruction;
using guest::Range;
using Flow = Instruction::Flow;

constexpr std::uint64_t reach_bytes = 16 << 10;
constexpr std::size_t instructions_max = 600;
/// So many of the nearest blocks get a probe, and so many of the rest.
constexpr std::size_t near_sites = 4;
constexpr std::size_t far_sites = 4;
/// Some code jumps past this prefix, into the middle of an instruction.
constexpr char lock_prefix = '\xf0';

bool is_hotspots(const Space& space, const guest::Region& region) {
  if (region.file || region.protection != (PROT_READ | PROT_WRITE | PROT_EXEC)) return false;
  const Origins& origins = space.notes.origins;
  const auto maps = [&, pieces = origins.within(guest::user_range)](std::string_view name) {
    return std::ranges::any_of(pieces, [&](const guest::Region& piece) {
      return origins.file_of(piece.file->id).path.contains(name);
    });
  };
  // OpenJ9 has a library of that name too.
  return maps("/libjvm.so") && !maps("/libj9vm");
}

/// The code that can be reached from one instruction.
class Neighbourhood {
 public:
  Neighbourhood(Address origin, std::string code, Address start)
      : origin_(origin), code_(std::move(code)), blocks_{start} {
    for (std::size_t next = 0; next < blocks_.size();) follow(blocks_[next++]);
  }

  /// Where each basic block starts, the nearest first.
  [[nodiscard]] const std::vector<Address>& blocks() const { return blocks_; }

  /// The bytes that a probe in this block would displace. One instruction is best, since nothing
  /// jumps into that.
  [[nodiscard]] std::optional<Range> place_in(Address block, bool is_generated) const {
    std::optional<Range> best;
    for (Address site = block; instructions_.contains(site);) {
      const Instruction& first = instructions_.at(site);
      const std::optional<Range> place = displaced_from(site);
      if (place && place->size() == first.size && !(is_generated && first.interests_hotspot))
        return place;
      if (!best && !is_generated) best = place;
      site += first.size;
      if (first.flow != Flow::next || is_target(site)) break;
    }
    return best;
  }

 private:
  void follow(Address at) {
    while (at - origin_ < code_.size() && !instructions_.contains(at) &&
           instructions_.size() < instructions_max) {
      const auto next = Instruction::decode(at, std::string_view(code_).substr(at - origin_));
      if (!next || next->flow == Flow::other) return;
      instructions_[at] = *next;
      at += next->size;
      if (next->flow == Flow::next) continue;
      add_block(next->target);
      if (next->flow == Flow::branch) add_block(at);
      return;
    }
  }

  void add_block(Address start) {
    if (!is_target(start)) blocks_.push_back(start);
  }

  /// The first block starts wherever the thread happened to be.
  [[nodiscard]] bool is_target(Address address) const {
    return std::find(blocks_.begin() + 1, blocks_.end(), address) != blocks_.end();
  }

  [[nodiscard]] std::optional<Range> displaced_from(Address site) const {
    if (site == origin_ || code_[site - origin_ - 1] == lock_prefix ||
        guest::page_floor(site) != guest::page_floor(site + Detour::jump_bytes - 1)) {
      return std::nullopt;
    }
    for (Address at = site; instructions_.contains(at) && code_[at - origin_] != lock_prefix;) {
      const Instruction& next = instructions_.at(at);
      at += next.size;
      if (at - site >= Detour::jump_bytes) return Range{site, at};
      if (next.flow != Flow::next || is_target(at)) break;
    }
    return std::nullopt;
  }

  Address origin_;
  std::string code_;
  std::vector<Address> blocks_;
  std::map<Address, Instruction> instructions_;
};

}  // namespace

std::vector<Address> find_probe_sites(Space& space, Address start) {
  const guest::Region* region = space.memory().layout().find(start);
  const bool is_generated = !is_file_code(space, {start, start + 1});
  if (region == nullptr || (is_generated && !is_hotspots(space, *region))) return {};
  const Range reach{std::max(region->range.start, start - reach_bytes),
                    std::min(region->end_of_backing(), start + reach_bytes)};
  if (reach.end <= start) return {};
  const Probes& probes = space.notes.probes;
  const Neighbourhood code(reach.start, probes.original_code(space, reach), start);

  std::vector<Address> sites;
  for (const Address block : code.blocks()) {
    const std::optional<Range> place = code.place_in(block, is_generated);
    if (place && !probes.is_patched(space, *place) && std::ranges::count(sites, place->start) == 0)
      sites.push_back(place->start);
  }
  if (sites.size() <= near_sites + far_sites) return sites;
  for (std::size_t i = 0; i < far_sites; ++i)
    sites[near_sites + i] = sites[near_sites + i * (sites.size() - near_sites) / far_sites];
  sites.resize(near_sites + far_sites);
  return sites;
}

}  // namespace perdure::kernel
