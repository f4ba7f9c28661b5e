#include "guest/code/detour.h"

#include <bitset>
#include <utility>
#include <vector>

namespace perdure::guest {
namespace {

using Flow = Instruction::Flow;

/// Each is a whole instruction, and raises a general protection fault.
constexpr std::string_view privileged_bytes = "\xf4\xfa\xfb\x6c\x6d\x6e\x6f\xec\xed\xee\xef";
/// No mapping is placed here, and the first stack never reaches it.
constexpr Range spare_range{placement_top, placement_top + 0x7000'0000};

/// The instructions that begin within the jump.
struct Displaced {
  std::size_t end = 0;
  std::bitset<Detour::jump_bytes> starts;
  std::vector<Instruction> instructions;
};

std::optional<Displaced> decode(Address site, std::string_view code, std::size_t from) {
  Displaced displaced{.end = from};
  while (displaced.end < Detour::jump_bytes) {
    const auto next = Instruction::decode(site + displaced.end, code.substr(displaced.end));
    if (!next || next->flow == Flow::other) return std::nullopt;
    displaced.starts.set(displaced.end);
    displaced.end += next->size;
    displaced.instructions.push_back(*next);
    // A branch grows when it moves, so it must be the last.
    if (next->flow != Flow::next && displaced.end < Detour::jump_bytes) return std::nullopt;
  }
  return displaced;
}

/// The jump's offset. Above the site, anywhere but `spare_range` could be in the heap's way.
std::optional<std::int32_t> find_place(Address site, const Displaced& displaced, std::size_t size,
                                       const MemoryMap& map) {
  for (std::int32_t tries = 0; tries <= UINT16_MAX; ++tries) {
    // Upwards first, and then downwards.
    const std::int32_t offset = (tries <= INT16_MAX ? tries : INT16_MAX - tries) * 0x10000 + 0xf4f4;
    const auto is_safe = [&](std::size_t place) {
      return !displaced.starts[place] ||
             privileged_bytes.contains(static_cast<char>(offset >> 8 * (place - 1)));
    };
    const Address start = site + Detour::jump_bytes + offset;
    const Range pages{page_floor(start), page_ceil(start + size)};
    const Range bounds = offset < 0 ? Range{user_range.start, site} : spare_range;
    if (bounds.start <= pages.start && pages.start < pages.end && pages.end <= bounds.end &&
        is_safe(3) && is_safe(4) && map.is_free(pages)) {
      return offset;
    }
  }
  return std::nullopt;
}

/// Writes instructions for another address.
class Relocator {
 public:
  Relocator(Address start, std::string_view prologue) : start_(start), code_(prologue) {}

  void add(const Instruction& instruction, Address from, std::string_view bytes) {
    if (instruction.flow == Flow::jump) return add_jump("\xe9", instruction.target);
    if (instruction.flow == Flow::branch) {
      return add_jump({'\x0f', static_cast<char>(0x80 | instruction.condition)},
                      instruction.target);
    }
    const std::size_t place = code_.size();
    code_ += bytes;
    if (instruction.rip_offset_at == 0) return;
    std::int32_t old = 0;
    bytes.copy(reinterpret_cast<char*>(&old), sizeof old, instruction.rip_offset_at);
    code_.replace(place + instruction.rip_offset_at, sizeof old,
                  offset(start_ + place, from + old));
  }

  void add_jump(const std::string& opcode, Address target) {
    code_ += opcode;
    code_ += offset(start_ + code_.size() + sizeof(std::int32_t), target);
  }

  /// Nothing if an offset does not reach.
  [[nodiscard]] std::optional<std::string> code() const {
    return reaches_ ? std::optional(code_) : std::nullopt;
  }

 private:
  std::string offset(Address from, Address to) {
    const auto distance = static_cast<std::int64_t>(to - from);
    reaches_ = reaches_ && std::in_range<std::int32_t>(distance);
    return operand_bytes(static_cast<std::int32_t>(distance));
  }

  Address start_;
  std::string code_;
  bool reaches_ = true;
};

}  // namespace

std::optional<Detour> Detour::plan(Address site, std::string_view code, std::size_t replaced_bytes,
                                   std::string_view prologue, const MemoryMap& map) {
  const std::optional<Displaced> displaced = decode(site, code, replaced_bytes);
  if (!displaced) return std::nullopt;
  const auto offset = find_place(site, *displaced, prologue.size() + code_bytes + jump_bytes, map);
  if (!offset) return std::nullopt;

  const Address address = site + jump_bytes + *offset;
  Relocator relocator(address, prologue);
  for (std::size_t at = replaced_bytes; const Instruction& next : displaced->instructions) {
    relocator.add(next, site + at, code.substr(at, next.size));
    at += next.size;
  }
  relocator.add_jump("\xe9", site + displaced->end);
  std::optional<std::string> trampoline = relocator.code();
  if (!trampoline) return std::nullopt;
  std::string jump = "\xe9" + operand_bytes(*offset);
  jump.resize(displaced->end, '\x90');
  return Detour{std::move(jump), address, std::move(*trampoline)};
}

}  // namespace perdure::guest
