#pragma once

#include <cstdint>
#include <span>
#include <vector>

/// Which pages to store again, so that neither a restore nor the disk space grows with age.
///
/// A restore reads the hot blobs whole, so they may hold only so much that the program does not
/// want. Cold blobs are read later, and are tidied only to save space.
///
/// A new working set lies in cold blobs, and most of it soon moves by being written. So while there
/// may be shortcuts, it is only *borrowed* at first, and what is left of it moves later.
namespace perdure::image {

/// A blob of its own costs about as much as this many more pages in another.
inline constexpr std::size_t pages_per_read = 4;
/// A store with more live pages in hot blobs has no shortcuts.
inline constexpr std::size_t shortcut_pages_max = 2048;

struct Tally {
  bool is_hot = false;
  std::uint32_t stored = 0;
  std::uint32_t live = 0;
  /// The live pages that the program has used lately.
  std::uint32_t wanted = 0;
  /// How many saves there have been since it last lost a page.
  std::uint32_t quiet_saves = 0;
  /// The size of the patches to its live pages, which moving those would end.
  std::uint32_t patch_bytes = 0;
  /// It has yet to be handed over.
  bool is_fresh = false;
  /// It is hot, and is the wanted part of a cold blob. The rest of that counts as dead here.
  bool is_borrowed = false;
  /// How many saves have listed it in this life.
  std::uint32_t saves = 0;
};

/// By place among the tallies.
struct Tidying {
  /// All their live pages move.
  std::vector<std::uint32_t> emptied;
  /// Cold ones whose wanted pages move.
  std::vector<std::uint32_t> skimmed;
  /// Cold ones whose wanted pages stay, and are listed as a borrowed blob for a shortcut to bypass.
  std::vector<std::uint32_t> lent;
  /// More should have moved than was allowed.
  bool is_cut_short = false;
  /// How many pages move.
  std::size_t moves = 0;
};

enum class Effort : std::uint8_t {
  /// Moves only what keeps the space and the number of blobs bounded.
  frugal,
  /// Also keeps the working set together.
  usual,
  /// Also reclaims what little is dead in cold blobs.
  thorough,
};

/// `incoming` wanted pages are about to be stored, and `patched` more were written. Tallies with no
/// live pages are ignored. Shortcuts keep dead pages from a restore, so more of those may stay.
[[nodiscard]] Tidying plan_tidying(std::span<const Tally> tallies, std::size_t incoming,
                                   std::size_t moves_max, Effort effort, std::size_t patched = 0,
                                   bool has_shortcuts = false);
/// The hot blobs that a new shortcut should bypass, so that a restore reads as little as if they
/// were emptied. Each older shortcut has one tally, in place of the blobs that it bypasses.
[[nodiscard]] Tidying plan_shortcut(std::span<const Tally> tallies, std::size_t written,
                                    std::size_t moves_max);

}  // namespace perdure::image
