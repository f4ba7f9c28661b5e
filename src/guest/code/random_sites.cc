#include "guest/code/random_sites.h"

#include <array>

#include "guest/code/cpuid_sites.h"
#include "guest/memory/map_commands.h"
#include "guest/memory/memory.h"

namespace perdure::guest {
namespace {

constexpr std::string_view patched_opcode = "\xf4\xc7";
constexpr std::uint64_t carry_flag = 1;
constexpr std::uint64_t arithmetic_flags = 0x8d5;

}  // namespace

Result<> patch_random_sites(HostProcess& host, Memory& memory, const Region& region,
                            const image::PinnedFile& file) {
  // A replay might find no survey of a lazy file.
  if (!region.file || file.lazy || region.is_shared() ||
      region.protection != (PROT_READ | PROT_EXEC))
    return {};
  const auto survey = host.survey_of(region.file->id, file);
  for (const std::uint64_t site : survey->random_sites) {
    const std::uint64_t place = site - region.file->offset;
    if (place < region.range.size())
      TRY(make_fault(host, memory, region.range.start + place, region.protection));
  }
  return {};
}

std::optional<RandomDraw> RandomDraw::decode(std::string_view code) {
  RandomDraw draw;
  if (code.starts_with('\x66')) {
    draw.bits_ = 16;
    ++draw.size_;
  }
  if (draw.size_ < code.size() && (code[draw.size_] & 0xf0) == 0x40) {
    const char rex = code[draw.size_++];
    if ((rex & 8) != 0) draw.bits_ = 64;
    if ((rex & 1) != 0) draw.register_ = 8;
  }
  code.remove_prefix(draw.size_);
  if (!code.starts_with(patched_opcode) || code.size() == patched_opcode.size() ||
      !names_random_register(code[patched_opcode.size()])) {
    return std::nullopt;
  }
  draw.register_ += code[patched_opcode.size()] & 7;
  draw.size_ += patched_opcode.size() + 1;
  return draw;
}

void RandomDraw::perform(stub::Registers& registers, std::uint64_t number) const {
  using R = stub::Registers;
  constexpr std::array all{&R::rax, &R::rcx, &R::rdx, &R::rbx, &R::rsp, &R::rbp, &R::rsi, &R::rdi,
                           &R::r8,  &R::r9,  &R::r10, &R::r11, &R::r12, &R::r13, &R::r14, &R::r15};
  std::uint64_t& target = registers.*all.at(register_);
  const std::uint64_t kept = bits_ == 16 ? target >> 16 << 16 : 0;
  target = kept | number >> (64 - bits_);
  registers.rflags = (registers.rflags & ~arithmetic_flags) | carry_flag;
  registers.rip += size_;
}

}  // namespace perdure::guest
