#include "files/private/content.h"

#include <algorithm>

namespace perdure::files {
namespace {

/// A chunk counts in whole pages, as on tmpfs, which covers what keeping it costs.
std::uint64_t charge_for(std::size_t size) {
  constexpr std::size_t page_bytes = 4096;
  return (size + page_bytes - 1) / page_bytes * page_bytes;
}

/// The part of a range that lies in one chunk.
struct Span {
  std::uint64_t index;
  std::size_t start;
  std::size_t size;
  /// The bytes of the range before it.
  std::size_t done;
};

template <typename Visit>
void for_each_span(std::uint64_t offset, std::size_t size, Visit visit) {
  for (std::size_t done = 0; done < size;) {
    const std::size_t start = (offset + done) % Content::chunk_bytes;
    const Span span{(offset + done) / Content::chunk_bytes, start,
                    std::min(size - done, Content::chunk_bytes - start), done};
    visit(span);
    done += span.size;
  }
}

}  // namespace

Content::Content(Chunks chunks) : chunks_(std::move(chunks)) {
  for (const auto& [index, chunk] : chunks_) held_bytes_ += charge_for(chunk.bytes.size());
}

std::string Content::read(std::uint64_t offset, std::size_t size) const {
  std::string bytes(size, '\0');
  for_each_span(offset, size, [&](const Span& span) {
    const auto chunk = chunks_.find(span.index);
    if (chunk == chunks_.end() || span.start >= chunk->second.bytes.size()) return;
    chunk->second.bytes.copy(bytes.data() + span.done, span.size, span.start);
  });
  return bytes;
}

std::uint64_t Content::growth(std::uint64_t offset, std::size_t size) const {
  std::uint64_t growth = 0;
  for_each_span(offset, size, [&](const Span& span) {
    const auto chunk = chunks_.find(span.index);
    const std::size_t held = chunk == chunks_.end() ? 0 : chunk->second.bytes.size();
    growth += charge_for(std::max(held, span.start + span.size)) - charge_for(held);
  });
  return growth;
}

void Content::write(std::uint64_t offset, std::string_view bytes) {
  held_bytes_ += growth(offset, bytes.size());
  for_each_span(offset, bytes.size(), [&](const Span& span) {
    Chunk& chunk = chunks_[span.index];
    chunk.bytes.resize(std::max(chunk.bytes.size(), span.start + span.size));
    bytes.copy(chunk.bytes.data() + span.start, span.size, span.done);
    chunk.saved.reset();
  });
}

void Content::clear(std::uint64_t start, std::uint64_t end) {
  for (auto chunk = chunks_.lower_bound(start / chunk_bytes); chunk != chunks_.end();) {
    const std::uint64_t first = chunk->first * chunk_bytes;
    if (first >= end) return;
    std::string& bytes = chunk->second.bytes;
    const std::size_t kept = std::min<std::size_t>(bytes.size(), start - std::min(start, first));
    if (end - first < bytes.size()) {
      std::fill(bytes.data() + kept, bytes.data() + (end - first), '\0');
      return chunk->second.saved.reset();
    }
    held_bytes_ -= charge_for(bytes.size()) - charge_for(kept);
    // A saved copy stays true, since it is only read as far as the chunk's size.
    bytes.resize(kept);
    chunk = kept == 0 ? chunks_.erase(chunk) : std::next(chunk);
  }
}

}  // namespace perdure::files
