#include "process/history/streams.h"

#include <gtest/gtest.h>

#include <random>

#include "process/history/output_frames.h"
#include "tests/process/memory_shard.h"

namespace perdure::process {
namespace {

class Journal : public ::testing::Test {
 protected:
  void append(const std::string& bytes) {
    Entry entry;
    entry.mutable_append()->set_stream("j");
    entry.mutable_append()->set_bytes(bytes);
    streams.apply(entry);
    everything += bytes;
  }
  void append_piece(const std::string& bytes, bool is_first, bool is_last) {
    Entry entry;
    entry.mutable_append()->set_stream("j");
    entry.mutable_append()->set_bytes(bytes);
    entry.mutable_append()->set_continues(!is_first);
    entry.mutable_append()->set_is_unfinished(!is_last);
    streams.apply(entry);
    pieces = (is_first ? "" : pieces) + bytes;
    if (is_last) everything += std::exchange(pieces, {});
  }
  void trim(std::uint64_t offset) {
    Entry entry;
    entry.mutable_trim()->set_stream("j");
    entry.mutable_trim()->set_offset(offset);
    streams.apply(entry);
  }
  StreamList sealed_copy() {
    StreamList saved;
    streams.save(saved);
    for (const PackedBlob& blob : seal(saved[0], store)) store.blobs[blob.id] = *blob.bytes;
    return saved;
  }
  [[nodiscard]] const Stream& stream() const { return *streams.find("j"); }

  testing::MemoryShard store;
  Streams streams{{}};
  std::string everything;
  /// Of the write that is unfinished.
  std::string pieces;
};

TEST_F(Journal, AnyRangeReadsBackWhileItIsAppendedTrimmedAndSealed) {
  std::mt19937 chance(1);
  const auto some_bytes = [&] {
    std::string bytes(chance() % 3000, '\0');
    for (char& byte : bytes) byte = static_cast<char>(chance());
    return bytes;
  };
  for (int round = 0; round < 500; ++round) {
    append(some_bytes());
    const StreamList sealed = sealed_copy();
    // The program carries on while its checkpoint is written.
    append(some_bytes());
    if (chance() % 20 == 0) trim(chance() % (everything.size() + 100));
    streams.adopt(sealed);

    const std::uint64_t from =
        stream().start() + (chance() % (everything.size() - stream().start() + 1));
    const std::size_t size = chance() % 50000;
    ASSERT_EQ(end_of(stream()), everything.size());
    ASSERT_EQ(Excerpt(stream(), from, size).read(store).value(), everything.substr(from, size));
  }
}

TEST_F(Journal, ItEndsAtItsLastWholeWriteWhateverIsSealedOrDroppedMeanwhile) {
  std::mt19937 chance(2);
  const auto step = [&] {
    std::string bytes(1 + (chance() % 6000), '\0');
    for (char& byte : bytes) byte = static_cast<char>(chance());
    // A new write comes amid another if that one's writer has died.
    append_piece(bytes, pieces.empty() || chance() % 4 == 0, chance() % 4 == 0);
    if (chance() % 30 == 0) trim(everything.size() - std::min(everything.size(), chance() % 9000));
  };
  for (int round = 0; round < 2000; ++round) {
    step();
    const StreamList sealed = sealed_copy();
    for (auto steps = chance() % 4; steps > 0; --steps) step();
    streams.adopt(sealed);

    // The checkpoint keeps no other blob alive.
    for (const Stream::Chunk& chunk : stream().chunks())
      ASSERT_EQ(std::ranges::count(sealed[0].chunks(), chunk.blob(), &Stream::Chunk::blob), 1);
    ASSERT_EQ(end_of(stream()), everything.size());
    ASSERT_EQ(Excerpt(stream(), stream().start(), 1 << 30).read(store).value(),
              everything.substr(stream().start()));
  }
}

TEST_F(Journal, AnUnfinishedWriteHasNoPlaceWhereRetentionCouldCutIt) {
  append("whole");
  append_piece("first", true, false);
  append_piece("second", false, false);
  EXPECT_EQ(*stream().mark_offsets().rbegin(), 5);

  append_piece("", false, true);

  EXPECT_EQ(std::vector(stream().mark_offsets().begin(), stream().mark_offsets().end()),
            (std::vector<std::uint64_t>{5, 16}));
}

TEST_F(Journal, ItsChunksStayFewOverManyCheckpoints) {
  for (int round = 0; round < 1000; ++round) {
    append(std::string(5000, 'x'));
    streams.adopt(sealed_copy());
  }

  EXPECT_LE(stream().chunks_size(), 12);
  EXPECT_TRUE(stream().tail().empty());
}

TEST_F(Journal, ALostChunkIsAnErrorAndNeverAGap) {
  append(std::string(5000, 'x'));
  streams.adopt(sealed_copy());
  store.blobs.clear();

  EXPECT_FALSE(Excerpt(stream(), 0, 10).read(store));
}

TEST(OutputFrames, AFrameIsTakenOnlyWhenItIsWhole) {
  const std::string bytes =
      OutputFrame{true, "oops"}.encode() + OutputFrame{false, "fine"}.encode();
  std::string_view rest = std::string_view(bytes).substr(0, bytes.size() - 1);

  const auto first = OutputFrame::take(rest);

  ASSERT_TRUE(first);
  EXPECT_TRUE(first->is_error);
  EXPECT_EQ(first->bytes, "oops");
  EXPECT_FALSE(OutputFrame::take(rest));
  EXPECT_EQ(rest.size(), 7);
}

}  // namespace
}  // namespace perdure::process
