#include "kernel/identity.h"

#include <algorithm>
#include <cctype>

#include "base/hash.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Leaves room for the digits in the 63 characters of a DNS label.
constexpr std::size_t name_letters_max = 46;
constexpr std::size_t host_digits = 16;

/// IDs are dealt out in slots, of which there is a prime number.
constexpr std::uint64_t slot_ids = 64;
constexpr std::uint64_t slot_count = 65521;
constexpr std::uint64_t first_slot = process_id_limit / slot_ids - slot_count;
static_assert(first_slot * slot_ids >= lowest_process_id);
/// The golden section of the slots, which keeps any few consecutive numbers far apart.
constexpr std::uint64_t slot_stride = 40494;
/// Numbers go round the slots. Each round but the first has one ID of a slot to itself.
constexpr std::uint64_t rounds = 16;

std::string host_name_of(std::string_view name, std::string_view digits) {
  std::string label;
  for (const unsigned char letter : name.substr(0, name_letters_max)) {
    if (std::isalnum(letter) != 0) {
      label += static_cast<char>(std::tolower(letter));
    } else if (!label.empty()) {
      label += '-';
    }
  }
  return label.append(label.empty() ? "" : "-").append(digits.substr(0, host_digits));
}

/// Programs that share a folder often tell their files apart by pid alone. Random ones would
/// collide in a large fleet, so names that differ only in their last number get different ones.
int first_process_of(std::string_view name, std::uint64_t chance, outside::Emulation emulation) {
  const std::size_t stem = name.find_last_not_of("0123456789") + 1;
  std::uint64_t number = 0;
  for (const char digit : name.substr(stem))
    number = (number * 10 + (digit - '0')) % (slot_count * rounds);
  const std::uint64_t start = hash64(name.substr(0, stem), stem < name.size() ? 1 : 0) % slot_count;
  const std::uint64_t slot = first_slot + (start + number * slot_stride) % slot_count;
  const std::uint64_t round = number / slot_count;
  std::uint64_t place = round == 0 ? chance % (slot_ids - (rounds - 1)) + (rounds - 1) : round - 1;
  if (emulation.has(quirk::one_round_of_ids)) place = chance % slot_ids;
  return static_cast<int>(slot * slot_ids + place);
}

}  // namespace

Identity Identity::of(ProcessId process, std::string_view name, outside::Emulation emulation) {
  // Hashed, since a program may publish these, and servers know a process by its ID.
  const Uid<Identity> machine{hash64(process.bytes(), 1), hash64(process.bytes(), 2)};
  return {host_name_of(name, machine.hex()), first_process_of(name, machine.low, emulation),
          machine.hex()};
}

}  // namespace perdure::kernel
