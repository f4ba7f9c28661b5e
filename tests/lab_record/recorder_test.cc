#include "lab/record/recorder.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>
#include <thread>

#include "lab/check/check.h"
#include "lab/check/evidence/load.h"
#include "lab/record/live_view.h"
#include "process/life/trace_marks.h"
#include "tests/base/scratch_folder.h"

namespace perdure::lab {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr std::uint32_t processes = 50;

class Recording : public ::testing::Test {
 public:
  [[nodiscard]] Fd connect_life(std::size_t machine) const {
    sockaddr_un address{.sun_family = AF_UNIX};
    std::ranges::copy(sockets[machine].native(), address.sun_path);
    Fd life(::socket(AF_UNIX, SOCK_SEQPACKET, 0));
    EXPECT_EQ(::connect(life.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
    return life;
  }

  static void send(const Fd& life, const trace::Step& step) {
    EXPECT_TRUE(write_all(life.get(), step.bytes()));
  }

  [[nodiscard]] check::Evidence recorded() const {
    check::Evidence evidence{.run = run};
    check::load_traces(folder.path(), evidence);
    return evidence;
  }

  testing::ScratchFolder folder;
  lab::Run run{.processes = processes, .machines = {{"machine-0"}, {"machine-1"}}};
  std::vector<Path> sockets = {folder.path() / "0", folder.path() / "1"};
  std::unique_ptr<Recorder> recorder = Recorder::start(folder.path(), sockets, processes).value();
};

TEST_F(Recording, KeepsEveryMessageOfEveryLifeInOrder) {
  constexpr std::uint32_t steps = 1000;
  const Time before = real_time();
  {
    std::vector<std::jthread> lives;
    lives.reserve(processes);
    for (std::uint32_t process = 0; process < processes; ++process) {
      lives.emplace_back([this, process] {
        const Fd life = connect_life(process % 2);
        for (std::uint32_t i = 0; i < steps; ++i) send(life, {.process = process, .number = i});
      });
    }
  }
  ASSERT_TRUE(recorder->stop());

  const check::Evidence evidence = recorded();
  EXPECT_THAT(evidence.gaps, IsEmpty());
  for (std::uint32_t process = 0; process < processes; ++process) {
    ASSERT_THAT(evidence.lives[process], SizeIs(1));
    const check::TracedLife& life = evidence.lives[process][0];
    EXPECT_EQ(life.machine, process % 2);
    EXPECT_GE(life.opened, before);
    EXPECT_NE(life.closed, never);
    ASSERT_THAT(life.messages, SizeIs(steps));
    for (std::uint32_t i = 0; i < steps; ++i) ASSERT_EQ(life.messages[i].step->number, i);
  }
}

TEST_F(Recording, EachMessageWasSentWithinItsRecordedBounds) {
  const Time began = real_time();
  std::vector<Span> sent;
  for (std::uint32_t i = 0; i < 20 * processes; ++i) {
    const Fd life = connect_life(0);
    const Time from = real_time();
    send(life, {.number = i});
    sent.push_back({from, real_time()});
  }
  ASSERT_TRUE(recorder->stop());

  const check::Evidence evidence = recorded();
  ASSERT_THAT(evidence.lives[0], SizeIs(sent.size()));
  for (const check::TracedLife& life : evidence.lives[0]) {
    const check::Message& message = life.messages.at(0);
    const Span& span = sent.at(message.step->number);
    const Time not_before = life.late_stamps > 0 ? life.connected_after : message.time;
    ASSERT_LE(not_before, span.until);
    ASSERT_GE(not_before, began - 60 * second);
    ASSERT_GE(message.time, span.from);
  }
}

TEST_F(Recording, LeavesNoSocketForALifeToBeginWithOnceItHasStopped) {
  for (const Path& socket : sockets) ASSERT_TRUE(std::filesystem::is_socket(socket)) << socket;
  ASSERT_TRUE(recorder->stop());
  for (const Path& socket : sockets) EXPECT_FALSE(std::filesystem::exists(socket)) << socket;
}

TEST_F(Recording, AForeignMessageIsAGap) {
  EXPECT_TRUE(write_all(connect_life(0).get(), "hello"));
  ASSERT_TRUE(recorder->stop());
  EXPECT_THAT(recorded().gaps, ElementsAre(HasSubstr("no planner's")));
}

TEST_F(Recording, ATraceThatIsCutShortMakesTheRunInconclusive) {
  send(connect_life(0), {});
  ASSERT_TRUE(recorder->stop());
  const Path file = trace_folder(folder.path()) / "0.bin";
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 1);
  ASSERT_TRUE(save_run(folder.path(), run));

  const Verdict verdict = check_run(folder.path()).value();
  EXPECT_FALSE(verdict.passed);
  EXPECT_EQ(verdict.result["verdict"], "inconclusive");
  EXPECT_THAT(verdict.summary, HasSubstr("cut short"));
}

TEST_F(Recording, AFullDiskShowsWhileTheRunGoesOn) {
  const Fd life = connect_life(0);
  send(life, {});
  EXPECT_FALSE(recorder->has_failed());

  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit full{0, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &full);
  for (std::uint32_t i = 1; i < 1'000'000 && !recorder->has_failed(); ++i)
    send(life, {.number = i});
  ::setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);

  EXPECT_TRUE(recorder->has_failed());
  EXPECT_FALSE(recorder->stop());
}

TEST_F(Recording, ASocketPathThatIsTooLongIsRefused) {
  const auto other = Recorder::start(folder.path() / "other", {std::string(108, 'x')}, 1);
  ASSERT_FALSE(other);
  EXPECT_THAT(other.error().message, HasSubstr("shorter folder"));
}

TEST(LiveView, ARestoredProcessRunsOnlyOnceItHasResumedAndIsReady) {
  LiveView view(1);
  const auto running_after = [&](LiveView::Life& life, std::uint16_t flags) {
    view.on_message(life, trace::Step{.flags = flags}.bytes());
    return view.progress().running;
  };
  LiveView::Life first{.opened = 1};
  LiveView::Life restored{.opened = 2};
  EXPECT_EQ(running_after(first, trace::Step::started), 1);
  view.on_closed(first);
  EXPECT_EQ(view.progress().running, 0);
  EXPECT_EQ(running_after(restored, trace::Step::started), 0);
  EXPECT_EQ(running_after(restored, trace::Step::resumed), 0);
  EXPECT_EQ(running_after(restored, trace::Step::ready), 1);
}

namespace marks = process::trace_marks;

TEST(LiveView, GoesBackToTheRunningLifeWhenARehearsalIsCalledOff) {
  LiveView view(1);
  LiveView::Life running{.opened = 1};
  LiveView::Life rehearsal{.opened = 2};
  view.on_message(running, trace::Step{.flags = trace::Step::started}.bytes());
  view.on_message(rehearsal, marks::rehearsed);
  view.on_message(rehearsal, trace::Step{}.bytes());
  view.on_closed(rehearsal);
  view.on_message(running, trace::Step{.flags = trace::Step::drained}.bytes());
  EXPECT_EQ(view.progress().running, 1);
  EXPECT_EQ(view.progress().drained, 1);
}

TEST(LiveView, ARehearsalThatReplaysAResumeHidesNothing) {
  LiveView view(1);
  LiveView::Life running{.opened = 1};
  LiveView::Life rehearsal{.opened = 2};
  view.on_message(running, trace::Step{.flags = trace::Step::started}.bytes());
  view.on_message(rehearsal, marks::rehearsed);
  view.on_message(rehearsal, trace::Step{.flags = trace::Step::resumed}.bytes());
  view.on_closed(rehearsal);
  view.on_message(running, trace::Step{.flags = trace::Step::drained}.bytes());
  EXPECT_EQ(view.progress().running, 1);
  EXPECT_EQ(view.progress().drained, 1);
}

TEST(LiveView, ARehearsalCountsOnceItIsAdopted) {
  LiveView view(1);
  LiveView::Life rehearsal{.opened = 2};
  view.on_message(rehearsal, marks::rehearsed);
  view.on_message(rehearsal, trace::Step{.flags = trace::Step::resumed}.bytes());
  view.on_message(rehearsal, trace::Step{.flags = trace::Step::ready}.bytes());
  EXPECT_EQ(view.progress().running, 0);
  view.on_message(rehearsal, marks::adopted);
  EXPECT_EQ(view.progress().running, 1);
}

}  // namespace
}  // namespace perdure::lab
