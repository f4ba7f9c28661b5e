#include "kernel/fast_path/counter_sites.h"

#include "guest/code/counter_patch.h"
#include "kernel/memory/code_patches.h"
#include "kernel/parallel_runs.h"

namespace perdure::kernel {
namespace {

using guest::CounterPatch;
using guest::Detour;

constexpr std::size_t sites_max = 1024;
/// The stub serves most reads by itself, so this stands for some hundreds of them. Every draw
/// stops.
constexpr std::uint32_t stops_before_patch = 4;
/// After so many jumps to a moved instruction, a patch costs more than it saves.
constexpr std::uint32_t faults_before_undoing = 256;

Result<> patch(System& system, Space& space, Address address, CounterSite& site) {
  if (!is_file_code(space, {address, address + Detour::code_bytes})) return fail(EACCES);
  halt_threads(system, space);
  space.notes.probes.remove(space, {address, address + Detour::code_bytes});
  const std::string code = code_for_detour(space, address);
  const std::optional<Detour> detour = CounterPatch::plan(address, code, space.memory().layout());
  if (!detour) return fail(ENOTSUP);
  TRY(install_detour(space, address, *detour));
  site.trampoline = detour->trampoline_address;
  site.original = code.substr(0, detour->jump.size());
  site.jump = detour->jump;
  return {};
}

}  // namespace

void on_counter_read(System& system, Thread& thread, Address site) {
  Space& space = *thread.process.space;
  std::map<Address, CounterSite>& sites = space.notes.counter_sites;
  if (sites.size() >= sites_max && !sites.contains(site)) return;
  CounterSite& known = sites[site];
  if (known.stops == stops_before_patch) return;
  if (++known.stops == stops_before_patch) std::ignore = patch(system, space, site, known);
}

bool follow_moved_instruction(System& system, Thread& thread) {
  Space& space = *thread.process.space;
  const Address place = thread.registers.rip;
  std::map<Address, CounterSite>& sites = space.notes.counter_sites;
  auto found = sites.upper_bound(place - Detour::jump_bytes);
  while (found != sites.end() && found->first < place && found->second.trampoline == 0) ++found;
  if (found == sites.end() || found->first >= place) return false;
  auto& [address, site] = *found;
  // Other code may have been mapped there since. Or the fault came just before the patch was
  // undone.
  const Result<std::string> code = space.memory().read_bytes(address, site.jump.size());
  if (!code || (*code != site.jump && *code != site.original)) return false;
  thread.registers.rip =
      site.trampoline + CounterPatch::moved_offset(site.original, place - address);
  if (++site.faults == faults_before_undoing &&
      is_file_code(space, {address, address + site.jump.size()})) {
    halt_threads(system, space);
    std::ignore = write_code(space, address, site.original);
  }
  return true;
}

}  // namespace perdure::kernel
