#include "guest/code/trapped_instructions.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "guest/code/elf_file.h"
#include "tests/guest/fixture.h"

namespace perdure::guest {
namespace {

using Kind = stub::Command::Kind;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Address code = 0x100000;
constexpr std::uint8_t runnable = PROT_READ | PROT_EXEC;

/// Four pages of code, of which the second has cpuid and the third rdtsc.
class Traps : public ::testing::Test {
 protected:
  Traps() { map(runnable, &survey); }

  void map(std::uint8_t protection, const CodeSurvey* of, std::uint64_t pages = 4) {
    traps.before_change(
        {.kind = Kind::map, .protection = protection, .address = code, .size = pages * page_bytes},
        of);
  }

  std::vector<std::string> sent_in_runs(int count) {
    for (int i = 0; i < count; ++i) traps.before_run();
    return std::exchange(sent, {});
  }

  const CodeSurvey survey{{{0, 4 * page_bytes}},
                          {{page_bytes, stub::traps_cpuid}, {2 * page_bytes, stub::traps_rdtsc}}};
  std::vector<std::string> sent;
  TrappedInstructions traps{[this](const stub::Command& command) {
    sent.push_back(command.kind == Kind::trap
                       ? fmt::format("trap {}", command.argument)
                       : fmt::format("{} {}", command.protection == runnable ? "open" : "bar",
                                     (command.address - code) / page_bytes));
  }};
};

TEST_F(Traps, GoOffTogetherWithTheirPages) {
  EXPECT_THAT(sent_in_runs(4), IsEmpty());
  EXPECT_THAT(sent_in_runs(100), ElementsAre("trap 0", "bar 1", "bar 2"));
}

TEST_F(Traps, ABarredPageTurnsOnItsOwnTrapForLongerEachTime) {
  sent_in_runs(100);
  EXPECT_FALSE(traps.on_fault(code));
  for (const int patience : {16, 64}) {
    EXPECT_TRUE(traps.on_fault(code + page_bytes + 5));
    EXPECT_THAT(sent_in_runs(patience), ElementsAre("trap 1", "open 1"));
    EXPECT_FALSE(traps.on_fault(code + page_bytes)) << "so that fault is the program's own";
    EXPECT_THAT(sent_in_runs(1), ElementsAre("trap 0", "bar 1"));
  }
}

TEST_F(Traps, CodeThatIsMappedLaterIsBarredBeforeItRuns) {
  sent_in_runs(100);
  map(runnable, &survey);
  EXPECT_THAT(sent_in_runs(1), ElementsAre("bar 1", "bar 2"));
}

TEST_F(Traps, PagesThatWereReplacedAreLeftAlone) {
  map(PROT_READ | PROT_WRITE, nullptr, 2);
  EXPECT_THAT(sent_in_runs(100), ElementsAre("trap 0", "bar 2"));
}

TEST_F(Traps, AdviceAboutPagesLeavesThemBarred) {
  sent_in_runs(100);
  for (const Kind kind : {Kind::discard, Kind::divide, Kind::join}) {
    traps.before_change({.kind = kind, .address = user_range.start, .size = user_range.size()},
                        nullptr);
  }
  EXPECT_TRUE(traps.on_fault(code + page_bytes));
}

TEST_F(Traps, CodeBeyondTheSurveyTurnsBothOnForGood) {
  sent_in_runs(100);
  map(runnable, &survey, 5);
  EXPECT_THAT(sent_in_runs(100'000), ElementsAre("trap 3", "open 1", "open 2"));
}

class Survey : public GuestTest {
 protected:
  std::string program = must(read_file(SUBJECTS "/static_pie"));
};

TEST_F(Survey, LetsOffBytesInsideOtherInstructionsOnlyWhereItCanDecode) {
  const MappableFile whole = pin(program);
  const CodeSurvey decoded = CodeSurvey::of(whole.content);
  const ElfFile elf = must(ElfFile::parse(whole.content));
  for (const ElfFile::Segment& segment : elf.segments) {
    const std::uint64_t inside = elf.unwinding_index - segment.address;
    if (inside < segment.file_size) program[segment.file_offset + inside] = 0;
  }
  const CodeSurvey blind = CodeSurvey::of(pin(program).content);

  EXPECT_THAT(decoded.pages, ::testing::Not(IsEmpty())) << "the C library runs cpuid";
  EXPECT_LT(decoded.pages.size(), blind.pages.size());
  for (const auto& [offset, traps] : decoded.pages) EXPECT_EQ(traps & ~blind.pages.at(offset), 0);
}

TEST_F(Survey, CoversNothingOfAFileThatIsNoProgram) {
  EXPECT_FALSE(CodeSurvey::of(pin(program.substr(1)).content).covers({0, page_bytes}));
  EXPECT_FALSE(CodeSurvey::of(pin(program.substr(0, 5000)).content).covers({0, page_bytes}));
}

}  // namespace
}  // namespace perdure::guest
