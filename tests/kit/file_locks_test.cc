#include <fcntl.h>

#include <fstream>
#include <thread>

#include "servers/storage/storage.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

/// `life` holds the first ten bytes of a file for a term of 10 s, and `rival` has the file open.
/// The parameter says whether the volume is an owned one.
struct FileLocks : WorldTest, ::testing::WithParamInterface<bool> {
  static calls::Operation about(std::uint32_t code, int type, int start = 0, int end = 10) {
    return make_operation(code, {1, 0, type, start, end, Duration(10s).count(), 2});
  }
  static calls::Operation lock(int type, int start = 0, int end = 10) {
    return about(PERDURE_OP_LOCK, type, start, end);
  }
  Handle open_file(Life& who) const {
    Handle root = who.attach(storage.name);
    return who.open(root, make_operation(PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0600}, {"file"}));
  }
  Outcome write_under_lock() {
    calls::Operation write = make_operation(PERDURE_OP_WRITE, {0}, {"bytes"});
    write.set_lease_token(token);
    return life.call(file, write);
  }
  CallId rival_waits(int start, int end) {
    Handle own_number = rivals_file;
    own_number.id = HandleId{1000U + start};
    own_number.sequence = 0;
    return rival.start(own_number, about(PERDURE_OP_AWAIT_LOCK, F_WRLCK, start, end));
  }

  TestServer storage{world, "storage-0", [](const Path& folder) {
                       return GetParam() ? servers::open_owned_storage(folder)
                                         : servers::open_storage(folder);
                     }};
  Life rival{node};
  Handle file = open_file(life);
  Handle rivals_file = open_file(rival);
  std::int64_t token = life.call(file, lock(F_WRLCK)).numbers(0);
};

struct Deadlock : FileLocks {
  Deadlock() { EXPECT_THAT(rival.call(rivals_file, lock(F_WRLCK, 10, 20)), Succeeds()); }

  /// Every lock here is held by pid 2 of its process.
  CallId wait_for(Life& who, Handle handle, int start, int pid = 2, int owner = 1) {
    handle.id = HandleId{1000U + ++waits};
    handle.sequence = 0;
    const CallId call = who.start(
        handle, make_operation(PERDURE_OP_AWAIT_LOCK, {owner, 0, F_WRLCK, start, start + 1, pid}));
    world.run_for(100ms);
    return call;
  }

  unsigned waits = 0;
};

TEST_P(Deadlock, TheWaitThatClosesACircleFailsAndTheOtherGoesOn) {
  const CallId first = wait_for(life, file, 10);
  const CallId second = wait_for(rival, rivals_file, 0);
  ASSERT_TRUE(rival.answered(second));
  EXPECT_THAT(rival.wait(second), FailsWith(EDEADLK));
  EXPECT_FALSE(life.answered(first));

  rival.call(rivals_file, lock(F_UNLCK, 10, 20));
  EXPECT_THAT(life.wait(first), Succeeds());
}

TEST_P(Deadlock, ACircleWithinOneProcessIsLeftToItsKernel) {
  constexpr int child = 3;
  const calls::Operation childs_lock =
      make_operation(PERDURE_OP_LOCK, {child, 0, F_WRLCK, 20, 30, Duration(1h).count(), child});
  ASSERT_THAT(life.call(file, childs_lock), Succeeds());
  const CallId first = wait_for(life, file, 20);
  const CallId second = wait_for(life, file, 0, child, child);

  EXPECT_FALSE(life.answered(first) || life.answered(second));
}

TEST_P(Deadlock, AChildThatHoldsNothingClosesNoCircle) {
  wait_for(life, file, 10, 3);
  EXPECT_FALSE(rival.answered(wait_for(rival, rivals_file, 0)));
}

TEST_P(Deadlock, ACancelledWaitClosesNoCircle) {
  const CallId first = wait_for(life, file, 10);
  life.session->cancel(first);
  EXPECT_THAT(life.wait(first), FailsWith(ECANCELED));
  EXPECT_FALSE(rival.answered(wait_for(rival, rivals_file, 0)));
}

TEST_P(FileLocks, OutliveARestartOfTheServer) {
  storage.restart();

  EXPECT_THAT(rival.call(rivals_file, lock(F_RDLCK, 9, 12)), FailsWith(EAGAIN));
  EXPECT_THAT(write_under_lock(), Succeeds());
}

TEST_P(FileLocks, ALapsedOneEndsOnlyWhenItIsInSomebodysWay) {
  world.run_for(1min);
  EXPECT_THAT(rival.call(rivals_file, lock(F_WRLCK, 10, 20)), Succeeds());
  EXPECT_THAT(write_under_lock(), Succeeds());

  EXPECT_THAT(rival.call(rivals_file, lock(F_RDLCK, 9, 10)), Succeeds());

  EXPECT_THAT(write_under_lock(), FailsWith(ENOLCK));
}

TEST_P(FileLocks, ALapsedOneThatWasReportedFreeHasEnded) {
  EXPECT_THAT(rival.call(rivals_file, about(PERDURE_OP_TEST_LOCK, F_RDLCK)),
              HasNumbers(F_WRLCK, 0, 10, 0));
  world.run_for(10s);

  EXPECT_THAT(rival.call(rivals_file, about(PERDURE_OP_TEST_LOCK, F_RDLCK)), HasNumbers());

  storage.restart();
  EXPECT_THAT(write_under_lock(), FailsWith(ENOLCK));
}

TEST_P(FileLocks, AWaitEndsWithTheHoldersTerm) {
  const CallId wait = rival_waits(0, 10);
  world.run_for(9s);
  EXPECT_FALSE(rival.answered(wait));

  EXPECT_THAT(rival.wait(wait), Succeeds());
}

TEST_P(FileLocks, AWaitForOneRangeDoesNotHoldUpAWaitForAnother) {
  const CallId older = rival_waits(0, 5);
  const CallId newer = rival_waits(5, 10);
  world.run_for(1s);

  life.call(file, lock(F_UNLCK, 5, 10));
  world.run_for(1s);

  EXPECT_TRUE(rival.answered(newer));
  EXPECT_FALSE(rival.answered(older));
}

TEST_P(FileLocks, ARangeOfNoBytesIsRefused) {
  EXPECT_THAT(rival.call(rivals_file, lock(F_WRLCK, 30, 30)), FailsWith(EINVAL));
}

/// Owners 2, 3 and 4 of `rival` wait for the ten bytes, in that order, and `life` lets go of them.
struct LockLine : FileLocks {
  CallId wait_as(int owner, int type) {
    Handle own_number = rivals_file;
    own_number.id = HandleId{1000U + owner};
    own_number.sequence = 0;
    const CallId call =
        rival.start(own_number, make_operation(PERDURE_OP_AWAIT_LOCK, {owner, 0, type, 0, 10}));
    world.run_for(10ms);
    return call;
  }
  void line_up(int type) {
    for (int owner = 2; owner <= 4; ++owner) waits.push_back(wait_as(owner, type));
  }
  void line_up_and_release(int type) {
    line_up(type);
    life.call(file, lock(F_UNLCK));
  }
  static calls::Operation lock_that_would_wait(int owner, int type = F_WRLCK) {
    return make_operation(PERDURE_OP_LOCK, {owner, 0, type, 0, 10, Duration(1h).count(), 2, 1});
  }
  std::vector<bool> woken() {
    world.run_for(100ms);
    return {rival.answered(waits[0]), rival.answered(waits[1]), rival.answered(waits[2])};
  }

  std::vector<CallId> waits;
};

TEST_P(LockLine, EachReleaseWakesOnlyTheOldestWriter) {
  line_up_and_release(F_WRLCK);
  EXPECT_EQ(woken(), (std::vector{true, false, false}));

  ASSERT_THAT(rival.call(rivals_file, lock_that_would_wait(2)), Succeeds());
  world.run_for(5s);
  EXPECT_EQ(woken(), (std::vector{true, false, false}));

  rival.call(rivals_file, lock_that_would_wait(2, F_UNLCK));
  EXPECT_EQ(woken(), (std::vector{true, true, false}));
}

TEST_P(LockLine, AWaiterKeepsItsPlaceThroughASignal) {
  line_up(F_WRLCK);
  rival.session->cancel(waits[0]);
  ASSERT_THAT(rival.call(rivals_file, lock_that_would_wait(2)), FailsWith(EAGAIN));
  waits[0] = wait_as(2, F_WRLCK);
  world.run_for(1s);

  life.call(file, lock(F_UNLCK));
  EXPECT_EQ(woken(), (std::vector{true, false, false}));
}

TEST_P(LockLine, AWaiterThatIsBetweenTwoWaitsGetsItsTurn) {
  line_up(F_WRLCK);
  rival.session->cancel(waits[0]);
  ASSERT_THAT(rival.call(rivals_file, lock_that_would_wait(2)), FailsWith(EAGAIN));

  life.call(file, lock(F_UNLCK));
  world.run_for(100ms);
  EXPECT_FALSE(rival.answered(waits[1]));
  EXPECT_THAT(rival.call(rivals_file, lock_that_would_wait(2)), Succeeds());
}

TEST_P(LockLine, AWaiterThatHasGivenUpHoldsNobodyUp) {
  line_up(F_WRLCK);
  rival.session->cancel(waits[0]);
  world.run_for(100ms);

  life.call(file, lock(F_UNLCK));
  world.run_for(100ms);
  EXPECT_TRUE(rival.answered(waits[1]));
}

TEST_P(LockLine, ReadersAreWokenTogether) {
  line_up_and_release(F_RDLCK);
  EXPECT_EQ(woken(), (std::vector{true, true, true}));
}

TEST_P(LockLine, OnlyACallThatWouldNotWaitPassesIt) {
  line_up_and_release(F_WRLCK);

  EXPECT_THAT(life.call(file, lock_that_would_wait(1)), FailsWith(EAGAIN));
  EXPECT_THAT(life.call(file, lock(F_WRLCK)), Succeeds());
}

TEST_P(LockLine, WaitersThatNeverComeCostOneDelayInAll) {
  line_up_and_release(F_WRLCK);
  world.run_for(2100ms);

  EXPECT_EQ(woken(), (std::vector{true, true, true}));
  EXPECT_THAT(life.call(file, lock_that_would_wait(1)), Succeeds());
}

TEST_P(LockLine, AWaiterThatClosesItsFilePassesItsTurnOn) {
  line_up_and_release(F_WRLCK);
  rival.call(rivals_file, lock_that_would_wait(2, F_UNLCK));

  EXPECT_EQ(woken(), (std::vector{true, true, false}));
}

struct ConvertedLocks : FileLocks {
  void convert() {
    const ScratchFolder scratch;
    auto converted = servers::convert_storage(storage.folder, {}, scratch.path() / "new");
    ASSERT_TRUE(converted) << converted.error().message;
    *converted = nullptr;
    std::filesystem::rename(storage.folder, scratch.path() / "old");
    std::filesystem::rename(scratch.path() / "new", storage.folder);
    storage.restart();
  }
};

TEST_P(ConvertedLocks, StillGuardTheirFile) {
  ASSERT_THAT(write_under_lock(), Succeeds());
  storage.stop();
  convert();

  EXPECT_THAT(rival.call(rivals_file, lock(F_RDLCK, 9, 12)), FailsWith(EAGAIN));
  EXPECT_THAT(write_under_lock(), Succeeds());
}

TEST_P(ConvertedLocks, EndIfAnotherProgramHasWrittenToItMeanwhile) {
  storage.stop();
  std::ofstream(storage.folder / "files/file") << "theirs";
  convert();

  EXPECT_THAT(write_under_lock(), FailsWith(ENOLCK));
  EXPECT_THAT(rival.call(rivals_file, lock(F_WRLCK)), Succeeds());
}

TEST_P(ConvertedLocks, OutlastATimeInAnOutageThatTheServerItselfHasSet) {
  storage.stop();
  std::this_thread::sleep_for(30ms);
  const Duration meanwhile = std::chrono::system_clock::now().time_since_epoch();
  std::this_thread::sleep_for(30ms);
  storage.restart();
  Handle root = rival.attach(storage.name);
  rival.open(root, make_operation(PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0600}, {"report"}));
  ASSERT_THAT(rival.call(root, make_operation(PERDURE_OP_SET_TIMES,
                                              {1, INT64_MIN, meanwhile.count()}, {"report"})),
              Succeeds());
  storage.stop();
  convert();

  EXPECT_THAT(write_under_lock(), Succeeds());
}

INSTANTIATE_TEST_SUITE_P(Owned, ConvertedLocks, ::testing::Values(false));
INSTANTIATE_TEST_SUITE_P(Owned, FileLocks, ::testing::Bool());
INSTANTIATE_TEST_SUITE_P(Owned, LockLine, ::testing::Bool());
INSTANTIATE_TEST_SUITE_P(Owned, Deadlock, ::testing::Bool());

}  // namespace
}  // namespace perdure::testing
