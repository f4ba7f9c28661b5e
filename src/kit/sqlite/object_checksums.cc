#include "kit/sqlite/object_checksums.h"

#include <algorithm>
#include <cstring>

#include "base/bulk_hash.h"
#include "io/disk.h"

namespace perdure::kit::sqlite {
namespace {

/// Past so many objects and spans, memory is emptied.
constexpr std::size_t remembered_max = 32'768;

}  // namespace

std::uint32_t ObjectChecksums::sum_of(std::string_view block) {
  static const std::uint64_t of_zeros = bulk_hash64(std::string(block_bytes, '\0'));
  const std::uint64_t hash = bulk_hash64(block);
  return hash == of_zeros ? 0 : std::max(static_cast<std::uint32_t>(hash), 1U);
}

std::vector<std::size_t> ObjectChecksums::check(std::string& blocks, std::span<const Sum> sums) {
  std::vector<std::size_t> failed;
  blocks.resize(sums.size() * block_bytes);
  for (std::size_t i = 0; i < sums.size(); ++i) {
    if (sums[i] == 0) {
      std::fill_n(&blocks[i * block_bytes], block_bytes, '\0');
    } else if (sums[i] != sum_of(std::string_view(blocks).substr(i * block_bytes, block_bytes))) {
      failed.push_back(i);
    }
  }
  return failed;
}

ObjectChecksums::Sums ObjectChecksums::parse(std::string_view row) {
  Sums sums{};
  row.copy(reinterpret_cast<char*>(sums.data()), sizeof sums);
  return sums;
}

ObjectChecksums::Sums ObjectChecksums::read(Database& database, std::uint64_t object,
                                            std::uint64_t span) {
  Sums sums{};
  database.each<std::string_view>(
      "SELECT sums FROM kit_checksums WHERE object = ? AND span = ?",
      [&](std::string_view row) { sums = parse(row); }, object, span);
  return sums;
}

ObjectChecksums::ObjectChecksums(Database& database) : db_(database) {
  db_.on_undo([this] { memory_.reset(); });
}

ObjectChecksums::Object& ObjectChecksums::object_at(std::uint64_t object) {
  if (!memory_ || remembered_ > remembered_max) {
    // Any query has the deferred statements run.
    std::ignore = read(db_, 0, 0);
    memory_.emplace();
    remembered_ = 0;
  }
  const auto [entry, is_new] = memory_->try_emplace(object);
  remembered_ += is_new ? 1 : 0;
  return entry->second;
}

ObjectChecksums::Span& ObjectChecksums::span_at(std::uint64_t object, std::uint64_t span) {
  Object& known = object_at(object);
  const auto [entry, is_new] = known.spans.try_emplace(span);
  remembered_ += is_new ? 1 : 0;
  if (is_new && span < known.empty_from) {
    const Hold as_it_stands = db_.ignore_deferred();
    entry->second.sums = read(db_, object, span);
  }
  return entry->second;
}

std::uint32_t ObjectChecksums::get(std::uint64_t object, std::uint64_t block) {
  return span_at(object, block / span_blocks).sums[block % span_blocks];
}

void ObjectChecksums::change(std::uint64_t object, std::uint64_t first, std::uint64_t end,
                             auto sum_at) {
  for (std::uint64_t block = first; block < end;) {
    const std::uint64_t number = block / span_blocks;
    Span& span = span_at(object, number);
    for (; block < end && block / span_blocks == number; ++block) {
      span.sums[block % span_blocks] = sum_at(block);
    }
    std::string_view row(reinterpret_cast<const char*>(span.sums.data()), sizeof span.sums);
    row = row.substr(0, row.find_last_not_of('\0') + 1);
    db_.replace(span.row, db_.defer("REPLACE INTO kit_checksums VALUES (?, ?, ?)", object, number,
                                    Blob{row}));
  }
}

void ObjectChecksums::set(std::uint64_t object, std::uint64_t block, std::string_view blocks) {
  change(object, block, block + blocks.size() / block_bytes, [&](std::uint64_t at) {
    return sum_of(blocks.substr((at - block) * block_bytes, block_bytes));
  });
}

void ObjectChecksums::clear(std::uint64_t object, std::uint64_t first, std::uint64_t end) {
  const auto zero = [](std::uint64_t) { return 0U; };
  const std::uint64_t first_span = io::round_up(first, span_blocks) / span_blocks;
  const std::uint64_t end_span = end / span_blocks;
  if (first_span >= end_span) return change(object, first, end, zero);
  change(object, first, first_span * span_blocks, zero);
  change(object, end_span * span_blocks, end, zero);

  Object& known = object_at(object);
  db_.defer("DELETE FROM kit_checksums WHERE object = ? AND span >= ? AND span < ?", object,
            first_span, end_span);
  if (end * block_bytes < Objects::size_max) return memory_.reset();
  known.empty_from = std::min(known.empty_from, first_span);
  for (auto span = known.spans.lower_bound(first_span); span != known.spans.end();) {
    db_.supersede(span->second.row);
    span = known.spans.erase(span);
  }
}

}  // namespace perdure::kit::sqlite
