// The fixture's server makes a change for the holder of a lock on another, of which only the lender
// runs here.

#include "servers/storage/pinned/holders/lock_loans.h"

#include <sys/file.h>

#include <future>

#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

using servers::storage::LockLender;
using servers::storage::LockProof;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Property;

class LockLoans : public StorageTest {
 protected:
  void SetUp() override {
    serve();
    put("count", "5");
    count_ = open("count");
    ASSERT_TRUE(shell("touch lock sign"));
    lender_.emplace(sign());
    lock_ = std::make_shared<const Fd>(open_file(scratch_.path() / "lock", O_RDONLY).value());
    ASSERT_EQ(::flock(lock_->get(), LOCK_EX), 0);
    locks_.set_span(1);
    locks_.set_has_any_elsewhere(true);
    locks_.add_proofs(lender_->offer(holder_.process, {lock_}));
  }

  [[nodiscard]] Path sign() const { return scratch_.path() / "sign"; }
  void kill_lender() {
    lender_.reset();
    lock_.reset();
  }
  [[nodiscard]] bool can_host_lock() const {
    const Fd file = open_file(scratch_.path() / "lock", O_RDONLY).value();
    return ::flock(file.get(), LOCK_EX | LOCK_NB) == 0;
  }
  /// As an image does, it sends the write again if the lender's thread was too slow to answer.
  int write_under_loan() {
    int error = ERESTART;
    for (std::uint32_t refusals = 0; error == ERESTART && refusals < 100; ++refusals) {
      if (refusals > 0) roll_back();
      locks_.set_refusals(refusals);
      error = perform(count_, PERDURE_OP_WRITE, {0}, {"6"}).error();
    }
    return error;
  }
  void use_proof_of_another_host(Duration lead) {
    LockProof proof;
    proof.set_confirmed_ns((std::chrono::system_clock::now().time_since_epoch() + lead).count());
    locks_.set_proofs(0, proof.SerializeAsString());
  }
  void expect_sent_back() {
    EXPECT_THAT(std::exchange(overruled_, {}),
                ElementsAre(Property(&kit::Outcome::error, ERESTART)));
  }

  Handle count_;
  std::shared_ptr<const Fd> lock_;
  std::optional<LockLender> lender_;
};

TEST_F(LockLoans, AChangeThatArrivesAfterTheLendersDeathIsSentBack) {
  kill_lender();

  EXPECT_EQ(call(count_, PERDURE_OP_WRITE, {0}, {"6"}).error(), ERESTART);
  EXPECT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"count"}), ERESTART);
  EXPECT_EQ(get("count"), "5");
}

TEST_F(LockLoans, SoIsOneFromBeforeARevocationThoughItsCallerHasLockedAgain) {
  lender_->withdraw(holder_.process);
  std::ignore = lender_->offer(holder_.process, {lock_});

  EXPECT_EQ(call(count_, PERDURE_OP_WRITE, {0}, {"6"}).error(), ERESTART);
}

TEST_F(LockLoans, TheLockOutlivesItsServerUntilAnAcceptedChangeIsMade) {
  ASSERT_EQ(write_under_loan(), 0);
  kill_lender();
  auto is_free_for_next_start = std::async(
      std::launch::async, [&] { return LockLender(sign()).await_old_loans() && can_host_lock(); });
  commit();
  EXPECT_FALSE(can_host_lock());

  apply();

  EXPECT_EQ(get("count"), "6");
  EXPECT_TRUE(is_free_for_next_start.get());
}

TEST_F(LockLoans, StartsThatInheritTheLocksDoNotWaitButKnowOfTheLoan) {
  ASSERT_EQ(write_under_loan(), 0);
  kill_lender();

  ASSERT_TRUE(LockLender(sign()).adopt_old_loans());
  LockLender next(sign());
  ASSERT_TRUE(next.adopt_old_loans());
  std::ignore = next.offer(holder_.process, {});

  auto borrowers = next.withdraw(holder_.process);
  EXPECT_TRUE(borrowers.are_any_left());
  commit();
  apply();
  EXPECT_FALSE(borrowers.are_any_left());
}

TEST_F(LockLoans, ASignThatCannotBeOpenedMayBeOnLoan) {
  ASSERT_TRUE(shell("ln -s spoiled spoiled"));
  LockLender lender(scratch_.path() / "spoiled");

  EXPECT_FALSE(lender.await_old_loans());
  EXPECT_FALSE(lender.adopt_old_loans());
  EXPECT_TRUE(LockLender(scratch_.path() / "missing").await_old_loans());
}

TEST_F(LockLoans, ALoanDoesNotStandForALockThatWasTakenAfterIt) {
  ASSERT_EQ(write_under_loan(), 0);
  const auto later = std::make_shared<const Fd>(open_file(sign(), O_RDONLY).value());
  locks_.set_proofs(0, lender_->offer(holder_.process, {lock_, later}));
  kill_lender();

  EXPECT_EQ(perform(count_, PERDURE_OP_WRITE, {1 << 20}, {"7"}).error(), ERESTART);
}

TEST_F(LockLoans, ALentLockOutlastsItsKilledHolder) {
  locks_.Clear();
  ASSERT_EQ(call(count_, PERDURE_OP_LOCK, {1, 0, F_WRLCK, 1, 2}, {}).error(), 0);
  holder_.process = ProcessId::random();
  ASSERT_EQ(call(count_, PERDURE_OP_LOCK, {1, 0, F_WRLCK, 0, 1}, {}).error(), 0);
  LockProof proof;
  ASSERT_TRUE(proof.ParseFromString(call(count_, PERDURE_OP_CONFIRM_LOCKS, {}, {}).strings(0)));
  std::vector<Fd> loan = servers::storage::LockBorrower::ask(proof, 1min).value();
  const Fd host = open_file(files() / "count", O_RDWR).value();
  struct flock first_byte{.l_type = F_WRLCK, .l_len = 1};

  end_process();

  run_chores();
  EXPECT_NE(::fcntl(host.get(), F_OFD_SETLK, &first_byte), 0);
  loan.clear();
  run_chores();
  EXPECT_EQ(::fcntl(host.get(), F_OFD_SETLK, &first_byte), 0);
}

TEST_F(LockLoans, ARollbackGivesTheLockBack) {
  ASSERT_EQ(write_under_loan(), 0);
  kill_lender();

  roll_back();

  EXPECT_TRUE(can_host_lock());
}

TEST_F(LockLoans, AProofFromAnotherHostMustBeFreshUnlessItsClockKeepsFailingIt) {
  use_proof_of_another_host(-1h);
  EXPECT_EQ(call(count_, PERDURE_OP_WRITE, {0}, {"6"}).error(), ERESTART);

  locks_.set_refusals(15);
  EXPECT_EQ(call(count_, PERDURE_OP_WRITE, {0}, {"6"}).error(), 0);
}

TEST_F(LockLoans, AStartSendsBackWhatItHasLoggedAndNotMade) {
  use_proof_of_another_host(1h);
  perform(count_, PERDURE_OP_WRITE, {0}, {"6"});
  commit();
  restart();
  expect_sent_back();

  perform(root_, PERDURE_OP_RENAME, {0}, {"count", "old"});
  commit();
  restart();
  expect_sent_back();
  EXPECT_EQ(get("count"), "5");
}

TEST_F(LockLoans, SoDoesThatOfTheLocksServerIfTheHolderHasReadElsewhere) {
  locks_.Clear();
  ASSERT_EQ(call(open("lock"), PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  token_ = 1;
  locks_.set_checked_gap_ns(0);
  perform(count_, PERDURE_OP_APPEND, {}, {"6"});
  commit();

  restart();

  expect_sent_back();
  EXPECT_EQ(get("count"), "5");
}

TEST_F(LockLoans, AStartKeepsAnAppendThatWasMade) {
  use_proof_of_another_host(1h);
  leave_unanswered(count_, PERDURE_OP_APPEND, {}, {"6"});

  restart_forgetting_what_was_applied();

  EXPECT_THAT(overruled_, IsEmpty());
  EXPECT_EQ(get("count"), "56");
}

TEST_F(LockLoans, AnAppendThatAPowerCutTookDoesNotFailThoseBehindIt) {
  use_proof_of_another_host(1h);
  perform(count_, PERDURE_OP_APPEND, {}, {"6"});
  locks_.Clear();
  holder_.process = ProcessId::random();
  leave_unanswered(count_, PERDURE_OP_APPEND, {}, {"7"});
  kill();
  lose_bytes("count", "5");

  restart_forgetting_what_was_applied();

  EXPECT_THAT(overruled_, ElementsAre(Property(&kit::Outcome::error, ERESTART),
                                      Property(&kit::Outcome::error, 0)));
  EXPECT_EQ(get("count"), "57");
}

}  // namespace
}  // namespace perdure::testing
