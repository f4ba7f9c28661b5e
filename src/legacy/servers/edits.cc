#include "legacy/servers/edits.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/hash.h"

namespace perdure::servers::storage {
namespace {

/// A power cut keeps all or none of what one write put into one sector.
constexpr std::int64_t sector_bytes = 512;
constexpr std::int64_t digested_bytes_max = 64 << 10;

/// By offset, bytes of a file within which no edit starts or ends, and no sector.
using Stretches = std::map<std::int64_t, std::string>;

std::vector<std::int64_t> borders_of(Edits edits) {
  std::vector<std::int64_t> borders{INT64_MAX};
  for (const Edit& edit : edits) {
    const Intent& intent = edit.intent;
    borders.insert(borders.end(), {intent.offset(), intent.offset() + std::ssize(intent.replaced()),
                                   end_of(intent)});
  }
  std::ranges::sort(borders);
  return borders;
}

/// Removes those that equal their part of `bytes`, which stood at `offset`.
void explain(Stretches& strange, std::int64_t offset, std::string_view bytes) {
  for (auto next = strange.lower_bound(offset);
       next != strange.end() && next->first < offset + std::ssize(bytes);) {
    const bool is_same = bytes.substr(next->first - offset, next->second.size()) == next->second;
    next = is_same ? strange.erase(next) : std::next(next);
  }
}

}  // namespace

bool Piece::can_leave(std::string_view present) const {
  // A power cut leaves zeros where it took a page.
  const auto is_ours = [](char found, char wanted) { return found == wanted || found == 0; };
  return std::equal(present.begin(), present.end(), bytes.begin(), is_ours);
}

std::vector<Piece> surviving_pieces(Edits edits) {
  std::vector<Piece> pieces;
  // By start, the ends of the ranges that later edits have settled.
  std::map<std::int64_t, std::int64_t> settled;
  for (const Edit& edit : std::views::reverse(edits)) {
    const Intent& intent = edit.intent;
    if (!is_write(intent) && intent.kind() != Intent::TRUNCATE) continue;
    const std::int64_t from = intent.offset();
    const std::int64_t to = is_write(intent) ? from + std::ssize(intent.data()) : INT64_MAX;
    const auto add = [&](std::int64_t start, std::int64_t end) {
      if (!is_write(intent) || start >= end) return;
      pieces.push_back(
          {&intent, start, std::string_view(intent.data()).substr(start - from, end - start)});
    };
    auto next = settled.upper_bound(from);
    if (next != settled.begin() && std::prev(next)->second >= from) --next;
    std::int64_t first = from;
    std::int64_t reached = from;
    for (; next != settled.end() && next->first <= to; next = settled.erase(next)) {
      add(reached, next->first);
      first = std::min(first, next->first);
      reached = std::max(reached, next->second);
    }
    add(reached, to);
    settled[first] = std::max(reached, to);
  }
  std::ranges::sort(pieces, {}, &Piece::offset);
  return pieces;
}

Sizes sizes_in(Edits edits) {
  Sizes sizes;
  for (const Edit& edit : edits) {
    const Intent& intent = edit.intent;
    if (!changes_bytes(intent)) continue;
    if (intent.has_found()) {
      sizes.least = std::min(sizes.least, intent.found().size());
      sizes.most = std::max(sizes.most, intent.found().size());
    } else if (intent.kind() != Intent::APPEND) {
      sizes.most = INT64_MAX;
    }
    if (intent.kind() != Intent::WRITE) sizes.least = std::min(sizes.least, intent.offset());
    sizes.most = std::max(sizes.most, end_of(intent));
    if (cuts(intent)) sizes.cut = std::min(sizes.cut, intent.offset());
  }
  return sizes;
}

Result<std::set<std::int64_t>> find_foreign(Edits edits, const Inode& file, Doubt doubt) {
  const std::vector<std::int64_t> borders = borders_of(edits);
  const std::int64_t size = Stamp::of(TRY(file.status())).size;
  // What other programs wrote before the edits, and never synced, may be gone too.
  const std::int64_t zeros_from = doubt == Doubt::counts_as_foreign ? sizes_in(edits).least : 0;
  Stretches strange;
  const auto look_at = [&](std::int64_t offset, std::string_view wanted) -> Result<> {
    if (offset >= size) return {};
    const std::string present = TRY(read_at(TRY(file.reader()), offset, wanted.size()));
    if (present == wanted) return {};
    for (std::int64_t from = offset, to = 0; from < offset + std::ssize(present); from = to) {
      to = std::min(*std::ranges::upper_bound(borders, from),
                    (from / sector_bytes + 1) * sector_bytes);
      std::string bytes = present.substr(from - offset, to - from);
      const Piece piece{nullptr, from, wanted.substr(from - offset)};
      if (from < zeros_from || !piece.can_leave(bytes)) strange.try_emplace(from, std::move(bytes));
    }
    return {};
  };
  for (const Piece& piece : surviving_pieces(edits)) TRY(look_at(piece.offset, piece.bytes));
  for (const Edit& edit : edits) {
    if (cuts(edit.intent)) TRY(look_at(edit.intent.offset(), edit.intent.replaced()));
  }

  for (const Edit& edit : edits) {
    const Intent& intent = edit.intent;
    explain(strange, intent.offset(), intent.replaced());
    explain(strange, intent.offset(), intent.data());
    if (doubt == Doubt::counts_as_foreign || !changes_bytes(intent) ||
        intent.kind() == Intent::APPEND) {
      continue;
    }
    // Where the bytes that it replaced were not recorded, any may be them.
    const std::int64_t had = intent.has_found() ? intent.found().size() : size;
    const std::int64_t from = intent.offset() + std::ssize(intent.replaced());
    const std::int64_t to = is_write(intent) ? std::min(end_of(intent), had)
                            : had == size    ? size
                                             : 0;
    if (from < to) strange.erase(strange.lower_bound(from), strange.lower_bound(to));
  }
  const auto offsets = std::views::keys(strange);
  return std::set(offsets.begin(), offsets.end());
}

std::optional<std::uint64_t> digest_if_small(const Inode& file, std::int64_t size) {
  if (!file.is_file() || size > digested_bytes_max) return std::nullopt;
  const auto bytes = file.peek(0, size);
  return bytes ? std::optional(hash64(*bytes)) : std::nullopt;
}

}  // namespace perdure::servers::storage
