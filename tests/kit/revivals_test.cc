#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

/// The holder of a lease of 10 s has waited 30 s for a transfer.
struct BlockedHolder : LedgerTest {
  BlockedHolder() {
    world.set_job_latency({30s, 30s});
    world.run_for(300ms);
    world.set_job_latency({100us, 500us});
  }

  calls::Operation acquire =
      make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(10s).count()}, {"a"});
  Life rival{node};
  Handle rival_root = rival.attach(ledger.name);
  std::int64_t token = life.call(root, acquire).numbers(0);
  calls::Operation renew = make_operation(PERDURE_OP_LEASE_RENEW, {token});
};

TEST_F(BlockedHolder, GetsItsLeaseBack) {
  life.call(root, transfer(1));

  EXPECT_THAT(life.call(root, renew), Succeeds());
  EXPECT_THAT(rival.call(rival_root, acquire), FailsWith(EAGAIN));
}

TEST_F(BlockedHolder, ButNotIfARivalHasAsked) {
  const CallId paid = life.start(root, transfer(1));
  world.run_for(15s);
  EXPECT_THAT(rival.call(rival_root, acquire), Succeeds());
  life.wait(paid);

  EXPECT_THAT(life.call(root, renew), FailsWith(ENOLCK));
}

TEST_F(BlockedHolder, NorIfItsCallWasUnderTheLease) {
  calls::Operation guarded = transfer(1);
  guarded.set_lease_token(token);

  EXPECT_THAT(life.call(root, guarded), FailsWith(ENOLCK));
  EXPECT_THAT(life.call(root, renew), FailsWith(ENOLCK));
}

}  // namespace
}  // namespace perdure::testing
