#include "kernel/counter_sites.h"

#include <sys/mman.h>

#include "guest/counter_patch.h"
#include "kernel/parallel_runs.h"

namespace perdure::kernel {
namespace {

using guest::CounterPatch;

constexpr int code_protection = PROT_READ | PROT_EXEC;
constexpr std::size_t sites_max = 1024;
/// The stub serves most reads by itself, so this stands for some hundreds of them.
constexpr std::uint32_t stops_before_patch = 4;
/// After so many jumps to a moved instruction, a patch costs more than it saves.
constexpr std::uint32_t faults_before_undoing = 256;

Result<> write_code(System& system, Space& space, Address address, std::string_view bytes) {
  const guest::Region* region = space.memory().layout().find(address);
  // Generated code may be moved or rewritten.
  if (region == nullptr || region->protection != code_protection || region->is_shared() ||
      region->range.end < address + bytes.size() ||
      !(region->file || space.notes.marked(Mark::copied).contains(address))) {
    return fail(EACCES);
  }
  halt_threads(system, space);
  const Address start = guest::page_floor(address);
  const std::uint64_t size = address + bytes.size() - start;
  TRY(space.memory().protect(start, size, PROT_READ | PROT_WRITE));
  TRY(space.memory().write(address, bytes));
  return space.memory().protect(start, size, code_protection);
}

Result<> patch(System& system, Space& space, Address address, CounterSite& site) {
  guest::Memory& memory = space.memory();
  if (memory.layout().regions().size() > guest::regions_max / 2) return fail(ENOMEM);
  const std::string code = TRY(
      memory.read_bytes(address, memory.accessible(address, CounterPatch::code_bytes, PROT_READ)));
  const std::optional<CounterPatch> plan = CounterPatch::plan(address, code, memory.layout());
  if (!plan) return fail(ENOTSUP);
  TRY(write_code(system, space, address, plan->jump));

  // The rest fails only if the address space is lost.
  const Address start = guest::page_floor(plan->trampoline_address);
  const std::uint64_t size = plan->trampoline_address + plan->trampoline.size() - start;
  TRY(space.map({start, size, PROT_READ | PROT_WRITE, guest::Placement::fixed_if_free}));
  TRY(memory.write(plan->trampoline_address, plan->trampoline));
  site.trampoline = plan->trampoline_address;
  site.original = code.substr(0, CounterPatch::jump_bytes);
  site.jump = plan->jump;
  return memory.protect(start, size, code_protection);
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
  auto found = sites.upper_bound(place - CounterPatch::jump_bytes);
  while (found != sites.end() && found->first < place && found->second.trampoline == 0) ++found;
  if (found == sites.end() || found->first >= place) return false;
  auto& [address, site] = *found;
  // Other code may have been mapped there since. Or the fault came just before the patch was
  // undone.
  const Result<std::string> code = space.memory().read_bytes(address, CounterPatch::jump_bytes);
  if (!code || (*code != site.jump && *code != site.original)) return false;
  thread.registers.rip = site.trampoline + CounterPatch::moved_offset(place - address);
  if (++site.faults == faults_before_undoing)
    std::ignore = write_code(system, space, address, site.original);
  return true;
}

}  // namespace perdure::kernel
