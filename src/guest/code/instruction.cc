#include "guest/code/instruction.h"

#include <Zydis/Zydis.h>

#include <algorithm>
#include <array>

namespace perdure::guest {
namespace {

Instruction::Flow flow_of(const ZydisDecodedInstruction& decoded) {
  using enum Instruction::Flow;
  if (decoded.raw.imm[0].is_relative != 0) {
    if (decoded.mnemonic == ZYDIS_MNEMONIC_JMP) return jump;
    const int row = decoded.opcode_map == ZYDIS_OPCODE_MAP_0F ? 0x80 : 0x70;
    return (decoded.opcode & 0xf0) == row ? branch : other;
  }
  constexpr std::array categories{ZYDIS_CATEGORY_SYSCALL, ZYDIS_CATEGORY_INTERRUPT,
                                  ZYDIS_CATEGORY_SYSTEM,  ZYDIS_CATEGORY_RET,
                                  ZYDIS_CATEGORY_IO,      ZYDIS_CATEGORY_IOSTRINGOP};
  constexpr std::array mnemonics{ZYDIS_MNEMONIC_CPUID, ZYDIS_MNEMONIC_UD0, ZYDIS_MNEMONIC_UD1,
                                 ZYDIS_MNEMONIC_UD2};
  const bool is_other = decoded.meta.branch_type != ZYDIS_BRANCH_TYPE_NONE ||
                        std::ranges::count(categories, decoded.meta.category) > 0 ||
                        std::ranges::count(mnemonics, decoded.mnemonic) > 0;
  return is_other ? other : next;
}

}  // namespace

std::optional<Instruction> Instruction::decode(image::Address address, std::string_view code) {
  ZydisDecoder decoder{};
  ::ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction decoded{};
  if (!ZYAN_SUCCESS(
          ::ZydisDecoderDecodeInstruction(&decoder, nullptr, code.data(), code.size(), &decoded))) {
    return std::nullopt;
  }
  const bool is_relative = (decoded.attributes & ZYDIS_ATTRIB_IS_RELATIVE) != 0;
  return Instruction{.size = decoded.length,
                     .flow = flow_of(decoded),
                     .target = address + decoded.length + decoded.raw.imm[0].value.u,
                     .condition = static_cast<std::uint8_t>(decoded.opcode & 0xf),
                     .rip_offset_at = is_relative ? decoded.raw.disp.offset : 0U,
                     .interests_hotspot = is_relative || decoded.raw.imm[0].size != 0 ||
                                          decoded.mnemonic == ZYDIS_MNEMONIC_NOP ||
                                          decoded.mnemonic == ZYDIS_MNEMONIC_TEST};
}

}  // namespace perdure::guest
