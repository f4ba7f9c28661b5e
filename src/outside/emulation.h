#pragma once

#include <cstdint>

namespace perdure::outside {

/// Rises once in each release that would replay an earlier release's log differently.
inline constexpr std::uint32_t emulation_version = 7;
/// That of release 0.1.0. Logs of every version since are replayed as they were recorded.
inline constexpr std::uint32_t oldest_emulation_version = 2;

/// One way in which older versions behaved differently. quirks.h lists them all.
struct Quirk {
  /// The last version that had it. All earlier ones had it too.
  std::uint32_t until;
};

/// The version of the kernel's behaviour that a log was recorded under. A process whose version is
/// old keeps it until that log has been replayed, and is then converted.
class Emulation {
 public:
  constexpr Emulation() = default;
  constexpr explicit Emulation(std::uint32_t version) : version_(version) {}

  [[nodiscard]] constexpr std::uint32_t version() const { return version_; }
  [[nodiscard]] constexpr bool is_current() const { return version_ == emulation_version; }
  [[nodiscard]] constexpr bool has(Quirk quirk) const { return version_ <= quirk.until; }

 private:
  std::uint32_t version_ = emulation_version;
};

}  // namespace perdure::outside
