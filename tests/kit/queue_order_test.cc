#include <list>

#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

struct QueueOrder : QueueTest {};

TEST_F(QueueOrder, ManyConsumersShareCommits) {
  struct Consumer {
    explicit Consumer(const QueueTest& test, World& world)
        : node(world), own(test.open_jobs(life)) {}
    Node node;
    Life life{node};
    Handle own;
    CallId call;
  };
  std::list<Consumer> all;
  while (all.size() < 64) all.emplace_back(*this, world);
  for (int count = 0; count < 640; ++count) producer.call(feed, enqueue("job"));
  // With a lease, the server leaves each batch to its worker, where it takes time.
  life.call(jobs, make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(1h).count()}, {"a"}));
  world.set_job_latency({1ms, 1ms});
  const Instant began = world.loop().now();
  const int before = fake_disk().syncs;

  for (int round = 0; round < 10; ++round) {
    for (Consumer& one : all)
      one.call = one.life.start(one.own, make_operation(PERDURE_OP_TAKE_WAIT));
    for (Consumer& one : all) ASSERT_THAT(one.life.wait(one.call), Succeeds());
  }

  RecordProperty("syncs", fake_disk().syncs - before);
  RecordProperty("ms", static_cast<int>((world.loop().now() - began) / 1ms));
}

TEST_F(QueueOrder, HoldsThoughATakerIsCutOff) {
  Node far(world);
  Life taker(far);
  Handle own = open_jobs(taker);
  for (const char* body : {"1", "2", "3"}) producer.call(feed, enqueue(body));
  far.tap.lose_replies = true;
  taker.start(own, make_operation(PERDURE_OP_TAKE_WAIT));
  world.run_for(100ms);
  far.tap.lose_requests = true;
  const auto handle = static_cast<std::int64_t>(own.id.value());
  const std::string first = life.call(jobs, make_operation(PERDURE_OP_TAKE_WAIT)).strings(0);

  far.tap.lose_replies = far.tap.lose_requests = false;
  taker.call(own, make_operation(PERDURE_OP_UNDO_DEQUEUE, {1, 0, 0, handle, 1}));

  EXPECT_LT(first, life.call(jobs, make_operation(PERDURE_OP_TAKE_WAIT)).strings(0));
}

}  // namespace
}  // namespace perdure::testing
