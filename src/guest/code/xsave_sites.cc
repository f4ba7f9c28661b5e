#include "guest/code/xsave_sites.h"

#include <Zydis/Zydis.h>

#include <string>

#include "guest/code/instruction.h"

namespace perdure::guest {
namespace {

using Kind = XsaveInstruction::Kind;

struct Decoded {
  ZydisDecodedInstruction instruction{};
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
};

std::optional<Decoded> decode_any(std::string_view code) {
  ZydisDecoder decoder{};
  ::ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  Decoded decoded;
  if (!ZYAN_SUCCESS(::ZydisDecoderDecodeFull(&decoder, code.data(), code.size(),
                                             &decoded.instruction, decoded.operands.data()))) {
    return std::nullopt;
  }
  return decoded;
}

std::optional<Kind> kind_of(ZydisMnemonic mnemonic) {
  switch (mnemonic) {
    case ZYDIS_MNEMONIC_XSAVE:
    case ZYDIS_MNEMONIC_XSAVE64:
    case ZYDIS_MNEMONIC_XSAVEOPT:
    case ZYDIS_MNEMONIC_XSAVEOPT64:
      return Kind::save;
    case ZYDIS_MNEMONIC_XRSTOR:
    case ZYDIS_MNEMONIC_XRSTOR64:
      return Kind::restore;
    case ZYDIS_MNEMONIC_XGETBV:
      return Kind::get_features;
    default:
      return std::nullopt;
  }
}

}  // namespace

std::optional<XsaveInstruction> XsaveInstruction::decode(std::string_view code,
                                                         const stub::Registers& registers) {
  const std::optional<Decoded> decoded = decode_any(code);
  const std::optional<Kind> kind = decoded ? kind_of(decoded->instruction.mnemonic) : std::nullopt;
  if (!decoded || !kind) return std::nullopt;
  XsaveInstruction found{*kind, decoded->instruction.length};
  if (kind == Kind::get_features) return found;

  const auto value_of = [&](ZydisRegister name) -> std::uint64_t {
    if (name == ZYDIS_REGISTER_NONE) return 0;
    if (name == ZYDIS_REGISTER_RIP) return registers.rip + found.size;
    return registers.*numbered_registers.at(static_cast<std::uint8_t>(::ZydisRegisterGetId(name)));
  };
  const auto& operand = decoded->operands.front().mem;
  found.address =
      value_of(operand.base) + value_of(operand.index) * operand.scale + operand.disp.value;
  return found;
}

// Only REX may come before the opcode, since no other prefix is patched.
std::optional<XsaveInstruction> XsaveInstruction::decode_patched(std::string_view code,
                                                                 const stub::Registers& registers) {
  const std::size_t opcode = !code.empty() && (code.front() & 0xf0) == 0x40 ? 1 : 0;
  if (!code.substr(opcode).starts_with('\xf4')) return std::nullopt;
  std::string original(code.substr(0, bytes_max));
  original[opcode] = '\x0f';
  return decode(original, registers);
}

std::optional<unsigned> register_set_needed_by(std::string_view code) {
  const std::optional<Decoded> decoded = decode_any(code);
  if (!decoded) return std::nullopt;
  const ZydisISAExt extension = decoded->instruction.meta.isa_ext;
  if (extension == ZYDIS_ISA_EXT_AVX512EVEX || extension == ZYDIS_ISA_EXT_AVX512VEX) return 5;
  if (extension == ZYDIS_ISA_EXT_PKU) return 9;
  return std::nullopt;
}

}  // namespace perdure::guest
