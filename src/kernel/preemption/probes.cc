#include "kernel/preemption/probes.h"

#include <sys/syscall.h>

#include <algorithm>
#include <bitset>
#include <csignal>

#include "guest/code/probe_patch.h"
#include "kernel/memory/code_patches.h"
#include "kernel/memory/space.h"
#include "kernel/saved.pb.h"

namespace perdure::kernel {
namespace {

using guest::Detour;
using guest::ProbePatch;
using guest::Range;

bool overlap(Range one, Range other) { return one.start < other.end && other.start < one.end; }

Range displaced_by(Address site, const Probe& probe) {
  return {site, site + probe.original.size()};
}

}  // namespace

std::uint64_t Probes::all_passes() const {
  std::uint64_t sum = 0;
  for (const auto& [site, probe] : probes_) sum += probe.passes;
  return sum;
}

bool Probes::is_patched(const Space& space, Range bytes) const {
  const auto counter = space.notes.counter_sites.lower_bound(bytes.start - Detour::code_bytes);
  if (counter != space.notes.counter_sites.end() && counter->first < bytes.end) return true;
  return std::ranges::any_of(probes_, [&](const Entry& entry) {
    return overlap(displaced_by(entry.first, entry.second), bytes);
  });
}

std::string Probes::original_code(Space& space, Range bytes) const {
  std::string code = space.memory().read_bytes(bytes.start, bytes.size()).value_or("");
  for (const auto& [site, probe] : probes_) {
    if (!overlap(displaced_by(site, probe), bytes) ||
        !code_for_detour(space, site).starts_with(probe.jump)) {
      continue;
    }
    for (std::size_t i = 0; i < probe.jump.size(); ++i) {
      const std::uint64_t place = site + i - bytes.start;
      if (place < code.size()) code[place] = probe.original[i];
    }
  }
  return code;
}

std::size_t Probes::free_slot() const {
  std::bitset<stub::probes_max> taken;
  for (const auto& [site, probe] : probes_) taken.set(probe.slot);
  std::size_t slot = 0;
  while (taken.test(slot)) ++slot;
  return slot;
}

void Probes::plant(Space& space, std::span<const Address> sites) {
  std::uint64_t group = 0;
  for (const auto& [site, probe] : probes_) group = std::max(group, probe.group + 1);
  for (const Address site : sites) {
    if (probes_.size() == stub::probes_max) return;
    const std::size_t slot = free_slot();
    const std::string code = code_for_detour(space, site);
    const auto detour = ProbePatch::plan(site, code, slot, space.memory().layout());
    if (!detour || is_patched(space, {site, site + detour->jump.size()}) ||
        !install_detour(space, site, *detour)) {
      continue;
    }
    const Address start = detour->trampoline_address;
    probes_[site] = {.original = code.substr(0, detour->jump.size()),
                     .jump = detour->jump,
                     .trampoline = {start, start + detour->trampoline.size()},
                     .slot = slot,
                     .group = group};
  }
}

void Probes::remove(Space& space, Range range) {
  std::erase_if(probes_, [&](const Entry& entry) {
    const auto& [site, probe] = entry;
    const Range pages{guest::page_floor(probe.trampoline.start),
                      guest::page_ceil(probe.trampoline.end)};
    if (!overlap(displaced_by(site, probe), range) && !overlap(pages, range)) return false;
    // The program may have generated other code there.
    if (code_for_detour(space, site).starts_with(probe.jump) &&
        !write_code(space, site, probe.original.substr(0, probe.jump.size()))) {
      return false;
    }
    std::ignore = space.unmap(pages.start, pages.size());
    return true;
  });
}

void Probes::make_way(Space& space, const guest::Registers& call) {
  if (empty()) return;
  const auto clear = [&](Address start, std::uint64_t size) {
    if (start != 0) remove(space, {start, start + guest::page_ceil(size)});
  };
  switch (call.rax) {
    case SYS_mremap:
      if ((call.r10 & MREMAP_FIXED) != 0) clear(call.r8, call.rdx);
      return clear(call.rdi, call.r10 == 0 ? std::max(call.rsi, call.rdx) : call.rsi);
    case SYS_madvise:
    case SYS_mmap:
    case SYS_mprotect:
    case SYS_munmap:
    case SYS_pkey_mprotect:
      return clear(call.rdi, call.rsi);
    default:
      return;
  }
}

void Probes::start_counting(stub::ProbeCounters& counters, const TurnEnd* end) {
  const bool ends_at_probe = end != nullptr && end->probe() != 0;
  // A replay that has gone another way stops at whichever probe it passes too often.
  const std::uint64_t spare =
      ends_at_probe ? end->all_passes() - std::min(end->all_passes(), all_passes()) : INT64_MAX;
  for (auto& [site, probe] : probes_) {
    const bool is_aim = ends_at_probe && site == end->probe();
    probe.passes_max = is_aim ? std::max(end->passes(), probe.passes) : probe.passes + spare;
    counters.left[probe.slot] = probe.passes_max - probe.passes;
  }
  counters.may_pass = 1;
}

void Probes::read_counts(const stub::ProbeCounters& counters) {
  for (auto& [site, probe] : probes_)
    probe.passes = probe.passes_max - __atomic_load_n(&counters.left[probe.slot], __ATOMIC_RELAXED);
}

const Probes::Entry* Probes::owner_of(Address address) const {
  const auto found = std::ranges::find_if(probes_, [&](const Entry& entry) {
    return overlap(entry.second.trampoline, {address, address + 1});
  });
  return found == probes_.end() ? nullptr : &*found;
}

const Probes::Entry* Probes::cover_of(Space& space, Address address) const {
  const auto found = probes_.upper_bound(address - Detour::jump_bytes);
  if (found == probes_.end() || found->first >= address) return nullptr;
  return code_for_detour(space, found->first).starts_with(found->second.jump) ? &*found : nullptr;
}

void Probes::enter_trampoline(Space& space, guest::Registers& registers) const {
  if (const Entry* cover = cover_of(space, registers.rip))
    registers.rip += cover->second.trampoline.start + ProbePatch::prologue_bytes - cover->first;
}

bool Probes::take_stop(Space& space, guest::Stop& stop, guest::Registers& registers) {
  const stub::ProbeCounters& counters = space.guest().probe_counters();
  read_counts(counters);
  const Address place = registers.rip;
  // It was about to fault, as a replay will.
  if (stop.kind == guest::Stop::Kind::interrupted && cover_of(space, place) != nullptr)
    stop = {guest::Stop::Kind::fault, SIGSEGV, SI_KERNEL};
  const Entry* const owner = owner_of(place);
  if (owner == nullptr) return false;
  const Address start = owner->second.trampoline.start;
  if (place - start < ProbePatch::prologue_bytes) {
    const bool is_counted = ProbePatch::unwind(place - start, counters, registers);
    registers.rip = is_counted ? start + ProbePatch::prologue_bytes : owner->first;
  }
  // Its pass must not count again, since a replay has no such stop.
  if (stop.kind == guest::Stop::Kind::interrupted) return false;
  leave_trampoline(registers);
  if (stop.address == place) stop.address = registers.rip;
  return stop.signal == SIGTRAP && place - start == ProbePatch::trapped_at;
}

void Probes::leave_trampoline(guest::Registers& registers) const {
  const Entry* const owner = owner_of(registers.rip);
  if (owner == nullptr) return;
  const auto& [site, probe] = *owner;
  const std::uint64_t offset = registers.rip - probe.trampoline.start - ProbePatch::prologue_bytes;
  registers.rip = site + std::min(offset, probe.original.size());
}

bool Probes::undo_for(Space& space, const guest::Stop& fault, Address rip) {
  const bool is_covered =
      fault.signal == SIGSEGV && fault.code == SI_KERNEL && cover_of(space, rip) != nullptr;
  // A program that single-steps itself would never get past a prologue.
  if (is_covered || (fault.signal == SIGTRAP && fault.code == TRAP_TRACE))
    remove(space, {rip, rip + 1});
  return is_covered;
}

void Probes::save(SavedSpace& saved) const {
  for (const auto& [site, probe] : probes_) {
    SavedProbe& entry = *saved.add_probes();
    entry.set_site(site);
    entry.set_original(probe.original);
    entry.set_jump(probe.jump);
    entry.set_trampoline_start(probe.trampoline.start);
    entry.set_trampoline_end(probe.trampoline.end);
    entry.set_slot(probe.slot);
    entry.set_group(probe.group);
    entry.set_passes(probe.passes);
  }
}

Result<> Probes::restore(const SavedSpace& saved) {
  for (const SavedProbe& entry : saved.probes()) {
    if (entry.slot() >= stub::probes_max || probes_.size() == stub::probes_max ||
        entry.original().size() < entry.jump().size()) {
      return fail(EBADMSG, "the checkpoint's probes are damaged");
    }
    probes_[entry.site()] = {.original = entry.original(),
                             .jump = entry.jump(),
                             .trampoline = {entry.trampoline_start(), entry.trampoline_end()},
                             .slot = entry.slot(),
                             .group = entry.group(),
                             .passes = entry.passes()};
  }
  return {};
}

}  // namespace perdure::kernel
