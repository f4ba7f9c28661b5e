// The locks of callers and of the host's programs exclude each other.

#include <sys/file.h>

#include <thread>

#include "servers/storage/files/inode.h"
#include "tests/storage/death.h"
#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class HostsLocks : public StorageTest {
 protected:
  void SetUp() override {
    serve();
    put("db", "0123456789");
    file_ = open("db");
    theirs_ = open_file(files() / "db", O_RDWR).value();
  }

  int lock(int owner, int type, int start, int end) {
    return call(file_, PERDURE_OP_LOCK, {owner, 0, type, start, end}, {}).error();
  }
  int lock_whole(int owner, int type) {
    return call(file_, PERDURE_OP_LOCK, {owner, 1, type, 0, -1}, {}).error();
  }
  bool they_lock(short type, int start, int end) {
    struct flock range{.l_type = type, .l_start = start, .l_len = end - start};
    return ::fcntl(theirs_.get(), F_OFD_SETLK, &range) == 0;
  }
  bool they_lock_whole(int kind) { return ::flock(theirs_.get(), kind | LOCK_NB) == 0; }
  /// For each of the first bytes, what the host's programs find: w, r or a dot.
  std::string as_they_see_it() {
    std::string seen;
    for (int byte = 0; byte < 8; ++byte) {
      struct flock range{.l_type = F_WRLCK, .l_start = byte, .l_len = 1};
      EXPECT_EQ(::fcntl(theirs_.get(), F_OFD_GETLK, &range), 0);
      seen += range.l_type == F_WRLCK ? 'w' : range.l_type == F_RDLCK ? 'r' : '.';
    }
    return seen;
  }

  Handle file_;
  Fd theirs_;
};

TEST_F(HostsLocks, TheHostSeesEveryOwnersRanges) {
  EXPECT_EQ(lock(1, F_RDLCK, 0, 4), 0);
  EXPECT_EQ(lock(2, F_RDLCK, 2, 7), 0);
  EXPECT_EQ(lock(2, F_WRLCK, 5, 6), 0);
  EXPECT_EQ(as_they_see_it(), "rrrrrwr.");
  EXPECT_EQ(lock(1, F_UNLCK, 0, -1), 0);
  EXPECT_EQ(lock(2, F_RDLCK, 5, 6), 0);
  EXPECT_EQ(as_they_see_it(), "..rrrrr.");
  end_process();
  EXPECT_EQ(as_they_see_it(), "........");
}

TEST_F(HostsLocks, ACallerIsRefusedAndToldOfTheHostsRange) {
  ASSERT_TRUE(they_lock(F_RDLCK, 2, 4));
  EXPECT_EQ(lock(1, F_RDLCK, 0, 3), 0);
  EXPECT_EQ(lock(1, F_WRLCK, 0, 6), EAGAIN);
  EXPECT_EQ(as_they_see_it(), "rrr.....");
  EXPECT_THAT(call(file_, PERDURE_OP_TEST_LOCK, {1, 0, F_WRLCK, 0, 6}, {}).numbers(),
              ElementsAre(F_RDLCK, 2, 4, 0));
  EXPECT_EQ(call(file_, PERDURE_OP_AWAIT_LOCK, {1, 0, F_WRLCK, 0, 6}, {}).error(), EAGAIN);
}

TEST_F(HostsLocks, WholeFileLocksExcludeBothWays) {
  ASSERT_TRUE(they_lock_whole(LOCK_SH));
  EXPECT_EQ(lock_whole(1, F_WRLCK), EAGAIN);
  EXPECT_EQ(lock_whole(1, F_RDLCK), 0);
  EXPECT_EQ(lock_whole(2, F_RDLCK), 0);
  EXPECT_EQ(lock_whole(1, F_UNLCK), 0);
  EXPECT_FALSE(they_lock_whole(LOCK_EX));
  EXPECT_EQ(lock_whole(2, F_UNLCK), 0);
  EXPECT_EQ(call(file_, PERDURE_OP_AWAIT_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  EXPECT_TRUE(they_lock_whole(LOCK_EX)) << "a wait takes nothing";
}

TEST_F(HostsLocks, ALockIsHeldUntilItsWritesAreMadeAndItsReleaseIsCommitted) {
  ASSERT_EQ(lock(1, F_WRLCK, 0, 2), 0);
  perform(file_, PERDURE_OP_LOCK, {1, 0, F_UNLCK, 0, 2}, {});
  perform(file_, PERDURE_OP_LOCK, {1, 0, F_WRLCK, 4, 6}, {});
  EXPECT_EQ(as_they_see_it(), "ww..ww..");
  roll_back();
  EXPECT_EQ(as_they_see_it(), "ww......");
}

TEST_F(HostsLocks, WritesUnderALockAreNotRedoneOverTheNextHolders) {
  ASSERT_EQ(lock(1, F_WRLCK, 0, 2), 0);
  call(file_, PERDURE_OP_WRITE, {0}, {"ours"});
  ASSERT_EQ(lock(1, F_UNLCK, 0, 2), 0);
  lose_bytes("db", "theirs");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("db"), "theirs");
}

TEST_F(HostsLocks, AHolderCannotReplaceWhatWasChangedWhileNoServerHeldItsLock) {
  const Handle counter = open("counter");
  const Handle own = open("own");
  append(own, "ours");
  ASSERT_EQ(lock_whole(1, F_WRLCK), 0);
  kill();
  wait_for_file_clock();
  for (const char* name : {"counter", "input"}) put(name, "theirs");
  wait_for_file_clock();
  restart();
  restart();

  EXPECT_EQ(call(counter, PERDURE_OP_WRITE, {0}, {"ours"}).error(), EIO);
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_WRONLY | O_TRUNC}, {"counter"}), EIO);
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"counter"}), EIO);
  EXPECT_EQ(ask(PERDURE_OP_RENAME, {0}, {"own", "counter"}), EIO);
  EXPECT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"counter"}), EIO);
  EXPECT_EQ(get("counter"), "theirs");

  EXPECT_EQ(call(own, PERDURE_OP_WRITE, {0}, {"more"}).error(), 0);
  token_ = 1;
  EXPECT_EQ(read(open("input")), "theirs");
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"input"}), 0) << "it has seen their change";
  ASSERT_EQ(lock_whole(1, F_UNLCK), 0);
  ASSERT_EQ(lock_whole(1, F_WRLCK), 0);
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"counter"}), 0)
      << "this lock is later than their change";
}

TEST_F(HostsLocks, ButWhatTheServerItselfTouchedAsItDiedIsNoChange) {
  put("draft", "5");
  const Handle count = open("count");
  ASSERT_EQ(lock_whole(1, F_WRLCK), 0);
  ASSERT_EQ(perform(root_, PERDURE_OP_RENAME, {0}, {"draft", "list"}).error(), 0);
  commit();
  kill();
  wait_for_file_clock();
  ASSERT_TRUE(shell("cd server/files && mv draft list && chmod u+w count"));
  wait_for_file_clock();
  restart();

  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"list"}), 0);
  EXPECT_EQ(call(count, PERDURE_OP_WRITE, {0}, {"6"}).error(), 0);
}

TEST_F(HostsLocks, NorIsATimeThatACallerHasSet) {
  put("state", "5");
  ASSERT_EQ(lock_whole(1, F_WRLCK), 0);
  stop();
  wait_for_file_clock();
  const Duration meanwhile = std::chrono::system_clock::now().time_since_epoch();
  wait_for_file_clock();
  restart();
  ASSERT_EQ(ask(PERDURE_OP_SET_TIMES, {1, INT64_MIN, meanwhile.count()}, {"state"}), 0);
  stop();
  restart();

  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"state"}), 0);
}

TEST_F(HostsLocks, NorIsABackupAtAnEarlierStop) {
  put("folder/count", "5");
  ASSERT_EQ(lock_whole(1, F_WRLCK), 0);
  stop();
  wait_for_file_clock();
  ASSERT_TRUE(shell("cp -al server/files backup"));
  wait_for_file_clock();
  restart();
  restart();
  stop();
  restart();

  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"folder/count"}), 0);
}

TEST_F(HostsLocks, ButABackupOrANewModeIsNoChange) {
  put("count", "5");
  ASSERT_EQ(lock_whole(1, F_WRLCK), 0);
  stop();
  wait_for_file_clock();
  ASSERT_TRUE(shell("cp -al server/files backup && chmod -R u+w server/files"));
  wait_for_file_clock();
  restart();

  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"count"}), 0);
}

TEST_F(HostsLocks, AGapDoesNotDependOnTheTimesOfTheServersOwnFiles) {
  ASSERT_EQ(lock_whole(1, F_WRLCK), 0);
  kill();
  wait_for_file_clock();
  put("count", "6");
  wait_for_file_clock();
  ASSERT_TRUE(shell("find server -maxdepth 1 -type f -exec touch -d 2020-01-01 {} +"));
  restart();

  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"count"}), EIO);
}

TEST_F(HostsLocks, ButALockThatItTakesAfterwardsCoversThatFileAndItsJournal) {
  ASSERT_EQ(call(open("pid"), PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  kill();
  wait_for_file_clock();
  for (const char* name : {"db", "db-journal", "db2"}) put(name, "theirs");
  wait_for_file_clock();
  restart();

  ASSERT_EQ(lock(1, F_WRLCK, 0, 2), 0);

  EXPECT_EQ(call(file_, PERDURE_OP_WRITE, {0}, {"ours"}).error(), 0);
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"db-journal"}), 0);
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"db2"}), EIO);
}

TEST_F(HostsLocks, OnlyAHoldersOwnReadChangesATimeOfAccess) {
  const auto accessed = [&] {
    using servers::storage::Inode;
    return Inode::at(files() / "mail")->first_status().stx_atime.tv_sec;
  };
  put("mail", "unread");
  ASSERT_TRUE(shell("touch -a -d @1000 server/files/mail"));
  ASSERT_EQ(lock_whole(1, F_WRLCK), 0);
  token_ = 1;

  const Handle mail = open("mail");
  call(mail, PERDURE_OP_WRITE, {4}, {"more"});
  close(open("mail"));
  EXPECT_EQ(accessed(), 1000);

  read(mail);
  const bool has_changed = accessed() != 1000;
  std::ignore = get("mail");
  EXPECT_EQ(has_changed, accessed() != 1000);
}

/// The server dies with a holder's change committed and not made.
class HoldersChange : public HostsLocks {
 protected:
  void die_in(const Handle& handle, std::uint32_t code, Numbers numbers, Strings strings) {
    ASSERT_EQ(lock(1, F_WRLCK, 0, 2), 0);
    token_ = 1;
    ASSERT_EQ(perform(handle, code, numbers, strings).error(), 0);
    commit();
    kill();
    wait_for_file_clock();
  }
  void expect_it_given_up() {
    restart();
    EXPECT_THAT(std::exchange(overruled_, {}),
                ElementsAre(::testing::Property(&kit::Outcome::error, EIO)));
    restart();
  }
};

TEST_F(HoldersChange, IsMadeIfNobodyHasComeBetween) {
  die_in(file_, PERDURE_OP_WRITE, {8}, {"ours"});
  restart();
  put("draft", "next");
  EXPECT_EQ(get("db"), "01234567ours");
  die_in(root_, PERDURE_OP_RENAME, {0}, {"draft", "db"});
  restart();
  EXPECT_EQ(get("db"), "next");
  EXPECT_THAT(overruled_, IsEmpty());
  EXPECT_THAT(revoked_, IsEmpty());
}

TEST_F(HoldersChange, ThatHadSetOnlyTheFilesTimeIsMade) {
  ASSERT_EQ(lock(1, F_WRLCK, 0, 2), 0);
  token_ = 1;
  perform(file_, PERDURE_OP_WRITE, {8190}, {"ours"});
  commit();
  wait_for_file_clock();
  die_after({"fallocate"}, nullptr, [&] { apply(); });
  restart();

  EXPECT_THAT(revoked_, IsEmpty());
  EXPECT_THAT(get("db"), ::testing::EndsWith("ours"));
}

TEST_F(HoldersChange, ThatNeverCommittedHasLeftTheFileAlone) {
  ASSERT_EQ(lock(1, F_WRLCK, 0, 2), 0);
  token_ = 1;
  const auto time = std::filesystem::last_write_time(files() / "db");
  wait_for_file_clock();
  perform(file_, PERDURE_OP_WRITE, {8190}, {"ours"});
  perform(file_, PERDURE_OP_APPEND, {}, {std::string(8192, 'x')});
  restart();

  EXPECT_EQ(std::filesystem::last_write_time(files() / "db"), time);
  EXPECT_THAT(revoked_, IsEmpty());
}

TEST_F(HoldersChange, ThatEmptiedALargeFileAsTheServerDiedIsNotTakenForAnothers) {
  put("plan", std::string(8 << 20, 'x'));
  const Handle plan = open("plan");
  const auto soon_after_the_call = std::chrono::file_clock::now() + 300ms;
  die_in(plan, PERDURE_OP_TRUNCATE, {0}, {""});
  std::this_thread::sleep_until(soon_after_the_call);
  wait_for_file_clock();
  put("plan", "");
  std::filesystem::last_write_time(files() / "plan", soon_after_the_call);
  wait_for_file_clock();
  restart();

  EXPECT_EQ(call(plan, PERDURE_OP_WRITE, {0}, {"new"}).error(), 0);
}

TEST_F(HoldersChange, IsNotMadeInALockedFileThatAnotherHasWrittenElsewhere) {
  die_in(file_, PERDURE_OP_WRITE, {0}, {"ours"});
  put("db", "0123theirs");
  expect_it_given_up();
  EXPECT_EQ(get("db"), "0123theirs");
  EXPECT_THAT(revoked_, SizeIs(1));
}

TEST_F(HoldersChange, NorInAnyOtherThatTheLockMayGuard) {
  put("count", "5");
  die_in(open("count"), PERDURE_OP_WRITE, {0}, {"6"});
  put("count", "7");
  expect_it_given_up();
  EXPECT_EQ(get("count"), "7");
}

TEST_F(HoldersChange, ReplacesAndRemovesNothingNewer) {
  put("list", "old");
  put("draft", "ours");
  die_in(root_, PERDURE_OP_RENAME, {0}, {"draft", "list"});
  ASSERT_TRUE(shell("cd server/files && printf theirs > own && mv own list"));
  expect_it_given_up();
  EXPECT_EQ(get("list"), "theirs");

  token_ = 0;
  ASSERT_EQ(lock(1, F_UNLCK, 0, 2), 0);
  die_in(root_, PERDURE_OP_REMOVE, {0}, {"list"});
  ASSERT_TRUE(shell("printf ' and more' >> server/files/list"));
  expect_it_given_up();
  EXPECT_EQ(get("list"), "theirs and more");
}

TEST_F(HoldersChange, ThatAnotherHasMadeTooAtOnceAfterAPowerCutCostsTheLock) {
  die_in(file_, PERDURE_OP_WRITE, {0}, {"next"});
  if (!enter_new_mount_namespace()) GTEST_SKIP() << "a new mount namespace needs root";
  put("db", "nexttheirs");

  restart();

  EXPECT_THAT(revoked_, SizeIs(1));
}

TEST_F(HoldersChange, ThatAnotherHasMadeTooAfterAPowerCutCostsTheLock) {
  die_in(file_, PERDURE_OP_WRITE, {0}, {"next"});
  if (!enter_new_mount_namespace()) GTEST_SKIP() << "a new mount namespace needs root";
  put("db", "nexttheirs");
  std::filesystem::last_write_time(files() / "db", std::chrono::file_clock::now() + 1min);

  restart_forgetting_what_was_applied();

  EXPECT_THAT(revoked_, SizeIs(1));
}

TEST_F(HostsLocks, AStartTakesThemAgain) {
  ASSERT_EQ(lock(1, F_WRLCK, 0, 2), 0);
  ASSERT_EQ(lock_whole(2, F_WRLCK), 0);
  call(file_, PERDURE_OP_WRITE, {0}, {"ours"});
  restart();
  stop();
  restart();
  wait_for_file_clock();
  put("db", "locks are advisory");
  run_chores();
  restart();
  EXPECT_THAT(revoked_, IsEmpty());
  EXPECT_EQ(as_they_see_it(), "ww......");
  EXPECT_FALSE(they_lock_whole(LOCK_SH));
}

TEST_F(HostsLocks, AHolderLosesThemAllIfOneWasTakenWhileTheServerWasDown) {
  ASSERT_EQ(lock(1, F_WRLCK, 0, 2), 0);
  ASSERT_EQ(lock_whole(2, F_WRLCK), 0);
  kill();
  ASSERT_TRUE(they_lock_whole(LOCK_EX));
  restart();
  EXPECT_THAT(revoked_, SizeIs(1));
  EXPECT_EQ(as_they_see_it(), "........");
}

TEST_F(HostsLocks, AHolderLosesThemIfTheFileOfOneCannotBeFound) {
  put("jobs/lock", "");
  ASSERT_EQ(call(open("jobs/lock"), PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  kill();
  ASSERT_TRUE(shell("mv server/files/jobs server/files/work"));
  restart();
  EXPECT_THAT(revoked_, SizeIs(1));
}

TEST_F(HostsLocks, ButNotIfTheServerSawThatFileRemoved) {
  ASSERT_EQ(lock_whole(1, F_WRLCK), 0);
  ASSERT_TRUE(shell("rm server/files/db"));
  for (int stops = 0; stops < 2; ++stops) {
    stop();
    restart();
  }
  EXPECT_THAT(revoked_, IsEmpty());
}

TEST_F(HostsLocks, NoGapIsForgottenByAStartThatNeverCommits) {
  ASSERT_EQ(lock_whole(1, F_WRLCK), 0);
  kill();
  wait_for_file_clock();
  put("count", "6");
  wait_for_file_clock();
  ASSERT_TRUE(shell("touch server/server.db && mkdir old && cp server/server.db* old"));
  restart();
  kill();
  ASSERT_TRUE(shell("for f in server/server.db*; do cat old/${f#*/} >$f || rm $f; done"));
  restart();

  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"count"}), EIO);
}

TEST_F(HostsLocks, NoGapIsForgottenInACopyOfTheServerThatKeptNoTimes) {
  stop();
  ASSERT_TRUE(shell("mv server/files exports && rm -r server"));
  serve(scratch_.path() / "exports");
  for (const char* name : {"theirs", "ours"}) put(name, "5");
  ASSERT_EQ(call(open("lock"), PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  stop();
  wait_for_file_clock();
  put("theirs", "6");
  wait_for_file_clock();
  ASSERT_TRUE(shell("mv server old && cp -r old server"));
  restart();

  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"theirs"}), EIO);
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"ours"}), 0);
}

TEST_F(HostsLocks, AHolderLosesThemIfTheFileWasWrittenWhileTheServerWasDown) {
  for (const bool has_edits : {false, true}) {
    ASSERT_EQ(lock(1, F_RDLCK, 0, 2), 0);
    if (has_edits) call(file_, PERDURE_OP_WRITE, {0}, {"ours"});
    kill();
    wait_for_file_clock();
    put("db", "9876543210");
    restart();
    EXPECT_THAT(std::exchange(revoked_, {}), SizeIs(1));
  }
}

}  // namespace
}  // namespace perdure::testing
