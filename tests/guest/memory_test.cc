#include <gmock/gmock.h>

#include <csignal>
#include <random>
#include <thread>

#include "guest/saved.pb.h"
#include "tests/guest/fixture.h"

namespace perdure::guest {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;
using MemoryTest = GuestTest;

TEST_F(MemoryTest, AccessOutsideTheMapOrAgainstItsProtectionIsAFault) {
  const Address start = map_pages(3);
  must(memory().protect(start + page_bytes, page_bytes, PROT_READ));
  must(memory().protect(start + 2 * page_bytes, page_bytes, PROT_NONE));

  EXPECT_EQ(error_of(memory().read_bytes(0, 1)), EFAULT);
  EXPECT_EQ(error_of(memory().read_bytes(start, ~0ULL)), EFAULT);
  EXPECT_EQ(error_of(memory().read_bytes(stub::shared_address, 1)), EFAULT);
  EXPECT_EQ(error_of(memory().read_bytes(start + 2 * page_bytes - 1, 2)), EFAULT);
  EXPECT_EQ(error_of(memory().write(start + page_bytes - 1, "ab")), EFAULT);
  EXPECT_EQ(read(start + page_bytes - 1, 2), "\0\0"s);
  EXPECT_FALSE(space->lost());
}

TEST_F(MemoryTest, AStringMayEndAtTheEdgeOfTheMap) {
  const Address end = map_pages(2) + 2 * page_bytes;
  const std::string text(5000, 'x');
  must(memory().write(end - 5001, text));

  EXPECT_EQ(must(memory().read_string(end - 5001, 5000)), text);
  EXPECT_EQ(error_of(memory().read_string(end - 5001, 4999)), ENAMETOOLONG);
  must(memory().write(end - 1, "x"));
  EXPECT_EQ(error_of(memory().read_string(end - 5001, 9000)), EFAULT);
}

TEST_F(MemoryTest, BadArgumentsGetTheErrorsThatLinuxGives) {
  const Address start = map_pages(4);
  must(memory().unmap(start + 2 * page_bytes, page_bytes));

  EXPECT_EQ(error_of(memory().map({})), EINVAL);
  EXPECT_EQ(error_of(memory().map({.size = ~0ULL})), ENOMEM);
  EXPECT_EQ(error_of(memory().map({start + 1, 1, 0, Placement::fixed})), EINVAL);
  EXPECT_EQ(error_of(memory().map({0, 1, 0, Placement::fixed})), EPERM);
  EXPECT_EQ(error_of(memory().map({stub::code_address, 1, 0, Placement::fixed})), ENOMEM);
  EXPECT_EQ(error_of(memory().map({start, 1, 0, Placement::fixed_if_free})), EEXIST);
  EXPECT_EQ(error_of(memory().unmap(start + 1, 1)), EINVAL);
  EXPECT_EQ(error_of(memory().unmap(start, ~0ULL)), EINVAL);
  EXPECT_EQ(error_of(memory().protect(start, 4 * page_bytes, PROT_READ)), ENOMEM);
  EXPECT_EQ(error_of(memory().discard(start, 4 * page_bytes)), ENOMEM);
  EXPECT_EQ(error_of(memory().remap(start, 2 * page_bytes, 4 * page_bytes, 0, 0)), ENOMEM);
  EXPECT_EQ(error_of(memory().remap(start, 3 * page_bytes, 9 * page_bytes, MREMAP_MAYMOVE, 0)),
            EFAULT);
  EXPECT_LT(must(memory().map({.size = 1, .placement = Placement::low})), 1ULL << 31);
}

TEST_F(MemoryTest, TheNumberOfRegionsHasALimitThatIsNotTheHosts) {
  const Address start = map_pages(2 * regions_max);
  Result<> outcome;
  for (Address page = start; outcome; page += 2 * page_bytes) {
    outcome = memory().protect(page, page_bytes, PROT_READ);
  }

  EXPECT_EQ(error_of(outcome), ENOMEM);
  EXPECT_GE(memory().layout().regions().size(), regions_max);
  checkpoint();
  crash_and_restore();
  EXPECT_EQ(read(start, 1), "\0"s);
}

TEST_F(MemoryTest, OnlyWrittenPagesAreStored) {
  const MappableFile file = pin(std::string(8 * page_bytes, 'f'));
  const Address mapped =
      must(memory().map({.size = 8 * page_bytes, .protection = read_write, .file = file}));
  const Address anonymous = map_pages(8);
  read(mapped, 8 * page_bytes);
  read(anonymous, 8 * page_bytes);
  EXPECT_EQ(checkpoint(), 0);

  must(memory().write(mapped, "a"));
  must(memory().write(anonymous, "b"));
  must(memory().write(anonymous + page_bytes, "\0"s));
  EXPECT_EQ(checkpoint(), 2);
  EXPECT_EQ(checkpoint(), 0);
}

TEST_F(MemoryTest, RestoredPagesAreNotStoredAgainUntilWritten) {
  const Address start = map_pages(10);
  must(memory().write(start, std::string(10 * page_bytes, 'x')));
  checkpoint();
  crash_and_restore();

  must(memory().write(start, "y"));

  EXPECT_EQ(checkpoint(), 1);
}

TEST_F(MemoryTest, AHugeReservationCostsOnlyItsTouchedPages) {
  constexpr std::uint64_t terabytes = 16ULL << 40;
  must(memory().map({.size = terabytes}));
  const Address start = must(memory().map({.size = terabytes, .protection = read_write}));
  must(memory().write(start + terabytes / 2, "x"));

  EXPECT_EQ(checkpoint(), 1);
  crash_and_restore();

  EXPECT_EQ(read(start + terabytes / 2, 1), "x");
  EXPECT_LT(space->resident_bytes(), 4 << 20);
}

TEST_F(MemoryTest, ResidentSizeFollowsWhatIsTouched) {
  constexpr std::uint64_t size = 64 << 20;
  const Address start = map_pages(size / page_bytes);

  must(memory().write(start, std::string(size, 'x')));

  EXPECT_GT(space->resident_bytes(), size * 3 / 4);
  EXPECT_LT(space->resident_bytes(), size * 5 / 4);
}

TEST_F(MemoryTest, APagePastTheEndOfItsFileIsAFault) {
  const Address start =
      must(memory().map({.size = 2 * page_bytes, .protection = PROT_READ, .file = pin("abc")}));
  EXPECT_EQ(read(start, 4), "abc\0"s);
  EXPECT_EQ(error_of(memory().read_bytes(start + page_bytes, 1)), EFAULT);

  load_code("\x8a\x07");  // mov (%rdi), %al
  space->registers().rdi = start + page_bytes;
  const Stop stop = run();

  EXPECT_EQ(stop.kind, Stop::Kind::fault);
  EXPECT_EQ(stop.signal, SIGBUS);
}

/// Checks an address space against a model that holds the first byte of each page.
class ModelTest : public GuestTest {
 protected:
  struct Page {
    char value = 0;
    char initial = 0;
    int protection = 0;
    /// The page of the file that it shows, or -1.
    int file_page = -1;
  };

  void SetUp() override {
    std::string bytes(file_pages * page_bytes, '\0');
    for (int page = 0; page < file_pages; ++page) bytes[page * page_bytes] = file_byte(page);
    file_ = pin(bytes);
  }

  void change_at_random() {
    const Address start = arena + random() % 64 * page_bytes;
    const Range range{start, start + (1 + random() % 8) * page_bytes};
    const int protection = std::array{PROT_NONE, PROT_READ, read_write, read_write}[random() % 4];
    switch (random() % 10) {
      case 0:
      case 1:
        return map(range, protection, random() % 3 == 0 ? static_cast<int>(random() % 8) : -1);
      case 2:
        must(memory().unmap(start, range.size()));
        return erase(range);
      case 3:
        if (!memory().protect(start, range.size(), protection)) return;
        return each_in(range, [&](Page& page) { page.protection = protection; });
      case 4:
        std::ignore = memory().discard(start, range.size());
        return each_in(range, [](Page& page) { page.value = page.initial; });
      case 5:
        return remap(range, (1 + random() % 8) * page_bytes);
      default:
        const char value = static_cast<char>(random() % 4);
        if (memory().write_value(start, value)) model_.at(start).value = value;
    }
  }

  void compare(std::uint64_t other_bytes = 0) {
    ASSERT_EQ(memory().layout().mapped_bytes(), model_.size() * page_bytes + other_bytes);
    for (const auto& [address, page] : model_) {
      ASSERT_EQ(memory().layout().find(address)->protection, page.protection);
      if (page.protection == PROT_NONE) continue;
      ASSERT_EQ(must(memory().read_value<char>(address)), page.value) << std::hex << address;
    }
  }

  std::mt19937_64 random{1};

 private:
  static constexpr Address arena = 0x10'0000'0000;
  static constexpr int file_pages = 256;
  static char file_byte(int page) { return page < 0 ? '\0' : static_cast<char>(page % 100 + 10); }
  static Page fresh(int protection, int file_page) {
    return {file_byte(file_page), file_byte(file_page), protection, file_page};
  }

  void each_in(Range range, const std::function<void(Page&)>& change) {
    for (auto& [address, page] : model_) {
      if (address >= range.start && address < range.end) change(page);
    }
  }

  void erase(Range range) {
    model_.erase(model_.lower_bound(range.start), model_.lower_bound(range.end));
  }

  void map(Range range, int protection, int file_page) {
    must(memory().map({range.start, range.size(), protection, Placement::fixed,
                       file_page < 0 ? std::nullopt : std::optional(file_),
                       std::max(file_page, 0) * page_bytes}));
    for (Address address = range.start; address < range.end; address += page_bytes) {
      model_[address] = fresh(protection, file_page < 0 ? -1 : file_page++);
    }
  }

  void remap(Range old, std::uint64_t size) {
    const int flags = random() % 2 == 0 ? 0 : MREMAP_MAYMOVE | MREMAP_FIXED;
    const Result<Address> target =
        memory().remap(old.start, old.size(), size, flags, arena + random() % 64 * page_bytes);
    if (!target) return;
    if (*target == old.start && size <= old.size()) return erase({old.start + size, old.end});

    std::vector<Page> pages;
    each_in(old, [&](Page& page) { pages.push_back(page); });
    while (pages.size() < size / page_bytes) {
      const Page last = pages.back();
      pages.push_back(fresh(last.protection, last.file_page < 0 ? -1 : last.file_page + 1));
    }
    erase(old);
    for (std::size_t i = 0; i < size / page_bytes; ++i) model_[*target + i * page_bytes] = pages[i];
  }

  MappableFile file_;
  std::map<Address, Page> model_;
};

TEST_F(ModelTest, RandomChangesBetweenCheckpointsRestoreExactly) {
  for (int round = 0; round < 1500; ++round) {
    for (std::uint64_t changes = random() % 40; changes > 0; --changes) change_at_random();
    checkpoint();
    if (random() % 5 == 0) crash_and_restore();
    if (random() % 2 == 0) {
      ASSERT_NO_FATAL_FAILURE(compare()) << "round " << round;
    }
  }
}

TEST_F(ModelTest, SoTheyDoWithPagesLeftOutAndCopiedDuringTheChanges) {
  blob_store.start_pager(1ms);
  const auto change_some = [&] {
    for (std::uint64_t changes = random() % 20; changes > 0; --changes) change_at_random();
  };
  // Enough to be written that each checkpoint starts off the loop.
  const std::string bulk(256 * page_bytes, 'x');
  const Address busy = map_pages(bulk.size() / page_bytes);
  for (int round = 0; round < 1000; ++round) {
    change_some();
    must(memory().write(busy, bulk));
    while (auto chore = memory().pages().prepare(Instant(round * 5s), true)) {
      change_some();
      const std::jthread worker(std::move(chore->work));
      change_some();
    }
    checkpoint();
    if (random() % 3 == 0) {
      SavedAddressSpace state;
      state.ParseFromString(saved);
      for (auto& blob : *state.mutable_memory()->mutable_pages()->mutable_blobs()) {
        blob.set_is_first(blob.covers_files());
        blob.set_is_hot(random() % 4 == 0);
      }
      saved = state.SerializeAsString();
      crash_and_restore();
    }
    if (random() % 3 == 0) {
      ASSERT_NO_FATAL_FAILURE(compare(bulk.size())) << "round " << round;
    }
  }
}

class RefusalTest : public GuestTest {
 protected:
  std::string refusal_after(const std::function<void(SavedAddressSpace&)>& change) {
    checkpoint();
    SavedAddressSpace state;
    state.ParseFromString(saved);
    change(state);
    const auto restored =
        AddressSpace::restore(*launcher, {}, state.SerializeAsString(), blob_store);
    return restored ? "" : restored.error().message;
  }
};

TEST_F(RefusalTest, ANewerFormatIsRefused) {
  EXPECT_THAT(refusal_after([](auto& state) { state.set_version(99); }), HasSubstr("format 99"));
}

TEST_F(RefusalTest, RegistersThatTheProgramWasToldOfMustBeInTheirPlace) {
  const auto move_avx = [](auto& state) {
    SavedCpu& cpu = *state.mutable_cpu();
    for (int i = 0; i < cpu.answers_size(); i += 6) {
      if (cpu.answers(i) == 0xd && cpu.answers(i + 1) == 2) cpu.set_answers(i + 3, 640);
    }
  };
  EXPECT_THAT(refusal_after(move_avx), HasSubstr("another layout for the AVX registers"));
}

TEST_F(RefusalTest, AFeatureThatTheHostLacksIsNamed) {
  SavedCpu older;
  space->cpu().save(older);
  for (int i = 0; i < older.answers_size(); i += 6) {
    if (older.answers(i) == 7) older.set_answers(i + 3, older.answers(i + 3) & ~(1U << 5));
  }
  const CpuModel without_avx2 = must(CpuModel::restore(older));

  EXPECT_THAT(space->cpu().check_runs_on(without_avx2).error().message, HasSubstr("lacks avx2,"));
  EXPECT_TRUE(without_avx2.check_runs_on(space->cpu()));
}

}  // namespace
}  // namespace perdure::guest
