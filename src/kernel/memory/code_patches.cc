#include "kernel/memory/code_patches.h"

#include <sys/mman.h>

#include "kernel/memory/space.h"

namespace perdure::kernel {
namespace {

constexpr int code_protection = PROT_READ | PROT_EXEC;

}  // namespace

bool is_file_code(const Space& space, guest::Range bytes) {
  const guest::Region* region = space.memory().layout().find(bytes.start);
  return region != nullptr && region->protection == code_protection && !region->is_shared() &&
         region->range.end >= bytes.end &&
         (region->file || space.notes.marked(Mark::copied).contains(bytes.start));
}

std::string code_for_detour(Space& space, Address address) {
  guest::Memory& memory = space.memory();
  return memory
      .read_bytes(address, memory.accessible(address, guest::Detour::code_bytes, PROT_READ))
      .value_or("");
}

Result<> write_code(Space& space, Address address, std::string_view bytes) {
  const guest::Region* region = space.memory().layout().find(address);
  if (region == nullptr) return fail(EFAULT);
  const int protection = region->protection;
  if ((protection & PROT_WRITE) != 0) return space.memory().write(address, bytes);
  const Address start = guest::page_floor(address);
  const std::uint64_t size = address + bytes.size() - start;
  TRY(space.memory().protect(start, size, PROT_READ | PROT_WRITE));
  TRY(space.memory().write(address, bytes));
  return space.memory().protect(start, size, protection);
}

Result<> install_detour(Space& space, Address site, const guest::Detour& detour) {
  if (space.memory().layout().regions().size() > guest::regions_max / 2) return fail(ENOMEM);
  const Address start = guest::page_floor(detour.trampoline_address);
  const std::uint64_t size = detour.trampoline_address + detour.trampoline.size() - start;
  TRY(space.map({start, size, PROT_READ | PROT_WRITE, guest::Placement::fixed_if_free}));
  TRY(space.memory().write(detour.trampoline_address, detour.trampoline));
  TRY(space.memory().protect(start, size, code_protection));
  return write_code(space, site, detour.jump);
}

}  // namespace perdure::kernel
