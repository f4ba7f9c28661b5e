#include "node/watching/event_files.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "tests/base/scratch_folder.h"

namespace perdure::node {
namespace {

using ::testing::ElementsAre;

class EventFiles : public ::testing::Test {
 protected:
  void add(const std::string& kind, const std::string& subject, int copies = 1) {
    std::vector<remote::Event> events(copies);
    for (remote::Event& event : events) {
      event.set_time_ns(++now_);
      event.set_kind(kind);
      event.set_subject(subject);
      event.set_text(std::string(100, 'x'));
    }
    ASSERT_TRUE(writer_.append(events));
  }

  std::vector<std::string> subjects(const remote::EventQuery& query = {}) {
    std::vector<std::string> found;
    const remote::EventPage page = read_events(folder_.path(), query).value();
    for (const remote::Event& event : page.events()) found.push_back(event.subject());
    return found;
  }

  void add_bytes(std::string_view bytes) {
    const Fd file = open_file(folder_.path() / "events/notable", O_WRONLY | O_APPEND).value();
    ASSERT_TRUE(write_all(file.get(), bytes));
  }

  testing::ScratchFolder folder_;
  EventWriter writer_{folder_.path()};
  std::int64_t now_ = 0;
};

TEST_F(EventFiles, AFloodOfRestoresStaysWithinItsBoundAndSparesAFailover) {
  add("failover", "shard-3");
  for (int batch = 0; batch < 3; ++batch) add("restored", "plan", 40'000);

  std::uint64_t bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder_.path() / "events")) {
    bytes += file.file_size();
  }
  EXPECT_LE(bytes, 2 * event_file_bytes_max + 200);
  const remote::EventPage page = read_events(folder_.path(), {}).value();
  ASSERT_GT(page.events_size(), 15'000);
  EXPECT_EQ(page.events(0).kind(), "failover");
  EXPECT_EQ(page.events(1).time_ns(), now_ - page.events_size() + 2) << "the newest, with no gap";
}

TEST_F(EventFiles, TheNewestMatchesComeFromAllFilesAndACursorPassesTheRest) {
  add("parked", "plan-1");
  add("restored", "plan-2");
  add("parked", "plan-3");
  add("server-down", "ledger-0");
  remote::EventQuery query;
  query.add_subjects("plan-*");
  query.set_count(2);
  EXPECT_THAT(subjects(query), ElementsAre("plan-2", "plan-3"));

  query.set_after_ns(read_events(folder_.path(), query).value().through_ns());
  EXPECT_EQ(query.after_ns(), 4);
  add("exited", "plan-4");
  EXPECT_THAT(subjects(query), ElementsAre("plan-4"));
}

TEST_F(EventFiles, ACursorMissesNothingAfterTheClockStepsBackAcrossARestart) {
  now_ = 1000;
  add("parked", "before");
  remote::EventQuery query;
  query.set_after_ns(read_events(folder_.path(), query).value().through_ns());

  writer_ = EventWriter(folder_.path());
  now_ = 10;
  add("started", "first");
  add("parked", "second");

  EXPECT_THAT(subjects(), ElementsAre("before", "first", "second"));
  EXPECT_THAT(subjects(query), ElementsAre("first", "second"));
  const remote::EventPage page = read_events(folder_.path(), query).value();
  ASSERT_FALSE(page.events().empty());
  EXPECT_EQ(page.events(0).time_ns(), 11);
  query.set_after_ns(page.through_ns());
  EXPECT_THAT(subjects(query), ElementsAre());
}

TEST_F(EventFiles, ATornOrForeignLineCostsOnlyItself) {
  add("parked", "first");
  add_bytes("2\t5\t0\tparked\tnewer\t\ttext\n");
  add_bytes(std::string(50, '\0') + "\n1\t5\t0\tparked\ttorn\t\tte");
  EXPECT_THAT(subjects(), ElementsAre("first"));

  add("parked", "second");
  EXPECT_THAT(subjects(), ElementsAre("first", "second"));
}

}  // namespace
}  // namespace perdure::node
