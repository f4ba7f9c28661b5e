#include <list>

#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

struct Leases : LedgerTest {
  static calls::Operation acquire(std::string_view name = "lock", Duration term = 10s) {
    return make_operation(PERDURE_OP_LEASE_ACQUIRE, {term.count()}, {name});
  }
  static calls::Operation under(std::int64_t token, calls::Operation guarded) {
    guarded.set_lease_token(token);
    return guarded;
  }
  Outcome rival_tries() { return rival.call(rival_root, acquire()); }

  Life rival{node};
  Handle rival_root = rival.attach(ledger.name);
  std::int64_t token = life.call(root, acquire()).numbers(0);
};

TEST_F(Leases, HeldForOneTermAndThenGrantedWithAHigherToken) {
  world.run_for(9s);
  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));
  EXPECT_THAT(rival.call(rival_root, acquire("another")), Succeeds());

  world.run_for(1s);

  EXPECT_EQ(ledger.audit().back().kind, kit::audit_kind::lease_expired);
  EXPECT_GT(rival_tries().numbers(0), token);
}

TEST_F(Leases, CallUnderAnEndedLeaseHasNoEffect) {
  EXPECT_THAT(life.call(root, under(token, transfer(1))), Succeeds());
  world.run_for(10s);

  EXPECT_THAT(life.call(root, under(token, transfer(1))), FailsWith(ENOLCK));
  EXPECT_THAT(life.call(root, under(token, balance("a"))), FailsWith(ENOLCK));
  EXPECT_THAT(life.call(root, make_operation(PERDURE_OP_LEASE_RENEW, {token})), FailsWith(ENOLCK));
  EXPECT_EQ(balance_on_disk("b"), 1);
}

TEST_F(Leases, ACallUnderSeveralNeedsThemAll) {
  const std::int64_t longer = life.call(root, acquire("other", 1h)).numbers(0);
  const auto transfer_under = [&](std::initializer_list<std::int64_t> tokens) {
    calls::Operation operation = transfer(1);
    operation.mutable_numbers()->Add(tokens.begin(), tokens.end());
    operation.set_lease_token(PERDURE_SEVERAL_LEASES + 2);
    return life.call(root, operation);
  };
  EXPECT_THAT(transfer_under({token, longer}), Succeeds());
  EXPECT_THAT(transfer_under({}), FailsWith(ENOLCK));

  world.run_for(10s);

  EXPECT_THAT(transfer_under({token, longer}), FailsWith(ENOLCK));
  EXPECT_THAT(transfer_under({longer, token}), FailsWith(ENOLCK));
  EXPECT_EQ(balance_on_disk("b"), 1);
}

TEST_F(Leases, RenewalStartsANewTermButItsRepeatDoesNot) {
  const auto renew = make_operation(PERDURE_OP_LEASE_RENEW, {token});
  world.run_for(8s);
  Handle checkpoint = root;
  life.call(root, renew);
  world.run_for(8s);
  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));

  EXPECT_THAT(life.call(checkpoint, renew), Succeeds());
  world.run_for(2s);

  EXPECT_THAT(rival_tries(), Succeeds());
}

struct StalledLeases : Leases {
  /// One step of the next batch takes this long.
  void stall(Duration time) {
    world.set_job_latency({time, time});
    world.run_for(300ms);
    world.set_job_latency({100us, 500us});
  }

  calls::Operation renew = make_operation(PERDURE_OP_LEASE_RENEW, {token});
};

TEST_F(StalledLeases, ARenewalThatArrivedInTimeCountsAndSoDoTheCallsBeforeIt) {
  stall(30s);
  const CallId paid = life.start(root, under(token, transfer(1)));
  const CallId renewed = life.start(root, renew);
  world.run_for(15s);
  const CallId tried = rival.start(rival_root, acquire());

  EXPECT_THAT(life.wait(paid), Succeeds());
  EXPECT_THAT(life.wait(renewed), Succeeds());
  EXPECT_THAT(rival.wait(tried), FailsWith(EAGAIN));

  world.run_for(10s + 10ms);
  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(StalledLeases, NoneIsLostBecauseOtherHoldersCallsFillTheBatch) {
  struct Holder {
    Holder(World& world, const std::string& server) : node(world), root(life.attach(server)) {}

    Node node;
    Life life{node};
    Handle root;
    std::int64_t token = life.call(root, acquire(life.caller.process.hex())).numbers(0);
    std::vector<CallId> calls;
  };
  std::list<Holder> holders;
  while (holders.size() < 40) holders.emplace_back(world, ledger.name);
  life.call(root, renew);

  stall(30s);
  for (auto& [own_node, own_life, own_root, own_token, calls] : holders) {
    while (calls.size() < 20)
      calls.push_back(own_life.start(own_root, under(own_token, balance("a"))));
    calls.push_back(own_life.start(own_root, make_operation(PERDURE_OP_LEASE_RENEW, {own_token})));
  }
  world.run_for(15s);
  const CallId late = life.start(root, under(token, transfer(1)));

  for (Holder& holder : holders) {
    for (const CallId call : holder.calls) ASSERT_THAT(holder.life.wait(call), Succeeds());
  }
  EXPECT_THAT(life.wait(late), FailsWith(ENOLCK));
}

TEST_F(StalledLeases, ARenewalThatWaitsForCreditCounts) {
  Life neighbour(node);
  Handle other = neighbour.attach(ledger.name);
  std::list<Life> crowd;
  while (crowd.size() < 64) crowd.emplace_back(node);
  stall(30s);
  for (int count = 0; count < 300; ++count) neighbour.start(other, transfer(0));
  world.run_for(10ms);
  for (Life& one : crowd) one.start_attach(ledger.name);
  world.run_for(10ms);
  const CallId paid = life.start(root, under(token, transfer(1)));

  EXPECT_THAT(life.call(root, renew), Succeeds());
  EXPECT_THAT(life.wait(paid), Succeeds());
}

TEST_F(StalledLeases, SoDoesOneThatTheServerReadsOnlyAfterTheTerm) {
  node.tap.sent.clear();
  const CallId renewed = life.start(root, renew);
  ASSERT_TRUE(world.run_until([&] { return !node.tap.sent.empty(); }));

  static_cast<sim::Loop&>(world.loop()).pause(30s);

  EXPECT_THAT(life.wait(renewed), Succeeds());
  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));
}

TEST_F(StalledLeases, OneThatArrivedTooLateDoesNot) {
  stall(30s);
  world.run_for(10s);

  EXPECT_THAT(life.call(root, renew), FailsWith(ENOLCK));
}

TEST_F(StalledLeases, AHolderThatDoesNotRenewGainsNothing) {
  stall(30s);
  const CallId paid = life.start(root, under(token, transfer(1)));

  EXPECT_THAT(life.wait(paid), FailsWith(ENOLCK));
  EXPECT_THAT(rival_tries(), Succeeds());
}

/// The server's disk hangs, and it crashes before that ends.
struct CrashInAStall : StalledLeases {
  CrashInAStall() { stall(1h); }
};

TEST_F(CrashInAStall, EndsALeaseWhoseTermRanOutMeanwhile) {
  world.run_for(11s);

  ledger.restart();

  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(CrashInAStall, LeavesALeaseOnlyTheRestOfItsTerm) {
  world.run_for(6s);
  ledger.stop();
  world.run_for(1min);
  ledger.restart();

  world.run_for(3500ms);
  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));
  world.run_for(1s);
  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(CrashInAStall, KeepsALeaseThatWasRenewedInTime) {
  world.run_for(8s);
  const CallId renewed = life.start(root, renew);
  world.run_for(30s);

  ledger.restart();

  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));
  EXPECT_THAT(life.wait(renewed), Succeeds());
}

TEST_F(CrashInAStall, DoesNotKeepOneThatWasRenewedTooLate) {
  world.run_for(11s);
  const CallId renewed = life.start(root, renew);
  world.run_for(5s);

  ledger.restart();

  EXPECT_THAT(life.wait(renewed), FailsWith(ENOLCK));
}

TEST_F(CrashInAStall, NorOneThatAnotherProcessRenews) {
  rival.start(rival_root, renew);
  world.run_for(11s);

  ledger.restart();

  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(CrashInAStall, IsChargedOnce) {
  world.run_for(6s);
  ledger.restart();
  world.run_for(300ms);

  ledger.restart();

  world.run_for(3s);
  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));
}

/// The holder renews on a handle on which a dequeue waits, so the renewal stays in its node.
struct HeldRenewal : QueueTest {
  HeldRenewal() {
    holder->start(own, make_operation(PERDURE_OP_DEQUEUE_WAIT));
    world.run_for(5s);
  }
  CallId renew() { return holder->start(own, make_operation(PERDURE_OP_LEASE_RENEW, {token})); }
  Outcome rival_tries() { return life.call(jobs, Leases::acquire()); }

  std::optional<Life> holder{node};
  Handle own = open_jobs(*holder);
  std::int64_t token = holder->call(own, Leases::acquire()).numbers(0);
};

TEST_F(HeldRenewal, KeepsTheLeaseUntilItHasRun) {
  const CallId renewed = renew();
  world.run_for(50s);
  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));

  producer.call(feed, enqueue("job"));

  EXPECT_THAT(holder->wait(renewed), Succeeds());
}

TEST_F(HeldRenewal, KeepsItForOneTermAfterItsHolderHasDied) {
  renew();
  world.run_for(23s);
  holder.reset();
  world.run_for(9800ms);
  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));

  world.run_for(200ms);

  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(HeldRenewal, KeepsItThroughACrashOfBothServerAndHolder) {
  renew();
  world.run_for(4s);
  holder.reset();
  queue.restart();

  world.run_for(7s);
  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));
  world.run_for(3300ms);
  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(HeldRenewal, OfALifeThatHasBeenReplacedKeepsNothing) {
  Life successor(node, holder->next_life());
  successor.attach(queue.name);
  renew();

  world.run_for(5s);

  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(HeldRenewal, OfAnotherProcessKeepsNothing) {
  producer.start(feed, make_operation(PERDURE_OP_DEQUEUE_WAIT));
  producer.start(feed, make_operation(PERDURE_OP_LEASE_RENEW, {token}));

  world.run_for(5s);

  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(Leases, DowntimeDoesNotCountAndRestartsGiveNoFreshTerm) {
  for (int restarts = 0; restarts < 3; ++restarts) {
    world.run_for(3s);
    ledger.stop();
    world.run_for(1min);
    ledger.restart();
  }
  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));

  world.run_for(2s);

  EXPECT_GT(rival_tries().numbers(0), token);
}

TEST_F(Leases, AWaitForAdmissionDoesNotCount) {
  world.run_for(3s);
  world.names.frozen = true;
  ledger.restart();
  world.run_for(1min);
  world.names.frozen = false;
  world.names.last_registration.on_accepted();
  world.run_for(6s);
  EXPECT_NE(ledger.audit().back().kind, kit::audit_kind::lease_expired);

  world.run_for(2s);

  EXPECT_EQ(ledger.audit().back().kind, kit::audit_kind::lease_expired);
}

TEST_F(Leases, OnlyTheHolderReleases) {
  const auto release = make_operation(PERDURE_OP_LEASE_RELEASE, {token});
  EXPECT_THAT(rival.call(rival_root, release), FailsWith(ENOLCK));

  EXPECT_THAT(life.call(root, release), Succeeds());

  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(Leases, CloseReleasesOnlyThatHandlesLeases) {
  Handle second = life.attach(ledger.name);
  life.call(second, make_operation(PERDURE_OP_CLOSE));
  EXPECT_THAT(rival_tries(), FailsWith(EAGAIN));

  life.call(root, make_operation(PERDURE_OP_CLOSE));

  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(Leases, EndOfProcessReleasesAndTheTicksStop) {
  life.wait(life.end(ledger.name));
  world.run_for(6s);  // For the flush.
  const int before = fake_disk().syncs;
  world.run_for(5s);

  EXPECT_EQ(fake_disk().syncs, before);
  EXPECT_THAT(rival_tries(), Succeeds());
}

TEST_F(Leases, TokensRiseEvenAcrossAWipedDisk) {
  world.run_for(1s);
  ledger.stop();
  std::filesystem::remove_all(ledger.folder);
  ledger.rebind();
  ledger.restart();
  rival_root = rival.attach(ledger.name);

  EXPECT_GT(rival_tries().numbers(0), token);
}

TEST_F(Leases, SenselessTermIsRefused) {
  EXPECT_THAT(life.call(root, acquire("x", 0s)), FailsWith(EINVAL));
  EXPECT_THAT(life.call(root, acquire("x", Duration::max())), FailsWith(EINVAL));
}

}  // namespace
}  // namespace perdure::testing
