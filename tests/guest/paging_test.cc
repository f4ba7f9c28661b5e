// Restores that leave pages out, and checkpoints that copy while the program runs.

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>
#include <random>
#include <thread>

#include "perdure/abi.h"
#include "tests/guest/fixture.h"

namespace perdure::guest {
namespace {

using namespace std::string_literals;

constexpr std::uint64_t heap_pages = 2048;
constexpr std::uint64_t heap_bytes = heap_pages * page_bytes;

class PagingTest : public GuestTest {
 protected:
  /// Each page of the heap starts with its number, counted from 1.
  void SetUp() override {
    std::string bytes(heap_bytes, '\0');
    for (std::uint64_t page = 0; page < heap_pages; ++page) {
      reinterpret_cast<std::uint64_t&>(bytes[page * page_bytes]) = page + 1;
    }
    must(memory().write(heap, bytes));
    load_code("\x48\x8b\x07\xcc\x0f\x05\xcc");  // mov (%rdi), %rax; int3; syscall; int3
    code_ = space->registers().rip;
  }

  [[nodiscard]] Address page(std::uint64_t number) const { return heap + number * page_bytes; }

  /// As the program. Empty if it faults or is lost.
  std::optional<std::uint64_t> load(Address address) {
    space->registers() = {.rdi = address, .rip = code_};
    if (run().signal != SIGTRAP) return std::nullopt;
    return space->registers().rax;
  }

  Stop call(std::uint64_t number, std::uint64_t first, std::uint64_t second) {
    space->registers() = {.rdi = first, .rsi = second, .rax = number, .rip = code_ + 4};
    return run();
  }

  void restart(Duration quiet_time = 1h, const HostOptions& options = {}) {
    checkpoint();
    space.reset();
    blob_store.start_pager(quiet_time);
    crash_and_restore(options);
  }

  /// As a node does, with the chores on this thread.
  std::size_t prepared_checkpoint(Instant now = {}) {
    while (auto chore = memory().pages().prepare(now, true)) chore->work();
    return checkpoint();
  }

  /// A page that the TLB still has is not marked as used again, and a test's pretended seconds
  /// evict nothing. To unmap many pages flushes it whole.
  void flush_tlb() {
    constexpr std::uint64_t pages = 256;
    const Address scratch = map_pages(pages);
    must(memory().write(scratch, std::string(pages * page_bytes, 's')));
    must(memory().unmap(scratch, pages * page_bytes));
  }

  Address heap = map_pages(heap_pages);

 private:
  Address code_ = 0;
};

TEST_F(PagingTest, AColdPageIsReadOnlyWhenItIsTouchedAndIsThenNotDirty) {
  restart();
  EXPECT_LT(space->resident_bytes(), heap_bytes / 8);
  EXPECT_EQ(blob_store.part_reads, 0);

  EXPECT_EQ(load(page(700)), 701);
  EXPECT_EQ(must(memory().read_value<std::uint64_t>(page(1500))), 1501);

  EXPECT_EQ(blob_store.part_reads, 3) << "the two pages, and the code";
  EXPECT_EQ(checkpoint(), 0);
}

TEST_F(PagingTest, AnAbsentPageComesWithItsPatch) {
  // More are hot than a restore reads at once.
  constexpr std::uint64_t pages = 6000;
  const Address start = map_pages(pages);
  must(memory().write(start, std::string(pages * page_bytes, 'x')));
  std::size_t stored = 0;
  for (std::uint64_t round = 1; round <= 5; ++round) {
    for (std::uint64_t number = 0; number < pages; ++number)
      must(memory().write_value(start + number * page_bytes + 1000, round * pages + number));
    stored = prepared_checkpoint();
  }
  ASSERT_LT(stored, pages / 10);
  restart();
  ASSERT_GT(memory().pages().absent_bytes(), 0);

  for (std::uint64_t number = 0; number < pages; number += 7)
    ASSERT_EQ(load(start + number * page_bytes + 1000), 5 * pages + number);
}

TEST_F(PagingTest, PagesThatWereNeverWrittenAmongAbsentOnesHoldZeros) {
  must(memory().discard(page(100), 2 * page_bytes));
  restart();
  must(memory().discard(page(300), page_bytes));

  EXPECT_EQ(must(memory().read_value<std::uint64_t>(page(101))), 0);
  EXPECT_EQ(load(page(100)), 0);
  EXPECT_EQ(load(page(300)), 0);
  EXPECT_EQ(load(page(102)), 103);
  EXPECT_EQ(load(page(301)), 302);
}

TEST_F(PagingTest, AChangeOfProtectionKeepsAbsentPages) {
  must(memory().protect(page(1000), 500 * page_bytes, PROT_NONE));
  restart();

  must(memory().protect(page(100), 50 * page_bytes, PROT_READ));
  must(memory().protect(page(140), 1100 * page_bytes, read_write));

  for (const std::uint64_t number : {99, 139, 140, 600, 1100}) {
    EXPECT_EQ(load(page(number)), number + 1);
  }
  EXPECT_EQ(load(page(1300)), std::nullopt);
  EXPECT_FALSE(space->lost());
}

TEST_F(PagingTest, WritesAreTrackedWhileAWideMemoryIsReleasedPartByPart) {
  constexpr std::uint64_t count = 200;
  constexpr std::uint64_t stride = 4 << 20;
  const Address wide = map_pages(count * stride / page_bytes);
  for (std::uint64_t i = 0; i < count; ++i) must(memory().write_value(wide + i * stride, i + 1));
  restart();
  must(space->fork(*launcher, {}, nullptr));

  for (std::uint64_t round = 1; round <= 6; ++round) {
    for (const Address address : {wide, wide + (count - 2) * stride}) {
      must(memory().write_value(address + round * page_bytes, round));
      must(memory().write_value(address, round));
    }
    ASSERT_GE(checkpoint(), 4);
    ASSERT_LT(checkpoint(), count / 4) << "released pages count as written";
  }

  crash_and_restore();
  EXPECT_EQ(load(wide), 6);
  EXPECT_EQ(load(wide + (count - 2) * stride + 3 * page_bytes), 3);
}

TEST_F(PagingTest, AForkAndAMoveTakeAbsentPagesAlong) {
  restart();
  const Address target = map_pages(8);

  must(memory().remap(page(40), 4 * page_bytes, 8 * page_bytes, MREMAP_MAYMOVE | MREMAP_FIXED,
                      target));
  const auto child = must(space->fork(*launcher, {}, nullptr));

  EXPECT_EQ(load(target + page_bytes), 42);
  EXPECT_EQ(must(child->memory().read_value<std::uint64_t>(page(2000))), 2001);
}

TEST_F(PagingTest, TheStubsOwnSystemCallsReachAbsentPages) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), 0);
  const Fd lab(ends[0]);
  const Fd trace(ends[1]);
  restart(1h, {.trace = trace.get()});

  ASSERT_EQ(call(PERDURE_SYS_TRACE, page(512) - 8, 16).signal, SIGTRAP);
  const stub::Note reading{7'000'000'000};
  space->lend({}, {&reading, 1});
  ASSERT_EQ(call(SYS_clock_gettime, CLOCK_MONOTONIC, page(900) + 8).signal, SIGTRAP);

  std::array<std::uint64_t, 2> message{};
  EXPECT_EQ(::recv(lab.get(), message.data(), sizeof message, MSG_DONTWAIT), 16);
  EXPECT_EQ(message[1], 513);
  EXPECT_EQ(load(page(900)), 901);
  EXPECT_EQ(load(page(900) + 8), 7);
}

TEST_F(PagingTest, TheRestArrivesByItselfAndWritesAreStillTrackedAfterwards) {
  const std::uint64_t size = heap_bytes - page_bytes;
  must(memory().unmap(heap + size, page_bytes));
  restart(0s);
  must(memory().remap(heap, size, heap_bytes, 0, 0));
  while (space->resident_bytes() < heap_bytes * 7 / 8) std::this_thread::sleep_for(1ms);
  read(heap, size);
  checkpoint();

  must(memory().write(page(5), "x"));

  EXPECT_EQ(checkpoint(), 1);
  EXPECT_EQ(load(page(heap_pages - 1)), 0);
  EXPECT_EQ(load(page(heap_pages - 2)), heap_pages - 1);
}

TEST_F(PagingTest, TheProgramWaitsWhileARottenBlobIsRepaired) {
  restart();
  blob_store.failures_left = 3;

  EXPECT_EQ(load(page(9)), 10);
  blob_store.failures_left = 3;
  EXPECT_EQ(must(memory().read_value<std::uint64_t>(page(900))), 901) << "and so does the node";
}

TEST_F(PagingTest, ABlobThatStaysRottenLosesTheProcessAndIsNotLeftOutAgain) {
  restart();
  ASSERT_EQ(load(page(2000)), 2001) << "which also brings in the code";
  blob_store.failures_left = 1'000'000;

  EXPECT_EQ(load(page(9)), std::nullopt);
  EXPECT_TRUE(space->lost());

  crash_and_restore();
  blob_store.failures_left = 0;
  ASSERT_EQ(load(page(2000)), 2001);
  blob_store.failures_left = 1'000'000;
  EXPECT_EQ(load(page(9)), 10);
}

TEST_F(PagingTest, PagesThatAreOnlyReadAreRestoredAtOnce) {
  std::vector<std::uint64_t> used{3, 77, 78, 1200, 1999};
  for (std::uint64_t number = 501; number < 530; ++number) used.push_back(number);
  // A page that the CPU still remembers from before the survey would not be marked.
  prepared_checkpoint();
  for (Instant now(5s); now < Instant(25s); now += 5s) {
    prepared_checkpoint(now);
    for (const std::uint64_t number : used) load(page(number));
  }
  restart();

  for (const std::uint64_t number : used) EXPECT_EQ(load(page(number)), number + 1);

  EXPECT_EQ(blob_store.part_reads, 0);
  EXPECT_LT(space->resident_bytes(), heap_bytes / 8);
}

TEST_F(PagingTest, ColdPagesThatAreStoredAgainAreNotTakenForUsed) {
  prepared_checkpoint();
  for (std::uint64_t number = 0; number < 400; ++number) must(memory().write(page(number), "x"));
  for (Instant now; now < Instant(12s); now += 100ms) prepared_checkpoint(now);
  ASSERT_LT(blob_store.blob_bytes(), heap_bytes + 100 * page_bytes);

  restart();

  EXPECT_LT(space->resident_bytes(), heap_bytes / 3);
}

TEST_F(PagingTest, AResumedProgramIsSurveyedAgainOnlyAfterAMinuteOrMore) {
  const auto use_between = [&](Duration from, Duration until, std::uint64_t first) {
    for (Instant now(from); now < Instant(until); now += 5s) {
      prepared_checkpoint(now);
      flush_tlb();
      for (std::uint64_t number = first; number < first + 200; ++number) load(page(number));
    }
    return blob_store.blob_bytes() / page_bytes;
  };
  prepared_checkpoint();
  use_between(5s, 25s, 0);
  checkpoint();
  crash_and_restore();
  const std::size_t before = blob_store.blob_bytes() / page_bytes;

  // Pages that a survey finds are stored again, with the working set.
  EXPECT_EQ(use_between(100s, 160s, 1200), before);
  EXPECT_GE(use_between(160s, 310s, 1200), before + 100);
}

TEST_F(PagingTest, AFileThatIsMovedOrGrownDuringACopyKeepsWhatWasWrittenOverIt) {
  const MappableFile file = pin(std::string(2 * page_bytes, 'f'));
  const auto map_file = [&] {
    return must(memory().map({.size = 2 * page_bytes, .protection = read_write, .file = file}));
  };
  const Address grown = map_file();
  const Address from = map_file();
  const Address moved = map_pages(2);
  must(memory().unmap(grown + page_bytes, page_bytes));
  must(memory().unmap(moved, 2 * page_bytes));
  const std::string zeros(page_bytes, '\0');
  auto chore = memory().pages().prepare({}, true);
  ASSERT_TRUE(chore);

  must(memory().remap(grown, page_bytes, 2 * page_bytes, 0, 0));
  must(memory().remap(from, 2 * page_bytes, 2 * page_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, moved));
  load_code("\x31\xc0\xf3\xaa\xcc"s);  // xor %eax, %eax; rep stosb; int3
  const Address code = space->registers().rip;
  for (const Address start : {grown + page_bytes, moved}) {
    space->registers() = {.rdi = start, .rcx = page_bytes, .rip = code};
    ASSERT_EQ(run().signal, SIGTRAP);
  }
  chore->work();
  restart();

  EXPECT_TRUE(read(grown + page_bytes, page_bytes) == zeros);
  EXPECT_TRUE(read(moved, page_bytes) == zeros);
}

TEST_F(PagingTest, AShortRoundLeavesManyDirtyPagesToALongOne) {
  const auto shortness_of_rounds = [&] {
    std::vector<bool> are_short;
    while (auto chore = memory().pages().prepare({}, false)) {
      are_short.push_back(chore->is_short);
      chore->work();
    }
    checkpoint();
    return are_short;
  };
  prepared_checkpoint();
  must(memory().write(heap, "a"));
  EXPECT_EQ(shortness_of_rounds(), std::vector{true});

  const std::string bytes(heap_bytes, 'b');
  must(memory().write(heap, bytes));
  EXPECT_EQ(shortness_of_rounds(), (std::vector{true, false}));

  crash_and_restore();
  EXPECT_TRUE(read(heap, heap_bytes) == bytes);
}

TEST_F(PagingTest, AProgramThatWritesWhileItIsCopiedIsSavedAsItLastStopped) {
  // again: imul $1664525, %eax; add $1013904223, %eax; mov %eax, %ecx; shr $9, %ecx; and %esi, %ecx
  //        incb (%rdi,%rcx); jmp again
  load_code(
      "\x69\xc0\x0d\x66\x19\x00\x05\x5f\xf3\x6e\x3c\x89\xc1\xc1\xe9\x09\x21\xf1\xfe\x04\x0f\xeb\xe9"s);
  space->registers().rdi = heap;
  blob_store.start_pager(0s);
  for (int round = 0; round < 24; ++round) {
    // For a while it writes everywhere, and then only to a part.
    space->registers().rsi = (round < 14 ? heap_bytes : heap_bytes / 16) - 1;
    const auto while_running = [&](Task& work) {
      space->resume();
      work();
      space->interrupt();
      ASSERT_EQ(await_stop().kind, Stop::Kind::interrupted);
    };
    Task wait = [] { std::this_thread::sleep_for(10ms); };
    while_running(wait);
    while (auto chore = memory().pages().prepare(Instant(round * 5s), true)) {
      chore->holds_program ? chore->work() : while_running(chore->work);
    }
    checkpoint();
    if (round < 11 || round % 4 != 3) continue;

    const std::string before = read(heap, heap_bytes);
    crash_and_restore();
    ASSERT_TRUE(read(heap, heap_bytes) == before) << "round " << round;
  }
}

TEST_F(PagingTest, MemoryInHugePagesIsSavedSleepsAndIsRestored) {
  blob_store.start_pager(1h);
  const Address start = map_pages(heap_pages);
  memory().prefer_huge_pages({start, start + heap_bytes}, true);
  for (std::uint64_t round = 1; round <= 3; ++round) {
    must(memory().write_value(start + round * 600 * page_bytes, round));
    prepared_checkpoint();
    must(memory().pages().sleep(blob_store));
  }
  const std::string maps = must(read_file(fmt::format("/proc/{}/smaps", space->host_pid())));
  EXPECT_EQ(maps.contains(" hg "), std::filesystem::exists("/sys/kernel/mm/transparent_hugepage"));

  crash_and_restore();
  for (std::uint64_t round = 0; round <= 3; ++round)
    EXPECT_EQ(load(start + round * 600 * page_bytes), round);
}

class SleepTest : public PagingTest {
 protected:
  void SetUp() override {
    PagingTest::SetUp();
    blob_store.start_pager(0s);
    checkpoint();
  }
  void sleep() { must(memory().pages().sleep(blob_store)); }
};

TEST_F(SleepTest, OnlyTheTouchedPagesComeBackUntilItRefills) {
  sleep();
  EXPECT_LT(space->resident_bytes(), heap_bytes / 8);
  EXPECT_GE(space->used_bytes(), heap_bytes);

  EXPECT_EQ(load(page(700)), 701);
  EXPECT_EQ(must(memory().read_value<std::uint64_t>(page(1500))), 1501);
  EXPECT_EQ(blob_store.part_reads, 3) << "the two pages, and the code";
  EXPECT_EQ(checkpoint(), 0);

  memory().pages().refill();
  while (memory().pages().absent_bytes() > 0) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(load(page(9)), 10);
}

TEST_F(SleepTest, APageWrittenSinceTheSaveIsKeptAndSavedLater) {
  must(memory().write_value<std::uint64_t>(page(5), 99));
  sleep();

  EXPECT_EQ(load(page(4)), 5);
  EXPECT_EQ(load(page(5)), 99);
  checkpoint();
  crash_and_restore();
  EXPECT_EQ(load(page(5)), 99);
}

TEST_F(SleepTest, APageDiscardedSinceTheSaveDoesNotComeBack) {
  must(memory().discard(page(5), page_bytes));
  EXPECT_TRUE(memory().pages().needs_save_before_sleep());
  sleep();
  EXPECT_EQ(load(page(5)), 0);
}

TEST_F(SleepTest, SleepsThatGiveUpOtherPagesEachTimeTakeNoMoreOfTheHostsMappings) {
  constexpr std::uint64_t rounds = 8;
  const Address buffer = map_pages(2 * rounds + 3);
  must(memory().protect(buffer, page_bytes, PROT_NONE));
  must(memory().protect(buffer + (2 * rounds + 2) * page_bytes, page_bytes, PROT_NONE));
  std::vector<std::ptrdiff_t> counts;
  for (std::uint64_t round = 1; round <= rounds; ++round) {
    const Address used = buffer + 2 * round * page_bytes;
    must(memory().write_value(used, round));
    checkpoint();
    sleep();
    counts.push_back(
        std::ranges::count(must(read_file(fmt::format("/proc/{}/maps", space->host_pid()))), '\n'));
    EXPECT_EQ(load(used), round);
    must(memory().discard(used, page_bytes));
  }

  EXPECT_THAT(counts, ::testing::Each(::testing::Le(counts.front())));
}

TEST_F(SleepTest, MemoryStaysRightThroughManySleepsChangesAndRestores) {
  const Address extra = map_pages(heap_pages);
  must(memory().write(extra, std::string(heap_bytes, 'x')));
  std::string model = read(heap, heap_bytes);
  std::mt19937 chance(1);
  for (int round = 0; round < 60; ++round) {
    for (int change = 0; change < 40; ++change) {
      const std::uint64_t number = chance() % (change % 2 == 0 ? 64 : heap_pages);
      auto& first = reinterpret_cast<std::uint64_t&>(model[number * page_bytes]);
      ASSERT_EQ(change % 3 == 0 ? must(memory().read_value<std::uint64_t>(page(number)))
                                : load(page(number)),
                first);
      first = chance() % 8 == 0 ? 0 : chance();
      must(first == 0 ? memory().discard(page(number), page_bytes)
                      : memory().write_value(page(number), first));
    }
    if (round % 5 != 4) prepared_checkpoint(Instant(round * 5s));
    if (round % 20 == 10) crash_and_restore();
    sleep();
    if (round % 7 == 0) memory().pages().refill();
  }
  EXPECT_TRUE(read(heap, heap_bytes) == model);
}

}  // namespace
}  // namespace perdure::guest
