#include "lab/apart/desk.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "lab/apart/uplink.h"
#include "tests/base/scratch_folder.h"

namespace perdure::lab {
namespace {

using ::testing::HasSubstr;

class Meeting : public ::testing::Test {
 protected:
  Meeting() { std::filesystem::create_directories(here / "trace"); }

  Result<std::unique_ptr<Uplink>> join(int host, const std::string& terms = "terms") {
    return Uplink::connect(desk->address(), {.terms = terms, .host = host}, here);
  }

  testing::ScratchFolder scratch;
  const Path here = scratch.path() / "member";
  const Path there = scratch.path() / "judge";
  std::unique_ptr<Desk> desk = Desk::open({"127.0.0.1", 0}, "terms", 2, there).value();
};

TEST_F(Meeting, AStageIsAwaitedUntilEveryHostHasReachedIt) {
  ASSERT_TRUE(join(0).value()->reach("up"));
  EXPECT_THAT(desk->await("up", {0, 1}, 0s).error().message, HasSubstr("hosts 1 did not"));
  ASSERT_TRUE(join(1).value()->reach("up"));
  EXPECT_TRUE(desk->await("up", {0, 1}, 0s));
}

TEST_F(Meeting, AMemberThatStartsAgainLearnsWhereItWas) {
  ASSERT_TRUE(join(0).value()->reach("cut"));
  desk->begin("up", 7);
  const auto again = join(0).value();
  EXPECT_TRUE(again->has_reached("cut"));
  EXPECT_EQ(again->await("up").value(), 7);
  EXPECT_FALSE(join(1).value()->has_reached("cut"));
}

// Otherwise the last power cut could come before another process had drained.
TEST_F(Meeting, AProcessThatStartsOrDrainsOnTwoHostsCountsOnce) {
  const auto one = join(0).value();
  const auto other = join(1).value();
  one->report_progress_of([] { return Progress{.started_ones = {1}, .drained_ones = {1, 5}}; });
  other->report_progress_of([] { return Progress{.started_ones = {1}, .drained_ones = {5, 7}}; });

  ASSERT_TRUE(one->reach("up") && other->reach("up"));

  EXPECT_EQ(desk->progress().started, 1);
  EXPECT_EQ(desk->progress().drained, 3);
}

TEST_F(Meeting, AFileArrivesWholeHoweverItGrew) {
  const auto member = join(0).value();
  std::string bytes(2 * piece_bytes_max + 5, 'a');
  for (const char* more : {"", "more"}) {
    ASSERT_TRUE(replace_file(here / "trace/0.bin", bytes += more));
    ASSERT_TRUE(member->send(here));
    EXPECT_TRUE(read_file(there / "trace/0.bin").value() == bytes);
  }
  ASSERT_TRUE(replace_file(here / "trace/0.bin", "short"));
  ASSERT_TRUE(member->send_again(here / "trace/0.bin"));
  EXPECT_EQ(read_file(there / "trace/0.bin").value(), "short");
}

TEST_F(Meeting, AFileFromOutsideTheRecordIsRefused) {
  ASSERT_TRUE(replace_file(scratch.path() / "other", "text"));
  EXPECT_THAT(join(0).value()->send(scratch.path() / "other").error().message,
              HasSubstr("outside the record"));
}

TEST_F(Meeting, OtherTermsAreRefusedAndHarmNobody) {
  EXPECT_THAT(join(0, "other").error().message, HasSubstr("another key"));
  EXPECT_FALSE(join(2));
  EXPECT_TRUE(join(0));
}

TEST(Seal, AReportCountsOnlyOnceAndShowsNoTerms) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Fd judge(ends[0]);
  const Fd member(ends[1]);
  Seal judges = Seal::offer(judge.get(), "the key").value();
  Seal members = Seal::accept(member.get(), "the key").value();
  ASSERT_TRUE(send_report(member.get(), {.terms = "the key"}, members));
  std::string sent(4096, '\0');
  sent.resize(::recv(judge.get(), sent.data(), sent.size(), MSG_PEEK));
  EXPECT_FALSE(sent.contains("the key"));
  EXPECT_TRUE(receive_report(judge.get(), judges));

  ASSERT_TRUE(write_all(member.get(), sent));

  EXPECT_EQ(receive_report(judge.get(), judges).error().code, EACCES);
}

TEST_F(Meeting, WhenOneGivesUpEveryWaitEnds) {
  const auto waiter = join(0).value();
  join(1).value()->give_up({EIO, "no disk"});
  EXPECT_THAT(waiter->await("up").error().message, HasSubstr("host 1 gave up: no disk"));
  EXPECT_THAT(desk->await("up", {0}, 1h).error().message, HasSubstr("no disk"));
}

TEST_F(Meeting, AMemberNoticesThatTheJudgeHasGone) {
  const auto member = join(0).value();
  desk.reset();
  EXPECT_THAT(member->await_trouble().message, HasSubstr("lost the judge"));
}

}  // namespace
}  // namespace perdure::lab
