#include "image/lazy_file.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <future>
#include <random>

#include "image/pager.h"

namespace perdure::image {
namespace {

class CountingSource final : public LazyFile::Source {
 public:
  ~CountingSource() override { freed_on.set_value(std::this_thread::get_id()); }

  static std::string bytes_at(std::uint64_t offset, std::size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(1 + offset++ % 251);
    return bytes;
  }
  void read(std::uint64_t offset, std::size_t size, Done done) override {
    ++reads;
    fails ? done(fail(EIO)) : done(bytes_at(offset, size));
  }
  [[nodiscard]] bool is_local() const override { return false; }

  std::atomic<int> reads = 0;
  std::atomic<bool> fails = false;
  std::promise<std::thread::id> freed_on;
};

class LazyFiles : public ::testing::Test {
 protected:
  static constexpr std::uint64_t size = (32 << 20) + 5;

  std::unique_ptr<Pager> pager_ = Pager::create(nullptr).value();
  LazyFile::Pool pool_{*pager_};
  std::shared_ptr<CountingSource> source_ = std::make_shared<CountingSource>();
  std::shared_ptr<LazyFile> file_ = pool_.open(size, source_).value();
};

TEST_F(LazyFiles, ScatteredReadsTakeAPieceEachAndAScanTakesFewReads) {
  for (std::uint64_t offset = 0; offset < size; offset += 4 << 20)
    EXPECT_EQ(file_->read(offset, 1).value(), CountingSource::bytes_at(offset, 1));
  EXPECT_EQ(pool_.resident_bytes(), 9 * LazyFile::piece_bytes);

  EXPECT_TRUE(file_->read(0, 2 * size).value() == CountingSource::bytes_at(0, size));
  EXPECT_LT(source_->reads, 64);
}

TEST_F(LazyFiles, APieceThatHasFailedIsAskedForAgain) {
  source_->fails = true;
  EXPECT_FALSE(file_->read(7, 1));
  source_->fails = false;
  EXPECT_EQ(file_->read(7, 1).value(), CountingSource::bytes_at(7, 1));
}

TEST_F(LazyFiles, NoReaderSeesAHoleWhilePiecesAreEvicted) {
  std::array<std::jthread, 4> readers;
  for (int seed = 0; std::jthread & reader : readers) {
    reader = std::jthread([this, chance = std::mt19937(++seed)]() mutable {
      for (int round = 0; round < 100; ++round) {
        const std::uint64_t offset = chance() % (256 << 10);
        EXPECT_TRUE(file_->read(offset, 70'000).value() ==
                    CountingSource::bytes_at(offset, 70'000));
        pool_.shrink_to(LazyFile::piece_bytes);
      }
    });
  }
}

TEST_F(LazyFiles, HolesThatAProgramHasFilledAreCountedAndAreDroppedFirst) {
  ASSERT_TRUE(file_->fetch(1 << 20));
  const int fd = file_->pinned().fd;
  void* unguarded = ::mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, fd, 0);
  ASSERT_NE(unguarded, MAP_FAILED);
  ::munmap(unguarded, size);
  EXPECT_GE(pool_.resident_bytes(), size);

  pool_.shrink_to(LazyFile::piece_bytes);

  struct stat status{};
  ASSERT_EQ(::fstat(fd, &status), 0);
  EXPECT_EQ(status.st_blocks * S_BLKSIZE, LazyFile::piece_bytes);
  EXPECT_EQ(file_->read(1 << 20, 9).value(), CountingSource::bytes_at(1 << 20, 9));
  EXPECT_EQ(source_->reads, 1);
}

// A node's loop that freed 4 GiB missed its heartbeats, and lost its shards.
TEST_F(LazyFiles, ALargeOneIsNotFreedOnTheThreadThatDropsIt) {
  auto freed_on = std::exchange(source_, nullptr)->freed_on.get_future();
  file_.reset();
  EXPECT_NE(freed_on.get(), std::this_thread::get_id());
}

TEST_F(LazyFiles, AHugeOneCostsOnlyWhatIsRead) {
  constexpr std::uint64_t huge = 1ULL << 38;
  const std::size_t before = ::mallinfo2().hblkhd + ::mallinfo2().uordblks;
  const auto file = pool_.open(huge, source_).value();

  EXPECT_EQ(file->read(huge - 1, 1).value(), CountingSource::bytes_at(huge - 1, 1));
  EXPECT_LT(::mallinfo2().hblkhd + ::mallinfo2().uordblks, before + (1 << 20));
}

}  // namespace
}  // namespace perdure::image
