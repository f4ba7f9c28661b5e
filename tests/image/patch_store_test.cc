// Pages that change only a little, or not at all, or that another address space has too.

#include <gtest/gtest.h>

#include <random>

#include "image/page_store.h"
#include "image/pages.pb.h"
#include "tests/image/fake_blobs.h"

namespace perdure::image {
namespace {

class Patches : public ::testing::Test, public PageAccess {
 public:
  Result<> read(std::span<const Range> ranges, char* into) override {
    for (const Range& range : ranges) into += memory_.copy(into, range.size(), range.start);
    return {};
  }
  Result<> write(std::span<const Range> ranges, const char* from) override {
    for (const Range& range : ranges) {
      memory_.replace(range.start, range.size(), from, range.size());
      from += range.size();
    }
    return {};
  }
  [[nodiscard]] bool starts_as_zeros(Address) const override { return true; }

 protected:
  void load(std::size_t pages) {
    memory_.resize(pages * page_bytes);
    scribble(0, memory_.size());
    save();
  }
  void scribble(Address start, std::size_t size) {
    size = std::min(size, memory_.size() - start);
    std::generate_n(&memory_[start], size, [&] { return static_cast<char>(random_()); });
    dirty_.push_back({page_floor(start), page_ceil(start + size)});
  }
  /// Gives the bytes that the last of some checkpoints stores.
  std::size_t change_each_page(std::size_t size, int checkpoints = 5) {
    std::size_t bytes = 0;
    for (; checkpoints > 0; --checkpoints) {
      for (Address page = 0; page < memory_.size(); page += page_bytes) scribble(page, size);
      bytes = save();
    }
    return bytes;
  }
  Ranges take_dirty() { return unite(std::exchange(dirty_, {})); }
  std::size_t save() {
    Snapshot snapshot{.lost = std::exchange(lost_, {}), .allows_shortcuts = allows_shortcuts_};
    saved_.Clear();
    EXPECT_TRUE(store_.save(take_dirty(), *this, saved_, snapshot));
    std::size_t bytes = 0;
    for (const auto& [id, blob] : snapshot.added) bytes += blob.size();
    blobs_.commit(std::move(snapshot));
    return bytes;
  }
  /// With `goes_on`, the restored store takes the other's place.
  [[nodiscard]] bool restores_exactly(bool goes_on = false) {
    const std::string before = std::exchange(memory_, std::string(memory_.size(), '\0'));
    PageStore restored;
    EXPECT_TRUE(restored.restore(saved_, blobs_, *this));
    if (goes_on) store_ = std::move(restored);
    return memory_ == before;
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  std::string memory_;
  Ranges dirty_;
  std::set<BlobId> lost_;
  bool allows_shortcuts_ = false;
  PageStore store_;
  SavedPages saved_;
  testing::FakeBlobs blobs_;
};

TEST_F(Patches, ACounterInEachPageCostsALine) {
  load(500);
  EXPECT_LT(change_each_page(8), 500 * (line_bytes + 16));
  EXPECT_TRUE(restores_exactly());
}

TEST_F(Patches, GoOnAfterARestore) {
  load(500);
  change_each_page(8);
  ASSERT_TRUE(restores_exactly(true));
  // The first checkpoint stores each page whole, and learns its lines.
  EXPECT_LT(change_each_page(8, 2), 500 * (line_bytes + 16));
  EXPECT_LT(change_each_page(8), 500 * (line_bytes + 16));
  EXPECT_TRUE(restores_exactly());
}

TEST_F(Patches, APageThatIsWrittenAndUnchangedCostsNothing) {
  load(500);
  change_each_page(8);
  dirty_ = {{0, memory_.size()}};
  EXPECT_EQ(save(), 0);
  EXPECT_TRUE(restores_exactly());
}

TEST_F(Patches, AreNotMadeOfMostOfAPage) {
  load(100);
  EXPECT_EQ(change_each_page(3000), memory_.size());
  EXPECT_EQ(saved_.patches_size(), 0);
}

TEST_F(Patches, CountAsWasteInWhatARestoreReads) {
  load(400);
  for (int round = 0; round < 200; ++round) {
    for (int count = 0; count < 300; ++count) scribble(random_() % memory_.size(), 8);
    save();
    std::size_t bytes = 0;
    for (const auto& blob : saved_.patches())
      bytes += blobs_.blobs.at(*BlobId::parse(blob.id())).size();
    for (const auto& blob : saved_.blobs())
      bytes += blob.is_hot() ? count_pages(decode(blob.pages())) * page_bytes : 0;
    ASSERT_LE(bytes, 2.1 * memory_.size());
    ASSERT_LE(saved_.patches_size(), 8);
  }
}

TEST_F(Patches, RandomHistoriesRestoreExactly) {
  load(200);
  int patched = 0;
  for (int round = 0; round < 2000; ++round) {
    for (auto copies = 1 + random_() % 3; copies > 0; --copies) {
      for (auto count = random_() % 60; count > 0; --count)
        scribble(random_() % (memory_.size() >> random_() % 4),
                 1 + random_() % (1 << random_() % 13));
      if (random_() % 8 == 0) {
        const Range gone = page_at(page_floor(random_() % memory_.size()));
        std::fill_n(&memory_[gone.start], page_bytes, '\0');
        random_() % 2 == 0 ? store_.forget(gone) : dirty_.push_back(gone);
      }
      if (copies == 1) break;
      // The program runs on between a round's scan and its copy.
      const Ranges scanned = take_dirty();
      scribble(random_() % memory_.size(), 600);
      ASSERT_TRUE(store_.copy(scanned, random_() % 300, *this));
    }
    if (random_() % 16 == 0) {
      const auto rotten = std::next(blobs_.blobs.begin(), random_() % blobs_.blobs.size());
      lost_.insert(blobs_.blobs.extract(rotten).key());
    }
    save();
    patched += saved_.patches_size() > 0 ? 1 : 0;
    ASSERT_TRUE(restores_exactly(random_() % 40 == 0)) << "round " << round;
  }
  EXPECT_GT(patched, 500);
}

// Values of 0 and 1 often go back to what a whole copy has, after a shortcut has caught them.
TEST_F(Patches, RandomHistoriesWithShortcutsRestoreExactlyWithThemOrWithout) {
  const auto flip = [&] {
    const Address at = random_() % (memory_.size() / page_bytes) * page_bytes + random_() % 2 * 512;
    memory_[at] ^= 1;
    dirty_.push_back(page_at(page_floor(at)));
    return at;
  };
  load(200);
  int with_both = 0;
  for (int round = 0; round < 2000; ++round) {
    allows_shortcuts_ = random_() % 100 != 0;
    for (int count = 0; count < 120; ++count) flip();
    for (int count = 0; count < 12; ++count) scribble(page_floor(random_() % memory_.size()), 4096);
    if (random_() % 8 == 0) {
      const Range gone = page_at(page_floor(random_() % memory_.size()));
      std::fill_n(&memory_[gone.start], page_bytes, '\0');
      store_.forget(gone);
    }
    // A round copies while the program makes changes, which it then undoes.
    const Ranges scanned = take_dirty();
    const std::array passing{flip(), flip(), flip()};
    ASSERT_TRUE(store_.copy(scanned, random_() % 300, *this));
    for (const Address at : passing) memory_[at] ^= 1;
    if (random_() % 32 == 0) {
      const auto rotten = std::next(blobs_.blobs.begin(), random_() % blobs_.blobs.size());
      lost_.insert(blobs_.blobs.extract(rotten).key());
    }
    save();
    with_both += saved_.patches_size() > 0 && !blobs_.shortcuts.empty() ? 1 : 0;
    if (random_() % 20 == 0 && !blobs_.shortcuts.empty())
      blobs_.shortcuts.erase(blobs_.shortcuts.begin());
    ASSERT_TRUE(restores_exactly(random_() % 40 == 0)) << "round " << round;
  }
  EXPECT_GT(with_both, 500);
}

TEST_F(Patches, RandomHistoriesWithBorrowedBlobsRestoreExactlyWithShortcutsOrWithout) {
  constexpr std::size_t pages = 400;
  const auto is_borrowed = [](const SavedBlob& blob) { return blob.is_borrowed(); };
  int with_both = 0;
  for (int round = 0; round < 600; ++round) {
    if (round == 200) blobs_.start_pager(1h);
    allows_shortcuts_ = random_() % 100 != 0;
    if (round % 15 == 0) {
      store_.forget({0, pages * page_bytes});
      load(pages);
    }
    for (int count = 0; count < 30; ++count) scribble(random_() % (memory_.size() / 4), 8);
    for (int count = 0; count < 4; ++count) scribble(page_floor(random_() % memory_.size()), 4096);
    if (random_() % 3 == 0) {
      const Address start = random_() % (pages / 2) * page_bytes;
      store_.note_use(Ranges{{start, start + (1 + random_() % (pages / 2)) * page_bytes}});
    }
    ASSERT_TRUE(store_.copy(take_dirty(), random_() % 300, *this));
    if (random_() % 32 == 0) {
      const auto rotten = std::next(blobs_.blobs.begin(), random_() % blobs_.blobs.size());
      lost_.insert(blobs_.blobs.extract(rotten).key());
    }
    save();
    with_both += saved_.patches_size() > 0 && std::ranges::any_of(saved_.blobs(), is_borrowed);
    if (random_() % 10 == 0) blobs_.shortcuts.clear();
    ASSERT_TRUE(restores_exactly(random_() % 10 == 0)) << "round " << round;
  }
  EXPECT_GT(with_both, 100);
}

TEST_F(Patches, TwoAddressSpacesShareTheirEqualStretches) {
  load(3 * blob_pages_max);
  const std::map<BlobId, std::string> parents = blobs_.blobs;
  store_ = PageStore();
  scribble(5, 1);
  dirty_ = {{0, memory_.size()}};
  save();

  EXPECT_EQ(std::ranges::count_if(blobs_.blobs,
                                  [&](const auto& blob) { return parents.contains(blob.first); }),
            2);
  EXPECT_TRUE(restores_exactly());
}

TEST_F(Patches, AStretchThatIsCopiedAgainDoesNotKeepTheNameOfItsOldBytes) {
  memory_.assign(3 * blob_pages_max * page_bytes, 'x');
  ASSERT_TRUE(store_.copy(Ranges{{0, memory_.size()}}, 0, *this));
  scribble(5, 8);

  EXPECT_EQ(save(), 2 * blob_pages_max * page_bytes);
  EXPECT_TRUE(restores_exactly());
}

}  // namespace
}  // namespace perdure::image
