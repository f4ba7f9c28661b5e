#include "process/pins/uploads.h"

#include <gmock/gmock.h>

#include "net/loop.h"
#include "process/history/file_chunks.h"
#include "tests/process/memory_shard.h"

namespace perdure::process {
namespace {

class StalledWorker final : public io::Worker {
 public:
  void run(Task /*work*/, Task /*done*/) override {}
};

// A command's job owns its claim, and answers its caller only when it is done or destroyed.
TEST(Uploads, LosingTheShardDropsAWaiterThatOwnsItsClaim) {
  net::Loop loop;
  StalledWorker reader;
  testing::MemoryShard store;
  ShardLog log{store, ShardId{0}, Ballot{1}, {}};
  auto uploads = std::make_unique<Uploads>(loop, reader, log);
  auto job = std::make_shared<Uploads::Claim>();
  const std::weak_ptr watched = job;
  *job = uploads->upload(std::make_shared<Pin>(Pin{.size = 1}), [job] {});
  job.reset();
  ASSERT_FALSE(watched.expired());

  uploads.reset();

  EXPECT_TRUE(watched.expired());
}

/// It has every blob already, and counts those that are held.
class HoldingShard final : public testing::MemoryShard {
 public:
  Hold put_blob(ShardId, BlobId, store::Bytes, store::PutHints, Task done) override {
    puts.push_back(std::move(done));
    ++held;
    return Hold([this] { --held; });
  }
  [[nodiscard]] std::size_t size_of(BlobId) const override { return file_chunk_bytes; }

  std::vector<Task> puts;
  std::uint64_t held = 0;
};

class KeptFiles : public ::testing::Test {
 protected:
  /// Uploads so many files of one chunk, and lets go of them. Gives the bytes that are then kept.
  std::uint64_t use(std::uint64_t count, const store::Room& room) {
    store_.left = room;
    log_.room().refresh();
    for (std::uint64_t i = 0; i < count; ++i) {
      const Uploads::Claim claim = uploads_.upload(
          std::make_shared<Pin>(Pin{.id = FileId{i, 1}, .size = file_chunk_bytes}), [] {});
      for (Task& done : std::exchange(store_.puts, {})) done();
    }
    uploads_.tick();
    return store_.held * file_chunk_bytes;
  }

  net::Loop loop_;
  StalledWorker reader_;
  HoldingShard store_;
  ShardLog log_{store_, ShardId{0}, Ballot{1}, {}};
  Uploads uploads_{loop_, reader_, log_};
};

TEST_F(KeptFiles, TakeAtMostHalfOfTheShardsPartOfTheRoom) {
  EXPECT_EQ(use(600, {.bytes = 4ULL << 30, .share_bytes = 128 << 20}), 64 << 20);
}

TEST_F(KeptFiles, GoWhenTheRoomIsNeeded) {
  EXPECT_EQ(use(600, {}), 512 << 20);
  EXPECT_EQ(use(0, {.is_tight = true}), 0);
}

TEST_F(KeptFiles, GoAtAPurge) {
  EXPECT_GT(use(1, {}), 0);
  uploads_.drop_recent();
  EXPECT_EQ(store_.held, 0);
}

}  // namespace
}  // namespace perdure::process
