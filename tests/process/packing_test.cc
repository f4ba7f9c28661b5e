#include "process/history/packing.h"

#include <gtest/gtest.h>

#include <random>

#include "net/loop.h"
#include "process/history/checkpoint_writer.h"
#include "tests/process/memory_shard.h"

namespace perdure::process {
namespace {

class Packing : public ::testing::Test {
 protected:
  std::string make_bytes(std::size_t size) {
    std::string bytes(size, '\0');
    for (std::size_t i = 0; i < size; i += 1 + random() % 64)
      bytes[i] = static_cast<char>(random());
    return bytes;
  }

  BlobId put(std::string_view bytes) {
    const PackedBlob blob = pack_blob(BlobId::random(), bytes);
    store.blobs[blob.id] = *blob.bytes;
    return blob.id;
  }

  std::mt19937_64 random{1};
  testing::MemoryShard store;
  PackedParts parts{store};
};

TEST_F(Packing, ABlobIsBuiltOfPartsOfOthersJustAsItWouldBePacked) {
  const std::array sources{make_bytes(600'000), make_bytes(5000)};
  const std::array ids{put(sources[0]), put(sources[1])};
  const store::ReadParts read = [&](std::span<const store::BlobPart> wanted) {
    return store.read_blob_parts(wanted, store::Urgency::background);
  };
  for (int round = 0; round < 50; ++round) {
    std::vector<store::BlobPart> origins;
    std::string bytes;
    while (std::ssize(origins) <= round % 8) {
      const std::size_t source = random() % 2;
      const std::size_t offset = random() % sources[source].size();
      const std::string part = sources[source].substr(offset, 1 + random() % 100'000);
      origins.push_back({ids[source], offset, part.size()});
      bytes += part;
    }
    ASSERT_TRUE(*build_blob(origins, read).value() == *pack_blob({}, bytes).bytes);
  }
  EXPECT_FALSE(build_blob(std::array{store::BlobPart{ids[1], 4000, 1001}}, read));
  EXPECT_FALSE(build_blob(std::array{store::BlobPart{ids[1], 1 << 20, 1}}, read));
}

TEST_F(Packing, ABlobOfAnySizeReadsBackWholeAndInParts) {
  for (const std::size_t size : {0, 1, 65535, 65536, 65537, 300'000}) {
    const std::string bytes = make_bytes(size);
    const BlobId id = put(bytes);

    ASSERT_TRUE(read_packed_blob(store, id).value() == bytes) << size;
    for (int round = 0; round < 20 && size > 0; ++round) {
      const std::size_t offset = random() % size;
      const std::size_t length = 1 + random() % (size - offset);
      ASSERT_TRUE(parts.read(id, offset, length, true).value() == bytes.substr(offset, length));
    }
    EXPECT_FALSE(parts.has_failed_on(id));
  }
}

TEST_F(Packing, ALargeBlobOfFewSymbolsShrinksByMoreThanItsRepeats) {
  std::string digits(1 << 20, '\0');
  for (char& digit : digits) digit = static_cast<char>('0' + random() % 10);
  const BlobId id = put(digits);

  EXPECT_LT(store.blobs[id].size(), digits.size() * 6 / 10);
  EXPECT_TRUE(read_packed_blob(store, id).value() == digits);
  EXPECT_TRUE(parts.read(id, 70'000, 200'000, true).value() == digits.substr(70'000, 200'000));
  store.blobs[id].pop_back();
  EXPECT_FALSE(read_packed_blob(store, id));
}

TEST_F(Packing, ABlobThatIsCutShortIsAnErrorAndIsRemembered) {
  const BlobId id = put(make_bytes(100'000));
  store.blobs[id].pop_back();

  EXPECT_FALSE(read_packed_blob(store, id));
  EXPECT_FALSE(parts.read(id, 99'000, 1000, true));
  EXPECT_TRUE(parts.has_failed_on(id));
}

TEST_F(Packing, ANewerFormatIsRefusedAndNotTakenForDamage) {
  const BlobId id = put(make_bytes(1000));
  store.blobs[id][0] = 4;

  EXPECT_EQ(read_packed_blob(store, id).error().code, ENOTSUP);
  EXPECT_EQ(parts.read(id, 0, 10, true).error().code, ENOTSUP);
}

TEST_F(Packing, ACheckpointTooLargeForOneJobNamesEveryBlobWithThoseReadFirstInFront) {
  net::Loop loop;
  const auto packer = loop.make_worker("pack", 1);
  ShardLog log{store, ShardId{0}, Ballot{1}, {}};
  const auto history = History::create(log, ProcessId::random(), {});
  CheckpointWriter::Draft draft{.serialise_image = [] { return "small state"; }};
  const std::string bytes = make_bytes(image::blob_bytes_max);
  for (int i = 0; i < 5; ++i) draft.snapshot.add_blob(bytes);
  const BlobId first = draft.snapshot.added[3].first;
  draft.snapshot.first.insert(first);

  const CheckpointWriter writer(*packer, *history, std::move(draft),
                                [&](LogIndex) { loop.stop(); });
  loop.run();

  const Checkpoint& checkpoint = history->checkpoint();
  EXPECT_EQ(checkpoint.image_size(), 1);
  ASSERT_EQ(checkpoint.blobs_size(), 5);
  EXPECT_EQ(checkpoint.first_blobs(), 1);
  EXPECT_EQ(checkpoint.blobs(0), first.bytes());
  for (const std::string& id : checkpoint.blobs()) {
    EXPECT_TRUE(read_packed_blob(store, stored_id<BlobId>(id)).value() == bytes);
  }
}

// Replicas that got it at different times must agree, since its parts are read from any of them.
TEST_F(Packing, ABlobThatIsNamedByItsContentHasTheSameBytesInEveryCheckpoint) {
  net::Loop loop;
  const auto packer = loop.make_worker("pack", 1);
  ShardLog log{store, ShardId{0}, Ballot{1}, {}};
  std::string digits(200'000, '\0');
  for (char& digit : digits) digit = static_cast<char>('0' + random() % 10);
  const BlobId id = BlobId::random();
  const auto stored_beside = [&](std::size_t other_bytes) {
    const auto history = History::create(log, ProcessId::random(), {});
    CheckpointWriter::Draft draft;
    draft.snapshot.add_blob(make_bytes(other_bytes));
    draft.snapshot.share_blob(id, digits);
    const CheckpointWriter writer(*packer, *history, std::move(draft),
                                  [&](LogIndex) { loop.stop(); });
    loop.run();
    return store.blobs.extract(id).mapped();
  };

  EXPECT_TRUE(stored_beside(1000) == stored_beside(image::blob_bytes_max));
}

}  // namespace
}  // namespace perdure::process
