#include "stub/copy.h"

#include "stub/linux.h"

asm(".text\n"
    "perdure_stub_copy: mov %rdx, %rcx\n"
    "perdure_stub_copying: rep movsb\n"
    "perdure_stub_copied: mov %rcx, %rax\n"
    "ret\n"
    "perdure_stub_probe: mov $1, %ecx; orb $0, (%rdi); orb $0, (%rsi)\n"
    "perdure_stub_probed: xor %eax, %eax\n"
    "ret");

/// Returns how many bytes are left.
extern "C" [[gnu::visibility("hidden")]] std::uint64_t perdure_stub_copy(std::uint64_t to,
                                                                         std::uint64_t from,
                                                                         std::uint64_t size);
/// Returns 0 if it can write to both.
extern "C" [[gnu::visibility("hidden")]] std::uint64_t perdure_stub_probe(std::uint64_t first,
                                                                          std::uint64_t last);
extern "C" [[gnu::visibility("hidden")]] const char perdure_stub_probed[];
extern "C" [[gnu::visibility("hidden")]] const char perdure_stub_copying[];
extern "C" [[gnu::visibility("hidden")]] const char perdure_stub_copied[];

namespace perdure::stub {

bool copy_carefully(std::uint64_t to, std::uint64_t from, std::uint64_t size) {
  return perdure_stub_copy(to, from, size) == 0;
}

bool is_readable(std::uint64_t address, std::uint64_t size) {
  char byte = 0;
  for (std::uint64_t next = address; next - address < size; next = (next | (page_bytes - 1)) + 1) {
    if (!copy_carefully(address_of(&byte), next, 1)) return false;
  }
  return true;
}

bool is_writable(std::uint64_t address, std::uint64_t size) {
  return perdure_stub_probe(address, address + size - 1) == 0;
}

bool end_faulty_copy(mcontext_t& frame) {
  greg_t& place = frame.gregs[REG_RIP];
  const auto at = static_cast<std::uint64_t>(place);
  if (at < address_of(perdure_stub_copying) || at >= address_of(perdure_stub_probed)) return false;
  place = static_cast<greg_t>(address_of(perdure_stub_copied));
  return true;
}

}  // namespace perdure::stub
