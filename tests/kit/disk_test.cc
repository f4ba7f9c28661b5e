#include "kit/core/engine.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

using Disk = LedgerTest;

TEST_F(Disk, WritesThatArriveTogetherShareOneSync) {
  const int before = fake_disk().syncs;
  CallId last;
  for (int count = 0; count < 20; ++count) last = life.start(root, transfer(1));

  EXPECT_THAT(life.wait(last), HasNumbers(20, 80, 20));
  EXPECT_EQ(fake_disk().syncs - before, 1);
}

TEST_F(Disk, ReadsSettlesNewBallotsAndIdlenessSyncNothing) {
  world.run_for(6s);  // For the flush.
  Life resumed(node, life.next_life());
  const int before = fake_disk().syncs;

  resumed.settle(root);
  EXPECT_THAT(resumed.call(root, make_operation(PERDURE_OP_PROBE)), HasNumbers(1, 1));
  world.run_for(1min);

  EXPECT_EQ(fake_disk().syncs, before);
}

TEST_F(Disk, FailedSyncStopsTheServerWithNoReplyAndNoSecondTry) {
  fake_disk() = {.syncs_fail = true};
  const CallId write = life.start(root, transfer(30));
  const CallId read = life.start(root, balance("b"));
  world.run_for(10s);

  ASSERT_TRUE(ledger.fatal);
  EXPECT_FALSE(life.answered(write) || life.answered(read));
  ledger.stop();
  EXPECT_EQ(fake_disk().syncs, 1);

  fake_disk() = {};
  ledger.restart();
  EXPECT_THAT(life.wait(read), HasNumbers(30));
}

TEST_F(Disk, FullDiskDelaysWritesUntilThereIsRoom) {
  fake_disk().full = true;
  const CallId write = life.start(root, transfer(30));
  const CallId lease =
      life.start(root, make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(1h).count()}));
  world.run_for(30s);
  EXPECT_FALSE(life.answered(write));
  EXPECT_THAT(node.client->state_of(ledger.name).trouble, HasSubstr("full"));

  fake_disk().full = false;

  EXPECT_THAT(life.wait(write), HasNumbers(1, 70, 30));
  EXPECT_THAT(life.wait(lease), Succeeds());
  const auto rows = ledger.audit();
  EXPECT_EQ(rows.back().position, rows.size());
}

// The refusal may wait for the volume's shard, and until it leaves the client goes on sending.
TEST_F(Disk, WriteBehindOneThatWasRefusedForRoomDoesNotCondemnTheFolder) {
  node.tap.lose_requests = true;
  node.tap.sent.clear();
  life.start(root, transfer(30));
  life.start(root, transfer(5));
  ASSERT_TRUE(world.run_until([&] { return !node.tap.sent.empty(); }));
  const auto writes = node.tap.sent.front().calls();
  ASSERT_EQ(writes.size(), 2);
  ledger.stop();

  const kit::Program program = ledger.open(ledger.folder).value();
  kit::Engine::Clocks clocks{world.loop().now()};
  const auto engine =
      kit::Engine::start(*program.backend, *program.service,
                         {.name = ledger.name, .kind = program.kind, .clocks = clocks})
          .value();
  const auto run_batch = [&](std::uint64_t connection, const calls::Call& call) {
    kit::Arrivals one(1);
    EXPECT_TRUE(one.front().parse(kit::Arrival::Kind::call, call.SerializeAsString()));
    one.front().header.connection = kit::ConnectionId{connection};
    one.front().header.connection_number = connection;
    engine->replies().clear();
    engine->accept(std::move(one));
    engine->execute(clocks);
    engine->sync();
    return engine->conclude();
  };
  fake_disk().full = true;
  ASSERT_TRUE(run_batch(1, writes[0]).value().overflow);
  ASSERT_TRUE(run_batch(2, writes[0]));
  ASSERT_TRUE(engine->replies().items().at(0).lacks_room);

  const auto report = run_batch(2, writes[1]);

  ASSERT_TRUE(report) << report.error().message;
  EXPECT_TRUE(engine->replies().items().empty());
  fake_disk().full = false;
  clocks.now += 2s;
  for (const calls::Call& write : writes) ASSERT_TRUE(run_batch(3, write));
  ASSERT_TRUE(engine->finish(clocks));
  EXPECT_EQ(balance_on_disk("b"), 35);
}

TEST_F(Disk, IncarnationThatCannotBeSyncedIsNotAnnounced) {
  ledger.stop();
  fake_disk().syncs_fail = true;

  EXPECT_FALSE(ledger.try_start());
  EXPECT_EQ(world.names.entry(ledger.name).position().incarnation(), 1);
}

TEST_F(Disk, NewerFormatIsRefused) {
  ledger.stop();
  ledger.database()->run("UPDATE versions SET version = version + 1 WHERE owner = 'ledger'");

  EXPECT_THAT(ledger.try_start().error().message, HasSubstr("format 3"));
}

TEST_F(Disk, AuditListsEachWriteOnceWithItsValues) {
  const std::string memo(100, 'm');
  auto payment = make_operation(PERDURE_OP_TRANSFER, {30}, {"a", "b", memo});
  payment.set_tag("call-7");
  const std::size_t before = ledger.audit().size();
  Handle checkpoint = root;
  life.call(root, payment);
  life.call(root, balance("a"));
  ledger.restart();
  life.call(checkpoint, payment);
  life.call(root, transfer(1000));

  const auto rows = ledger.audit(before);
  ASSERT_EQ(rows.size(), 3);
  EXPECT_EQ(rows[0].process, life.caller.process);
  EXPECT_EQ(rows[0].process_name, life.caller.name);
  EXPECT_EQ(rows[0].sequence, checkpoint.sequence);
  EXPECT_EQ(rows[0].tag, "call-7");
  EXPECT_EQ(rows[0].arguments.strings(2).size(), 100);
  EXPECT_EQ(rows[0].arguments.strings(2).head(), memo.substr(0, 64));
  EXPECT_THAT(rows[0].results, HasNumbers(1, 70, 30));
  EXPECT_EQ(rows[1].kind, kit::audit_kind::start);
  EXPECT_EQ(rows[2].incarnation, 2);
  EXPECT_EQ(rows[2].error, EDQUOT);
}

}  // namespace
}  // namespace perdure::testing
