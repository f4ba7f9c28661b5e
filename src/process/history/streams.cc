#include "process/history/streams.h"

#include <algorithm>

#include "outside/output.h"
#include "process/history/leftovers.h"
#include "process/history/output_frames.h"
#include "process/history/retention.h"

namespace perdure::process {
namespace {

constexpr std::size_t tail_bytes_max = 4 << 10;
constexpr std::size_t chunk_bytes_max = 4 << 20;

/// To copy a long tail as it grows would stall the loop, so it gets room for all that can pile up
/// before a checkpoint. What it does not use takes no memory.
void append_to_tail(std::string& tail, std::string_view bytes) {
  constexpr std::size_t long_bytes = 1 << 20;
  constexpr std::size_t piled_bytes_max = 96 << 20;
  if (tail.size() + bytes.size() > std::max(tail.capacity(), long_bytes))
    tail.reserve(piled_bytes_max);
  tail += bytes;
}

void drop_tail_before(Stream& stream, std::uint64_t offset) {
  if (offset <= stream.tail_offset()) return;
  stream.set_tail(stream.tail().substr(offset - stream.tail_offset()));
  stream.mutable_tail()->shrink_to_fit();
  stream.set_tail_offset(offset);
}

void trim(Stream& stream, std::uint64_t offset) {
  stream.set_start(std::clamp(offset, stream.start(), end_of(stream)));
  auto& chunks = *stream.mutable_chunks();
  chunks.erase(chunks.begin(), std::ranges::find_if(chunks, [&](const auto& chunk) {
                 return chunk.offset() + chunk.size() > stream.start();
               }));
  drop_tail_before(stream, stream.start());
}

/// A chunk that reaches past the offset then names only the start of its blob.
void drop_from(Stream& stream, std::uint64_t offset) {
  auto& chunks = *stream.mutable_chunks();
  while (!chunks.empty() && chunks.rbegin()->offset() >= offset) chunks.RemoveLast();
  if (!chunks.empty()) {
    Stream::Chunk& last = *chunks.rbegin();
    last.set_size(std::min(last.size(), offset - last.offset()));
  }
  stream.set_tail_offset(std::min(stream.tail_offset(), offset));
  stream.mutable_tail()->resize(offset - stream.tail_offset());
}

void append(Stream& stream, const Entry& entry, std::string_view bytes) {
  if (!entry.append().continues()) {
    drop_unfinished_write(stream);
  } else if (!stream.has_unfinished_from()) {
    unmark_end(stream);
  }
  if (entry.append().is_unfinished()) stream.set_unfinished_from(end_of(stream));
  append_to_tail(*stream.mutable_tail(), bytes);
  if (entry.append().is_unfinished()) return;
  stream.clear_unfinished_from();
  mark_end(stream, entry.has_written_s() ? entry.written_s() * 1s : Duration(entry.wall_ns()));
}

/// The stub gathers many writes into one entry, and retention must be able to cut between them.
void append_frames(Stream& stream, const Entry& entry, std::string_view frames) {
  constexpr std::size_t run_bytes = 1 << 10;
  for (std::string_view rest = frames; OutputFrame::take(rest) && !rest.empty();) {
    if (frames.size() - rest.size() < run_bytes) continue;
    append(stream, entry, frames.substr(0, frames.size() - rest.size()));
    frames = rest;
  }
  append(stream, entry, frames);
}

}  // namespace

void drop_unfinished_write(Stream& stream) {
  if (!stream.has_unfinished_from()) return;
  drop_from(stream, stream.unfinished_from());
  stream.clear_unfinished_from();
  stream.set_writes_dropped(stream.writes_dropped() + 1);
}

Excerpt::Excerpt(const Stream& stream, std::uint64_t offset, std::size_t size)
    : from_(std::min(offset, end_of(stream))), to_(std::min(from_ + size, end_of(stream))) {
  for (const auto& chunk : stream.chunks()) {
    if (chunk.offset() < to_ && chunk.offset() + chunk.size() > from_) chunks_.push_back(chunk);
  }
  const std::uint64_t first = std::max(from_, stream.tail_offset());
  if (first < to_) tail_ = stream.tail().substr(first - stream.tail_offset(), to_ - first);
}

std::vector<std::string> Excerpt::blobs() const {
  std::vector<std::string> blobs;
  std::ranges::transform(chunks_, std::back_inserter(blobs), &Stream::Chunk::blob);
  return blobs;
}

Result<std::string> Excerpt::read(store::Store& store) const {
  std::string bytes;
  for (const auto& chunk : chunks_) {
    const std::string whole = TRY(read_packed_blob(store, stored_id<BlobId>(chunk.blob())));
    const std::uint64_t first = std::max(from_, chunk.offset());
    bytes.append(whole, first - chunk.offset(),
                 std::min(to_, chunk.offset() + chunk.size()) - first);
  }
  return bytes + tail_;
}

Streams::Streams(const StreamList& saved) {
  for (const Stream& stream : saved) streams_.emplace(stream.name(), stream);
}

const Stream* Streams::find(std::string_view name) const {
  const auto found = streams_.find(name);
  return found == streams_.end() ? nullptr : &found->second;
}

std::uint64_t Streams::kept_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [name, stream] : streams_) bytes += stored_end_of(stream) - stream.start();
  return bytes;
}

std::uint64_t Streams::charged_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [name, stream] : streams_) {
    if (!holds_leftovers(name) || name == outside::leftovers)
      bytes += stored_end_of(stream) - stream.start();
  }
  return bytes;
}

void Streams::save(StreamList& saved) const {
  saved.Clear();
  for (const auto& [name, stream] : streams_) *saved.Add() = stream;
}

void Streams::cut(const Cuts& cuts) {
  for (const Entry::Trim& cut : cuts) {
    if (const auto found = streams_.find(cut.stream()); found != streams_.end())
      trim(found->second, cut.offset());
  }
}

void Streams::apply(const Entry& entry) {
  const auto named = [&](const std::string& name) -> Stream& {
    const auto [place, is_new] = streams_.try_emplace(name);
    if (is_new) place->second.set_name(place->first);
    return place->second;
  };
  if (entry.has_append()) {
    append(named(entry.append().stream()), entry, entry.append().bytes());
  } else if (!entry.readings().output().empty()) {
    append_frames(named(std::string(output_stream)), entry, entry.readings().output());
  } else if (entry.has_trim() || entry.has_expired()) {
    const Entry::Trim& cut = entry.has_trim() ? entry.trim() : entry.expired();
    trim(streams_.at(cut.stream()), cut.offset());
  }
}

void Streams::adopt(const StreamList& sealed) {
  for (const Stream& earlier : sealed) {
    if (earlier.name() == upgrade_leftovers) continue;
    Stream& stream = streams_.at(earlier.name());
    Stream shared = earlier;
    // The write that was unfinished then may be one of those that have been dropped since.
    if (earlier.has_unfinished_from() && earlier.writes_dropped() != stream.writes_dropped()) {
      const std::uint64_t sure_end = std::max(earlier.unfinished_from(), stream.tail_offset());
      drop_from(shared, std::min(sure_end, stored_end_of(earlier)));
    }
    *stream.mutable_chunks() = std::move(*shared.mutable_chunks());
    drop_tail_before(stream, shared.tail_offset());
    trim(stream, stream.start());
  }
}

std::vector<PackedBlob> seal(Stream& stream, store::Store& store) {
  // There may be hundreds of earlier programs' archives, and they never grow.
  const bool is_earlier = holds_leftovers(stream.name()) && stream.name() != outside::leftovers;
  if (stream.tail().size() <= (is_earlier ? 0 : tail_bytes_max)) return {};
  std::uint64_t offset = stream.tail_offset();
  stream.set_tail_offset(stored_end_of(stream));
  std::string bytes = std::exchange(*stream.mutable_tail(), {});

  for (auto& chunks = *stream.mutable_chunks(); !chunks.empty(); chunks.RemoveLast()) {
    const Stream::Chunk& last = *chunks.rbegin();
    if (last.size() > bytes.size() * 2 || last.size() + bytes.size() > chunk_bytes_max) break;
    const auto earlier = read_packed_blob(store, stored_id<BlobId>(last.blob()));
    if (!earlier) break;  // It is being repaired, and merging can wait.
    bytes.insert(0, *earlier, 0, last.size());
    offset = last.offset();
  }

  std::vector<PackedBlob> blobs;
  for (std::size_t done = 0; done < bytes.size(); done += chunk_bytes_max) {
    const auto piece = std::string_view(bytes).substr(done, chunk_bytes_max);
    blobs.push_back(pack_blob(BlobId::random(), piece));
    Stream::Chunk& chunk = *stream.add_chunks();
    chunk.set_blob(blobs.back().id.bytes());
    chunk.set_offset(offset + done);
    chunk.set_size(piece.size());
  }
  return blobs;
}

}  // namespace perdure::process
