#include "guest/code/random_sites.h"

#include "guest/code/cpuid_sites.h"
#include "guest/code/instruction.h"
#include "guest/memory/map_commands.h"
#include "guest/memory/memory.h"
#include "image/lazy_file.h"

namespace perdure::guest {
namespace {

constexpr std::string_view patched_opcode = "\xf4\xc7";
constexpr std::uint64_t carry_flag = 1;
constexpr std::uint64_t arithmetic_flags = 0x8d5;

}  // namespace

Result<> patch_random_sites(HostProcess& host, Memory& memory, const Region& region,
                            const image::PinnedFile& file) {
  // A replay might find no survey of a large lazy file, or of a server's.
  const bool may_lack_survey =
      file.lazy && (!file.lazy->is_local() || file.size >= image::LazyFile::large_bytes_min);
  if (!region.file || may_lack_survey || region.is_shared() ||
      region.protection != (PROT_READ | PROT_EXEC))
    return {};
  const auto survey = host.survey_of(region.file->id, file);
  if (survey->is_unread) return host.lose({EIO, "cannot read a library that the program maps"});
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
    draw.has_size_prefix_ = true;
    ++draw.size_;
  }
  if (draw.size_ < code.size() && (code[draw.size_] & 0xf0) == 0x40) {
    const char rex = draw.rex_ = code[draw.size_++];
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

std::string RandomDraw::as_load() const {
  constexpr unsigned rsp = 4;
  if (register_ == rsp) return "";
  std::string load = has_size_prefix_ ? "\x66" : "";
  if (rex_ != 0) load += static_cast<char>((rex_ & 0x48) | (register_ >> 3 << 2));
  return load + '\x8b' + static_cast<char>((register_ & 7) << 3 | rsp) + '\x24';
}

void RandomDraw::perform(stub::Registers& registers, std::uint64_t number) const {
  std::uint64_t& target = registers.*numbered_registers.at(register_);
  const std::uint64_t kept = bits_ == 16 ? target >> 16 << 16 : 0;
  target = kept | number >> (64 - bits_);
  registers.rflags = (registers.rflags & ~arithmetic_flags) | carry_flag;
  registers.rip += size_;
}

}  // namespace perdure::guest
