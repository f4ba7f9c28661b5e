#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "process/history/packing.h"
#include "process/history/record.pb.h"

namespace perdure::process {

using Cuts = google::protobuf::RepeatedPtrField<Entry::Trim>;
using StreamList = google::protobuf::RepeatedPtrField<Stream>;

/// A range of one stream, cut out on the loop and read off it.
class Excerpt {
 public:
  /// Up to `size` bytes from `offset`, which is not before the stream's start.
  Excerpt(const Stream& stream, std::uint64_t offset, std::size_t size);

  /// The IDs of those that it is read from.
  [[nodiscard]] std::vector<std::string> blobs() const;
  /// Blocks.
  [[nodiscard]] Result<std::string> read(store::Store& store) const;

 private:
  std::uint64_t from_;
  std::uint64_t to_;
  std::vector<Stream::Chunk> chunks_;
  std::string tail_;
};

/// A process's journals and output. Recent bytes are held here, and older ones in blobs.
class Streams {
 public:
  explicit Streams(const StreamList& saved);

  [[nodiscard]] const Stream* find(std::string_view name) const;
  [[nodiscard]] const std::map<std::string, Stream, std::less<>>& all() const { return streams_; }
  /// With those of unfinished writes, as is the next.
  [[nodiscard]] std::uint64_t kept_bytes() const;
  /// Those that count toward the process's limit. Its own leftovers are among them only for the
  /// sake of quirk::charged_leftovers: nothing is added after those.
  [[nodiscard]] std::uint64_t charged_bytes() const;
  void save(StreamList& saved) const;

  void erase(std::string_view name) { streams_.erase(std::string(name)); }
  /// Acts on an append, a trim or an expiry, and ignores any other entry.
  void apply(const Entry& entry);
  /// Ignores any of a stream that it lacks.
  void cut(const Cuts& cuts);
  /// Lets go of the bytes that `seal` has moved into blobs, in an earlier copy of these streams.
  void adopt(const StreamList& sealed);

 private:
  std::map<std::string, Stream, std::less<>> streams_;
};

/// Past all its bytes, even those of an unfinished write.
[[nodiscard]] inline std::uint64_t stored_end_of(const Stream& stream) {
  return stream.tail_offset() + stream.tail().size();
}

/// Where its last whole write ends.
[[nodiscard]] inline std::uint64_t end_of(const Stream& stream) {
  return stream.has_unfinished_from() ? stream.unfinished_from() : stored_end_of(stream);
}

/// Does nothing if it has none.
void drop_unfinished_write(Stream& stream);

/// Moves a long tail into chunks, and returns their blobs. Small chunks are merged, so that their
/// number follows the stream's size and not its age. Blocks.
std::vector<PackedBlob> seal(Stream& stream, store::Store& store);

}  // namespace perdure::process
