#include "health/work.h"

#include <gmock/gmock.h>

namespace perdure::health {
namespace {

Reading queue_with(const std::string& name, double waiting) {
  metrics::Page page;
  page.gauge("perdure_queue_messages_waiting", "", waiting);
  return {name, site::Kind::queue, std::move(page)};
}

TEST(Backlog, ACountIsNullUnlessEveryQueueServerHasGivenItsOwn) {
  const Reading silent{"queue-1", site::Kind::queue, fail(ETIMEDOUT)};
  const Reading starting{"queue-1", site::Kind::queue, {}};

  EXPECT_EQ(
      Backlog::of({queue_with("queue-0", 2), queue_with("queue-1", 3)}, true).json()["waiting"], 5);
  EXPECT_EQ(Backlog::of({}, true).json()["taken"], 0);
  for (const Backlog& partial : {Backlog{}, Backlog::of({}, false), Backlog::of({starting}, true),
                                 Backlog::of({queue_with("queue-0", 2), silent}, true)}) {
    EXPECT_TRUE(partial.json()["waiting"].is_null());
    EXPECT_TRUE(partial.json()["taken"].is_null());
  }
  EXPECT_THAT(Backlog::of({queue_with("queue-0", 2), silent}, true).text(),
              testing::StartsWith("At least 2 jobs are waiting"));
}

}  // namespace
}  // namespace perdure::health
