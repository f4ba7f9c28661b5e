#include "guest/code/cpuid_sites.h"

#include <Zydis/Zydis.h>

#include <algorithm>
#include <array>
#include <span>

#include "guest/code/elf_file.h"
#include "guest/code/xsave_sites.h"
#include "guest/host/host_features.h"
#include "guest/memory/map_commands.h"
#include "guest/memory/memory.h"

namespace perdure::guest {
namespace {

/// Decoding falls into step within a few instructions, and random bytes are this long without an
/// odd one about once in a million.
constexpr std::size_t ordinary_bytes_min = 256;
constexpr int instructions_since_eax_max = 16;

struct Decoded {
  std::size_t size = 1;
  /// A compiler might have made it.
  bool is_ordinary = false;
  bool names_eax = false;
};

Decoded decode(std::string_view code) {
  ZydisDecoder decoder{};
  ::ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction instruction{};
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
  if (code.starts_with(patched_cpuid_instruction)) return {patched_cpuid_instruction.size(), true};
  if (const auto patched = XsaveInstruction::decode_patched(code)) return {patched->size, true};
  if (!ZYAN_SUCCESS(::ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &instruction,
                                             operands.data()))) {
    return {};
  }
  const auto is_eax = [](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
           (operand.reg.value == ZYDIS_REGISTER_EAX || operand.reg.value == ZYDIS_REGISTER_RAX);
  };
  constexpr std::array odd{ZYDIS_CATEGORY_IO, ZYDIS_CATEGORY_IOSTRINGOP};
  return {.size = instruction.length,
          .is_ordinary = std::ranges::count(odd, instruction.meta.category) == 0 &&
                         instruction.meta.branch_type != ZYDIS_BRANCH_TYPE_FAR &&
                         !code.starts_with(std::string_view("\0\0", 2)),
          .names_eax = std::ranges::any_of(
              std::span(operands).first(instruction.operand_count_visible), is_eax)};
}

bool is_instruction_at(std::string_view code, std::size_t place, bool follows_eax) {
  std::size_t at = place - std::min(place, cpuid_context_bytes);
  std::size_t ordinary_from = at;
  int since_eax = instructions_since_eax_max;
  while (at < place) {
    const Decoded next = decode(code.substr(at));
    at += next.size;
    since_eax = next.names_eax ? 0 : since_eax + 1;
    if (next.is_ordinary) continue;
    ordinary_from = at;
    since_eax = instructions_since_eax_max;
  }
  if (at != place || (follows_eax && since_eax >= instructions_since_eax_max)) return false;
  while (at < ordinary_from + ordinary_bytes_min && at < code.size()) {
    const Decoded next = decode(code.substr(at));
    if (!next.is_ordinary) return false;
    at += next.size;
  }
  return true;
}

bool is_xsave_opcode_at(std::string_view code, std::size_t place) {
  if (!XsaveInstruction::decode(code.substr(place))) return false;
  const bool may_have_rex = place > 0 && (code[place - 1] & 0xf0) == 0x40;
  return is_instruction_at(code, place, false) ||
         (may_have_rex && is_instruction_at(code, place - 1, false));
}

/// `part` lies within `code`, which can all be read.
Result<std::vector<Address>> find_sites(HostProcess& host, Memory& memory, Range part, Range code) {
  const Address start = std::max(code.start, part.start - cpuid_context_bytes);
  const std::string bytes =
      TRY(memory.read_bytes(start, std::min(code.end, part.end + cpuid_context_bytes) - start));
  std::vector<Address> sites;
  const auto find = [&](std::string_view opcode, auto is_at) {
    // Its last byte is much the rarer.
    const std::size_t lead = opcode.size() - 1;
    for (std::size_t last = bytes.find(opcode.back(), part.start - start + lead);
         last < part.end - start + lead; last = bytes.find(opcode.back(), last + 1)) {
      if (std::string_view(bytes).substr(last - lead).starts_with(opcode) &&
          is_at(bytes, last - lead)) {
        sites.push_back(start + last - lead);
      }
    }
  };
  if (!HostFeatures::get().traps_cpuid) find(cpuid_instruction, is_cpuid_at);
  if (host.instructions().patches_xsave()) {
    for (const std::string_view opcode : xsave_opcodes) find(opcode, is_xsave_opcode_at);
  }
  return sites;
}

bool is_in_constants(HostProcess& host, const Region& region, Address site) {
  const auto& files = host.instructions().data_sections();
  if (!region.file || !files.contains(region.file->id)) return false;
  const std::uint64_t offset = region.file->offset + (site - region.range.start);
  return image::overlaps_any(files.at(region.file->id).get(), {offset, offset + 1});
}

}  // namespace

// The page stays executable, since other threads may be running.
Result<> make_fault(HostProcess& host, Memory& memory, Address site, int protection) {
  const Range page = image::page_at(page_floor(site));
  const Range first_byte{site, site + 1};
  TRY(memory.pages().before_write(first_byte));
  queue_protect(host, page, protection | PROT_WRITE);
  TRY(host.write({&first_byte, 1}, patched_cpuid_instruction.data()));
  queue_protect(host, page, protection);
  return {};
}

bool is_cpuid_at(std::string_view code, std::size_t place) {
  return is_instruction_at(code, place, true);
}

bool is_prefixed_opcode_at(std::string_view code, std::size_t place) {
  if (is_instruction_at(code, place, false)) return true;
  if (place > 0 && (code[place - 1] & 0xf0) == 0x40) {
    if (is_instruction_at(code, --place, false)) return true;
  }
  return place > 0 && code[place - 1] == '\x66' && is_instruction_at(code, place - 1, false);
}

void note_constants(HostProcess& host, const Region& region, const image::PinnedFile& file) {
  if (!host.instructions().patches_code() || !region.file || region.is_shared() ||
      (region.protection & PROT_EXEC) == 0) {
    return;
  }
  auto& sections = host.instructions().data_sections()[region.file->id];
  sections = std::async(std::launch::deferred, [file = file]() mutable {
    return ElfFile::data_sections(std::exchange(file, {}));
  });
  // Only a lazy file stays readable, and a restore must not wait for its server.
  if (!file.lazy) sections.wait();
}

Result<> patch_new_code(HostProcess& host, Memory& memory) {
  constexpr std::uint64_t part_bytes = 256 << 10;
  image::Ranges ranges = host.instructions().take_new_code();
  if (ranges.empty()) return {};
  for (const Range range : image::unite(std::move(ranges))) {
    for (const Region& piece : memory.layout().within(range)) {
      if ((piece.protection & (PROT_EXEC | PROT_WRITE)) != PROT_EXEC || piece.is_shared()) continue;
      const Region& whole = *memory.layout().find(piece.range.start);
      const Range code{whole.range.start, whole.end_of_backing()};
      const Address end = std::min(piece.range.end, code.end);
      for (Address next = piece.range.start; next < end; next += part_bytes) {
        const auto sites =
            TRY(find_sites(host, memory, {next, std::min(next + part_bytes, end)}, code));
        for (const Address site : sites) {
          if (!is_in_constants(host, whole, site))
            TRY(make_fault(host, memory, site, piece.protection));
        }
      }
    }
  }
  std::ignore = host.instructions().take_new_code();
  return {};
}

}  // namespace perdure::guest
