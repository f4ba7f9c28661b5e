#include "image/page_store.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "image/pages.pb.h"
#include "tests/image/fake_blobs.h"

namespace perdure::image {
namespace {

/// Memory in which a page holds one number, followed by zeros.
class FakeMemory : public PageAccess {
 public:
  Result<> read(std::span<const Range> ranges, char* into) override {
    for (const Range& range : ranges) {
      for (Address page = range.start; page < range.end; page += page_bytes, into += page_bytes) {
        const std::uint64_t value = values.contains(page) ? values.at(page) : 0;
        std::memset(into, 0, page_bytes);
        std::memcpy(into, &value, sizeof value);
      }
    }
    return {};
  }

  Result<> write(std::span<const Range> ranges, const char* from) override {
    for (const Range& range : ranges) {
      for (Address page = range.start; page < range.end; page += page_bytes, from += page_bytes) {
        EXPECT_FALSE(values.contains(page)) << "a page is live in two blobs";
        std::memcpy(&values[page], from, sizeof(std::uint64_t));
      }
    }
    return {};
  }

  [[nodiscard]] bool starts_as_zeros(Address page) const override {
    return anonymous && page >= files_end;
  }

  std::map<Address, std::uint64_t> values;
  bool anonymous = true;
  /// The pages below it are over files.
  Address files_end = 0;
};

class PageStoreTest : public ::testing::Test {
 protected:
  void set(std::uint64_t page_number, std::uint64_t value) {
    memory.values[page_number * page_bytes] = value;
    if (value == 0) memory.values.erase(page_number * page_bytes);
    dirty.insert(page_number * page_bytes);
  }

  void fill(std::uint64_t page_count) {
    for (std::uint64_t page = 0; page < page_count; ++page) set(page, page + 1);
  }

  void unmap(std::uint64_t first, std::uint64_t count) {
    const Range range{first * page_bytes, (first + count) * page_bytes};
    memory.values.erase(memory.values.lower_bound(range.start),
                        memory.values.lower_bound(range.end));
    dirty.erase(dirty.lower_bound(range.start), dirty.lower_bound(range.end));
    store.forget(range);
  }

  /// Returns how many pages it stored.
  std::size_t save() {
    std::vector<Range> ranges;
    for (const Address page : std::exchange(dirty, {})) ranges.push_back({page, page + page_bytes});
    Snapshot snapshot{.lost = std::exchange(lost, {}), .allows_shortcuts = allows_shortcuts};
    saved.Clear();
    EXPECT_TRUE(store.save(ranges, memory, saved, snapshot));
    std::size_t bytes = 0;
    for (const auto& [id, blob] : snapshot.added) bytes += blob.size();
    blob_store.commit(std::move(snapshot));
    return bytes / page_bytes;
  }

  void crash_and_restore() {
    const auto before = std::exchange(memory.values, {});
    store = PageStore();
    ASSERT_TRUE(store.restore(saved, blob_store, memory));
    ASSERT_TRUE(memory.values == before);
  }

  [[nodiscard]] std::size_t stored_pages() const { return blob_store.blob_bytes() / page_bytes; }

  [[nodiscard]] std::size_t pages_read_first() const {
    std::size_t count = 0;
    for (const SavedBlob& blob : saved.blobs()) {
      if (blob.is_first()) count += count_pages(decode(blob.pages()));
    }
    return count;
  }

  /// In pages, but for `reads`. The last two are of a restore.
  struct Costs {
    double written = 0;
    double replicated = 0;
    double local = 0;
    double held = 0;
    double read = 0;
    double reads = 0;
  };
  /// For each save, once a working set has had many.
  Costs measure(std::size_t working, int writes) {
    constexpr int settling = 60;
    constexpr int rounds = 100;
    std::mt19937_64 random(5);
    Costs sum;
    for (int round = -settling; round < rounds; ++round) {
      if (round == 0) sum = {};
      for (int i = 0; i < writes; ++i) set(random() % working, 1 + random() % 1000);
      blob_store.shortcut_bytes = blob_store.read_bytes = blob_store.reads = 0;
      sum.written += dirty.size();
      sum.replicated += save();
      sum.local += blob_store.shortcut_bytes / 1.0 / page_bytes;
      sum.held += stored_pages();
      FakeMemory other;
      EXPECT_TRUE(PageStore().restore(saved, blob_store, other));
      EXPECT_TRUE(other.values == memory.values);
      sum.read += blob_store.read_bytes / 1.0 / page_bytes;
      sum.reads += blob_store.reads;
    }
    for (double* each :
         {&sum.written, &sum.replicated, &sum.local, &sum.held, &sum.read, &sum.reads}) {
      *each /= rounds;
    }
    return sum;
  }

  FakeMemory memory;
  bool allows_shortcuts = false;
  std::set<Address> dirty;
  std::set<BlobId> lost;
  PageStore store;
  SavedPages saved;
  testing::FakeBlobs blob_store;
};

TEST_F(PageStoreTest, ManyPagesOverFilesShareNoBlobWithHotAnonymousOnes) {
  memory.files_end = 100 * page_bytes;
  fill(600);
  save();
  fill(600);
  save();

  std::uint64_t beside_files = 0;
  for (const SavedBlob& blob : saved.blobs()) {
    if (blob.covers_files()) beside_files += count_pages(decode(blob.pages()));
  }
  EXPECT_EQ(beside_files, 100);
}

TEST_F(PageStoreTest, ThePagesOfALostBlobAreStoredAgain) {
  fill(3 * blob_pages_max);
  save();
  lost.insert(blob_store.blobs.extract(blob_store.blobs.begin()).key());
  set(5, 99);

  EXPECT_LE(save(), blob_pages_max + 1);
  crash_and_restore();
}

TEST_F(PageStoreTest, PagesThatMoveUnchangedCanBeBuiltFromTheirOrigins) {
  fill(1000);
  save();
  std::mt19937_64 random(1);
  std::size_t moved = 0;
  for (int round = 0; round < 100; ++round) {
    for (int count = 0; count < 64; ++count) set(random() % 1000, random());
    const std::size_t written = dirty.size();
    moved += std::max(save(), written) - written;
  }

  ASSERT_GT(moved, 0);
  EXPECT_GT(blob_store.built_bytes, 0);
  EXPECT_EQ(blob_store.misbuilt_bytes, 0);
  crash_and_restore();
}

TEST_F(PageStoreTest, ZerosAreStoredOnlyOverAFile) {
  set(1, 7);
  save();
  set(1, 0);
  save();
  EXPECT_EQ(stored_pages(), 0);

  memory.anonymous = false;
  set(1, 0);
  save();
  EXPECT_EQ(stored_pages(), 1);
}

TEST_F(PageStoreTest, RandomHistoriesRestoreExactly) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    const std::uint64_t writes = round % 50 == 0 ? 2500 : random() % 60;
    for (std::uint64_t i = 0; i < writes; ++i) set(random() % 3000, random() % 5);
    if (random() % 4 == 0) unmap(random() % 3000, random() % 300);
    save();
    if (random() % 3 == 0) {
      ASSERT_NO_FATAL_FAILURE(crash_and_restore()) << "round " << round;
    }
  }
}

TEST_F(PageStoreTest, ScatteredWritesLeaveBlobsDeadPagesAndPausesBounded) {
  constexpr std::size_t live = 5000;
  std::mt19937_64 random(2);
  fill(live);
  save();
  for (int round = 0; round < 1000; ++round) {
    for (int i = 0; i < 40; ++i) set(random() % live, round + 1);
    ASSERT_LT(save(), 2 * blob_pages_max);
    ASSERT_LE(stored_pages(), live * 3 / 2 + 200);
    ASSERT_LE(blob_store.blobs.size(), 32);
  }
}

TEST(Tidying, EmptiesALargeBlobThatAFewPagesKeepAlive) {
  const std::vector<Tally> tallies{{.is_hot = true, .stored = 1024, .live = 900, .wanted = 900},
                                   {.is_hot = true, .stored = 1024, .live = 10, .wanted = 10}};

  EXPECT_EQ(plan_tidying(tallies, 1024, 2048, Effort::usual).emptied, std::vector{1U});
}

TEST_F(PageStoreTest, AFrugalStoreCopiesLittleButWhatIsDirtyAndStaysBounded) {
  constexpr std::size_t live = 400;
  std::mt19937_64 random(2);
  fill(live);
  save();
  store.set_effort(Effort::frugal);
  std::size_t written = 0;
  std::size_t copied = 0;
  for (int round = 0; round < 300; ++round) {
    for (int i = 0; i < 64; ++i) set(random() % live, round + 1);
    written += dirty.size();
    copied += save();
    ASSERT_LE(stored_pages(), 4 * live + 100);
  }

  EXPECT_LT(copied, written * 6 / 5);
  crash_and_restore();
}

TEST_F(PageStoreTest, SlowGrowthDoesNotLeaveABlobForEachSave) {
  for (int page = 0; page < 2000; ++page) {
    set(page, 1);
    save();
    ASSERT_LE(blob_store.blobs.size(), 20);
  }
}

TEST_F(PageStoreTest, ColdPagesAreLeftAloneAndTheWorkingSetIsGathered) {
  std::mt19937_64 random(3);
  fill(4096);
  save();
  const auto first_blobs = blob_store.blobs;
  for (int round = 2; round <= 200; ++round) {
    for (int i = 0; i < 20; ++i) set(random() % 50 * 80, round);
    ASSERT_LE(save(), 100);
  }

  for (const auto& [id, bytes] : first_blobs) EXPECT_TRUE(blob_store.blobs.contains(id));
  EXPECT_LE(pages_read_first(), 50 * 3 / 2 + 16);
}

TEST_F(PageStoreTest, AWorkingSetIsStoredLessThanTwiceAndReadLessThanTwiceAtAnyAge) {
  constexpr std::size_t working = 400;
  std::mt19937_64 random(4);
  fill(4 * working);
  save();
  std::size_t written = 0;
  std::size_t copied = 0;
  for (int round = 1; round <= 2000; ++round) {
    for (int i = 0; i < 60; ++i) set(random() % working * 4, round);
    written += dirty.size();
    copied += save();
    ASSERT_LT(pages_read_first(), 2 * working);
  }

  EXPECT_LT(copied, 2 * written);
}

TEST_F(PageStoreTest, PagesThatAreWrittenForEverySaveLeaveNoWasteBesideTheRest) {
  constexpr std::size_t always = 100;
  fill(2000);
  save();
  std::size_t copied = 0;
  for (std::uint64_t round = 1; round <= 10; ++round) {
    for (std::uint64_t page = 0; page < always; ++page) set(page, round);
    for (std::uint64_t page = 0; page < 50; ++page) set(always + round * 50 + page, round);
    copied = save();
  }

  EXPECT_EQ(copied, always + 50);
  EXPECT_LE(pages_read_first(), 10 * 50 + 3 * always);
  crash_and_restore();
}

TEST_F(PageStoreTest, TheSpaceThatAWorkingSetLeavesInColdBlobsIsReclaimedOnceAndSlowly) {
  constexpr std::size_t live = 4096;
  fill(live);
  save();
  for (std::uint64_t page = 0; page < live; page += 4) set(page, 1);
  save();
  for (int round = 0; round < 20; ++round) ASSERT_EQ(save(), 0);

  std::size_t copied = 0;
  for (int round = 0; round < 200; ++round) {
    const std::size_t count = save();
    ASSERT_LE(count, blob_pages_max);
    copied += count;
  }

  EXPECT_EQ(stored_pages(), live);
  EXPECT_EQ(copied, live * 3 / 4);
  crash_and_restore();
}

TEST_F(PageStoreTest, PagesThatTheProgramHasStoppedUsingAreNoLongerReadFirst) {
  fill(2000);
  save();
  store.note_use(Ranges{{0, 500 * page_bytes}});
  save();
  EXPECT_EQ(pages_read_first(), 500);

  for (int survey = 0; survey < 2; ++survey) store.note_use(Ranges{{0, 100 * page_bytes}});
  save();

  EXPECT_EQ(pages_read_first(), 100);
  crash_and_restore();
}

TEST_F(PageStoreTest, SpaceFreedByUnmappingIsReclaimedALittleAtATime) {
  fill(16384);
  save();
  for (std::uint64_t page = 0; page < 16384; page += 4) unmap(page, 3);

  for (int round = 0; round < 6; ++round) ASSERT_LT(save(), 2 * blob_pages_max);

  EXPECT_LE(stored_pages(), 4096 * 3 / 2 + 16);
  crash_and_restore();
}

TEST_F(PageStoreTest, ShortcutsSpareTheReplicasMostMovesAndARestoreReadsNoMore) {
  const Costs tidy = measure(400, 64);
  allows_shortcuts = true;
  const Costs bypassed = measure(400, 64);

  EXPECT_GT(tidy.replicated, 1.4 * tidy.written);
  EXPECT_LT(bypassed.replicated, 1.07 * bypassed.written);
  EXPECT_LT(bypassed.local, 0.5 * bypassed.written);
  EXPECT_LT(bypassed.read, 1.02 * tidy.read);
  EXPECT_LT(bypassed.reads, tidy.reads + 1);
  EXPECT_LT(bypassed.held, 3 * 400);
}

TEST_F(PageStoreTest, ANodeThatLacksTheShortcutsRestoresWithoutThemAndMakesItsOwn) {
  allows_shortcuts = true;
  const Costs before = measure(400, 64);
  blob_store.shortcuts.clear();
  crash_and_restore();

  EXPECT_LT(save(), 20);
  blob_store.read_bytes = 0;
  crash_and_restore();
  EXPECT_LT(blob_store.read_bytes / page_bytes, 1.05 * before.read);
}

TEST_F(PageStoreTest, GivesBackTheSpaceOnceShortcutsAreNoLongerAllowed) {
  allows_shortcuts = true;
  std::ignore = measure(400, 64);
  allows_shortcuts = false;
  save();
  EXPECT_TRUE(blob_store.shortcuts.empty());
  save();
  EXPECT_LE(stored_pages(), 400 * 3 / 2 + 16);
  crash_and_restore();
}

/// A heap of two blobs, of which a survey has just found every fourth page in use.
class NewWorkingSet : public PageStoreTest {
 protected:
  static constexpr std::size_t heap = 2 * blob_pages_max;
  static constexpr std::size_t working = heap / 4;

  void SetUp() override {
    allows_shortcuts = true;
    fill(heap);
    save();
    Ranges used;
    for (std::size_t page = 0; page < heap; page += 4) used.push_back(page_at(page * page_bytes));
    store.note_use(used);
  }
  /// In pages, with the cold blobs left out.
  std::size_t restore_reads() {
    FakeMemory other;
    blob_store.read_bytes = 0;
    const auto is_cold = [](const SavedBlob& blob) { return !blob.is_first(); };
    PageStore restored;
    const auto patches = restored.restore_patches(saved, blob_store).value();
    EXPECT_TRUE(restored.restore(saved, blob_store, other, patches, is_cold));
    EXPECT_EQ(other.values.size(), working);
    return blob_store.read_bytes / page_bytes;
  }
};

TEST_F(NewWorkingSet, ThatIsWrittenIsGatheredOnOneDiskAndReachesTheOthersByItself) {
  std::mt19937_64 random(7);
  std::size_t moved = 0;
  for (int round = 0; round < 12; ++round) {
    for (int i = 0; i < 100; ++i) set(random() % working * 4, 1 + random() % 1000);
    const std::size_t written = dirty.size();
    moved += save() - written;
    ASSERT_LT(restore_reads(), 2 * working) << round;
  }

  EXPECT_LT(moved, working / 8);
  blob_store.shortcuts.clear();
  crash_and_restore();
}

TEST_F(NewWorkingSet, ThatIsOnlyReadSoonMovesOnEveryDisk) {
  EXPECT_EQ(save(), 0);
  EXPECT_EQ(restore_reads(), working);
  crash_and_restore();

  for (int round = 0; round < 5; ++round) save();

  blob_store.shortcuts.clear();
  EXPECT_EQ(restore_reads(), working);
  crash_and_restore();
}

TEST_F(PageStoreTest, ANodeThatLacksTheShortcutReadsOnlyTheWantedPiecesOfABorrowedBlob) {
  allows_shortcuts = true;
  fill(blob_pages_max);
  save();
  const auto pages = [](Address from, Address to) {
    return Range{from * page_bytes, to * page_bytes};
  };
  store.note_use(Ranges{pages(5, 20), pages(40, 41), pages(500, 520), pages(1023, 1024)});
  save();
  blob_store.shortcuts.clear();
  blob_store.start_pager(1h);

  crash_and_restore();

  EXPECT_EQ(blob_store.part_reads, 3);
  EXPECT_EQ(blob_store.reads, 1) << "that is of its cold pages";
}

TEST_F(NewWorkingSet, MovesOnceShortcutsAreNoLongerAllowed) {
  save();
  allows_shortcuts = false;
  save();

  EXPECT_EQ(save(), working);
  EXPECT_EQ(restore_reads(), working);
}

TEST_F(PageStoreTest, ALargeWorkingSetHasNoShortcuts) {
  allows_shortcuts = true;
  std::mt19937_64 random(6);
  fill(3 * Shortcuts::pages_max);
  for (int round = 0; round < 30; ++round) {
    save();
    for (int i = 0; i < 1000; ++i) set(random() % (3 * Shortcuts::pages_max), round + 1);
  }
  save();
  EXPECT_TRUE(blob_store.shortcuts.empty());
  EXPECT_LE(stored_pages(), 2 * 3 * Shortcuts::pages_max);
  crash_and_restore();
}

TEST_F(PageStoreTest, ABlobOfTheWrongSizeIsRefused) {
  fill(3);
  save();
  blob_store.blobs.begin()->second.pop_back();

  const Result<> restored = PageStore().restore(saved, blob_store, memory);

  ASSERT_FALSE(restored);
  EXPECT_EQ(restored.error().code, EBADMSG);
}

}  // namespace
}  // namespace perdure::image
