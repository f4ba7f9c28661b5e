#include "guest/cpu/xsave_layout.h"

#include <algorithm>
#include <cstring>
#include <vector>

namespace perdure::guest {
namespace {

using Place = XsaveLayout::Place;

constexpr unsigned x87 = 0;
constexpr unsigned sse = 1;
/// No program can allocate a key, so the register's value has no effect.
constexpr unsigned protection_keys = 9;
constexpr Place mxcsr{8, XsaveLayout::mxcsr_offset};

constexpr bool has(std::uint64_t mask, unsigned bit) { return (mask >> bit & 1) != 0; }

std::uint64_t features_in_use(std::string_view area) {
  std::uint64_t features = 0;
  std::memcpy(&features, &area[XsaveLayout::features_in_use_offset], sizeof features);
  return features;
}

void set_features_in_use(std::string& area, std::uint64_t features) {
  std::memcpy(&area[XsaveLayout::features_in_use_offset], &features, sizeof features);
}

bool is_zero(std::string_view bytes) { return bytes.find_first_not_of('\0') == bytes.npos; }

std::string_view part_of(std::string_view area, Place place) {
  return area.substr(place.offset, place.size);
}

std::vector<Place> parts_of(const XsaveLayout& layout, unsigned bit) {
  if (bit == x87) return {{24, 0}, {128, 32}};
  if (bit == sse) return {{256, 160}};
  return {layout.places.at(bit)};
}

/// Between two areas of one layout. A set that is not in use is in its initial state.
void copy_sets(const XsaveLayout& layout, std::string_view from, std::uint64_t mask,
               std::string& to) {
  mask &= layout.frame_features();
  const std::uint64_t in_use = features_in_use(from) & mask;
  for (unsigned bit = 0; bit < layout.places.size(); ++bit) {
    if (!has(mask, bit)) continue;
    for (const Place part : parts_of(layout, bit)) {
      to.replace(part.offset, part.size,
                 has(in_use, bit) ? part_of(from, part) : std::string(part.size, '\0'));
    }
  }
  if (has(mask & ~in_use, x87)) {
    std::memcpy(&to[XsaveLayout::control_word_offset], &XsaveLayout::initial_control_word,
                sizeof XsaveLayout::initial_control_word);
  }
  if (has(mask, sse) || has(mask, XsaveLayout::avx))
    to.replace(mxcsr.offset, mxcsr.size, part_of(from, mxcsr));
  set_features_in_use(to, (features_in_use(to) & ~mask) | in_use);
}

}  // namespace

std::size_t XsaveLayout::bytes_for(std::uint64_t mask) const {
  std::size_t end = bytes_through_header;
  for (unsigned bit = avx; bit < places.size(); ++bit) {
    if (has(mask & frame_features(), bit))
      end = std::max(end, std::size_t{places.at(bit).offset} + places.at(bit).size);
  }
  return end;
}

Result<std::string> XsaveLayout::convert(std::string_view area, const XsaveLayout& to) const {
  std::string converted(area.substr(0, bytes_through_header));
  converted.resize(to.frame_bytes());
  const std::uint64_t in_use = features_in_use(area) & frame_features();
  for (unsigned bit = avx; bit < places.size(); ++bit) {
    if (!has(in_use, bit)) continue;
    const std::string_view registers = part_of(area, places.at(bit));
    if (has(to.frame_features(), bit) && to.places.at(bit).size == registers.size()) {
      converted.replace(to.places.at(bit).offset, registers.size(), registers);
    } else if (bit != protection_keys && !is_zero(registers)) {
      return fail(ENOTSUP, "{}", name_of_register_set(bit));
    }
  }
  set_features_in_use(converted, in_use & to.frame_features());
  return converted;
}

void XsaveLayout::save(std::string_view frame, std::uint64_t mask, std::string& memory) const {
  copy_sets(*this, frame, mask, memory);
}

Result<> XsaveLayout::restore(std::string_view memory, std::uint64_t mask,
                              std::string& frame) const {
  constexpr Place checked_header{16, reserved_header_offset};
  if ((features_in_use(memory) & ~features) != 0 || !is_zero(part_of(memory, checked_header)))
    return fail(EINVAL);
  copy_sets(*this, memory, mask, frame);
  return {};
}

std::string name_of_register_set(unsigned bit) {
  if (bit == XsaveLayout::avx) return "AVX";
  if (bit >= 5 && bit <= 7) return "AVX-512";
  if (bit == 3 || bit == 4) return "MPX";
  if (bit == protection_keys) return "protection key";
  if (bit == 17 || bit == 18) return "AMX";
  if (bit == 19) return "APX";
  return fmt::format("XSAVE component {}", bit);
}

}  // namespace perdure::guest
