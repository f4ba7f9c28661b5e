// A holder of a lock goes on after a gap only if all that it has seen is unchanged.

#include "servers/storage/pinned/holders/read_set.h"

#include <random>

#include "servers/storage/pinned/shared/attempts.h"
#include "tests/storage/death.h"
#include "tests/storage/fixture.h"
#include "tests/storage/loop_disk.h"

namespace perdure::testing {
namespace {

using servers::storage::block_bytes;
using servers::storage::ReadSet;
using ::testing::IsEmpty;

class Holder : public StorageTest {
 protected:
  void SetUp() override {
    serve();
    lock_ = open("lock");
  }
  void lock() {
    token_ = 0;
    ASSERT_EQ(call(lock_, PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
    token_ = 1;
  }
  void unlock() {
    token_ = 0;
    ASSERT_EQ(call(lock_, PERDURE_OP_LOCK, {1, 1, F_UNLCK, 0, -1}, {}).error(), 0);
  }
  std::string cat(std::string_view path) {
    const Handle file = open(path, O_RDONLY);
    std::string bytes = read(file);
    close(file);
    return bytes;
  }
  void write(std::string_view path, std::string_view bytes) {
    const Handle file = open(path, O_WRONLY | O_CREAT | O_TRUNC);
    ASSERT_EQ(append(file, bytes), 0);
    close(file);
  }
  void list(std::string_view path) {
    const Handle folder = open(path, O_RDONLY);
    ASSERT_EQ(call(folder, PERDURE_OP_LIST, {}, {""}).error(), 0);
    close(folder);
  }
  void host(std::string_view command) {
    wait_for_file_clock();
    ASSERT_TRUE(shell(fmt::format("cd '{}' && {}", files().string(), command))) << command;
    wait_for_file_clock();
  }
  /// Its last change is answered.
  void hear_answer() { ask(PERDURE_OP_SYNC, {1}, {}); }
  /// Whether it has lost its lock since this was last asked.
  bool has_lost() { return !std::exchange(revoked_, {}).empty(); }
  /// The host runs the command while the server is down.
  bool loses_by(std::string_view command) {
    hear_answer();
    kill();
    host(command);
    restart();
    restart();
    return has_lost();
  }

  static constexpr auto move = "cd ../.. && mv server old && cp -a old server && rm -r old";
  Handle lock_;
};

struct Case {
  const char* name;
  const char* command;
  bool loses;
};

/// It has seen one thing of each kind. All the files have one size, and times that are old.
class HolderOfMuch : public Holder, public ::testing::WithParamInterface<Case> {
 protected:
  void SetUp() override {
    Holder::SetUp();
    host(
        "mkdir -p state/deep next/deep inbox && echo 5 | tee state/deep/count count stamp job "
        "inbox/a unseen >/dev/null && echo 6 | tee next/deep/count six >/dev/null && "
        "ln -s state current && find . -type f ! -name lock -exec touch -d 2020-01-01 {} +");
    lock();
    ASSERT_EQ(cat("count"), "5\n");
    ASSERT_EQ(cat("state/deep/count"), "5\n");
    ASSERT_EQ(ask(PERDURE_OP_OPEN, {O_RDONLY}, {"current/deep/count"}), ELOOP);
    ASSERT_EQ(ask(PERDURE_OP_STAT, {1}, {"stamp"}), 0);
    ASSERT_EQ(ask(PERDURE_OP_OPEN, {O_CREAT | O_EXCL}, {"job"}), EEXIST);
    ASSERT_EQ(ask(PERDURE_OP_STAT, {1}, {"done"}), ENOENT);
    ASSERT_EQ(ask(PERDURE_OP_STAT, {1}, {"no/./such/"}), ENOENT);
    list("inbox");
    write("draft", "7\n");
    ASSERT_EQ(ask(PERDURE_OP_RENAME, {0}, {"draft", "written"}), 0);
  }
};

TEST_P(HolderOfMuch, AfterAKill) { EXPECT_EQ(loses_by(GetParam().command), GetParam().loses); }

TEST_P(HolderOfMuch, AfterACleanStop) {
  stop();
  host(GetParam().command);
  restart();
  EXPECT_EQ(has_lost(), GetParam().loses);
}

TEST_P(HolderOfMuch, AfterAKillAndAMove) {
  EXPECT_EQ(loses_by(fmt::format("{} && {}", GetParam().command, move)), GetParam().loses);
}

TEST_P(HolderOfMuch, LosesNothingByWhatCameWhileItsLockWasHeld) {
  hear_answer();
  host(GetParam().command);
  run_chores();
  EXPECT_FALSE(loses_by("true"));
}

TEST_P(HolderOfMuch, NorByWhatItSawUnderAnEarlierLock) {
  unlock();
  lock();
  EXPECT_EQ(loses_by(GetParam().command), GetParam().name == std::string_view("LockedFile"));
}

INSTANTIATE_TEST_SUITE_P(
    Changes, HolderOfMuch,
    ::testing::Values(
        Case{"Nothing", "true", false}, Case{"Overwrite", "echo 6 >count", true},
        Case{"Append", "echo 6 >>count", true}, Case{"Zeros", "truncate -s 9 count", true},
        Case{"OldTime", "cp -p six count", true}, Case{"Rename", "mv six count", true},
        Case{"OwnFile", "cp -p six written", true}, Case{"Touch", "touch stamp", true},
        Case{"Removal", "rm job", true}, Case{"Creation", "touch done", true},
        Case{"DeepCreation", "mkdir -p no/such", true}, Case{"Entry", "touch inbox/b", true},
        Case{"RenamedEntry", "mv inbox/a inbox/b", true},
        Case{"SwappedFolder", "mv state old && mv next state && touch state/done", true},
        Case{"TurnedLink", "ln -sfn next current", true}, Case{"LockedFile", "echo 1 >lock", true},
        Case{"SameLink", "ln -sfn state current", false}, Case{"SameBytes", "echo 5 >count", false},
        Case{"Unseen", "echo 6 >unseen", false}, Case{"UnreadEntry", "echo 6 >inbox/a", false},
        Case{"Neighbours", "touch new state/new state/deep/new", false},
        Case{"Backup", "cp -al . ../../backup && chmod -R g+w .", false}),
    [](const auto& info) { return info.param.name; });

TEST_F(Holder, HasSeenWhatItReadsByAnEarlierHandle) {
  put("count", "5");
  put("six", "6");
  const Handle count = open("count");
  lock();
  ASSERT_EQ(read(count), "5");

  EXPECT_TRUE(loses_by("touch -r count six && cp -p six count"));
}

TEST_F(Holder, HasSeenWhereAFileEnds) {
  put("count", "5\n");
  const Handle count = open("count");
  lock();
  ASSERT_EQ(call(count, PERDURE_OP_READ, {2, 4096}, {}).error(), 0);

  EXPECT_TRUE(loses_by("echo 16 >count"));
}

TEST_F(Holder, HasSeenOnlyTheBlocksThatItHasRead) {
  put("table", std::string(3 * block_bytes, 'a'));
  lock();
  ASSERT_EQ(call(open("table"), PERDURE_OP_READ, {block_bytes, 1}, {}).error(), 0);

  EXPECT_FALSE(loses_by("echo b | dd of=table bs=4096 seek=2 conv=notrunc status=none"));
  EXPECT_TRUE(loses_by("echo b | dd of=table bs=4096 seek=1 conv=notrunc status=none"));
}

TEST_F(Holder, ThatOnlyAppendsToAFileLetsItGrow) {
  put("log", "theirs\n");
  lock();
  const Handle log = open("log", O_WRONLY | O_CREAT);
  ASSERT_EQ(append(log, "ours\n"), 0);

  EXPECT_FALSE(loses_by("echo theirs >>log"));
  EXPECT_EQ(call(log, PERDURE_OP_WRITE, {12}, {"over"}).error(), EIO);
  EXPECT_EQ(append(log, "ours\n"), 0);
  EXPECT_TRUE(loses_by("rm log"));
}

TEST_F(Holder, ButNotOnceItHasBeenToldItsSize) {
  put("invoices", "1\n");
  lock();
  ASSERT_EQ(call(open("invoices", O_WRONLY), PERDURE_OP_STAT, {0}, {""}).error(), 0);

  EXPECT_FALSE(loses_by("true"));
  EXPECT_TRUE(loses_by("echo 2 >>invoices"));
}

TEST_F(Holder, EvenIfItHasAppendedSince) {
  put("invoices", "1\n");
  lock();
  const Handle invoices = open("invoices", O_WRONLY);
  ASSERT_EQ(call(invoices, PERDURE_OP_STAT, {0}, {""}).error(), 0);
  ASSERT_EQ(append(invoices, "2\n"), 0);

  EXPECT_FALSE(loses_by("true"));
  EXPECT_TRUE(loses_by("echo 3 >>invoices"));
}

TEST_F(Holder, LosesItsLockIfALookAlikeReplacesAFileThatItHasOpen) {
  for (const char* name : {"spool", "closed"}) put(name, "");
  lock();
  open("spool", O_WRONLY);
  close(open("closed", O_WRONLY));

  EXPECT_FALSE(loses_by("mv closed closed.1 && touch closed"));
  EXPECT_TRUE(loses_by("mv spool spool.1 && touch spool"));
}

TEST_F(Holder, OrAFolder) {
  host("mkdir outbox");
  lock();
  open("outbox", O_PATH);

  EXPECT_FALSE(loses_by(move));
  EXPECT_TRUE(loses_by("mv outbox sent && mkdir outbox"));
}

TEST_F(Holder, ButNotOnceItHasReadIt) {
  const Handle log = open("log", O_WRONLY | O_CREAT);
  lock();
  ASSERT_EQ(append(log, "1\n"), 0);
  ASSERT_EQ(cat("log"), "1\n");
  ASSERT_EQ(append(log, "2\n"), 0);

  EXPECT_TRUE(loses_by("echo 3 >>log"));
}

TEST_F(Holder, KeepsWhatItHasSeenThroughRenames) {
  put("state/deep/count", "5");
  put("next/deep/count", "6");
  lock();
  for (const char* name : {"state/deep/count", "next/deep/count"}) cat(name);
  list("");
  ASSERT_EQ(ask(PERDURE_OP_RENAME, {RENAME_EXCHANGE}, {"state", "next"}), 0);
  ASSERT_EQ(ask(PERDURE_OP_RENAME, {0}, {"next", "last"}), 0);

  EXPECT_FALSE(loses_by("chmod g+w last last/deep"));
  EXPECT_FALSE(loses_by(move));
  EXPECT_TRUE(loses_by("cp -p state/deep/count last/deep/count"));
}

TEST_F(Holder, LosesNothingByAnothersChangeThroughTheServer) {
  put("count", "5");
  host("ln count twin");
  lock();
  cat("count");
  list("");
  token_ = 0;
  write("twin", "16");
  write("new", "1");

  EXPECT_FALSE(loses_by("true"));
  EXPECT_TRUE(loses_by("echo 5 >twin"));
}

TEST_F(Holder, KeepsALockWhoseFolderIsRenamedAndRenamedBack) {
  put("locks/lock", "");
  lock_ = open("locks/lock");
  lock();
  host("mv locks aside");
  for (int chores = 0; chores < 3; ++chores) run_chores();

  EXPECT_FALSE(loses_by("mv aside locks"));
}

TEST_F(Holder, OfALongFileHasSeenItsTimeInPlaceOfItsLaterBlocks) {
  constexpr std::int64_t size = (ReadSet::blocks_of_file_max + 256) * block_bytes;
  host(fmt::format("truncate -s {} long", size));
  const Handle file = open("long");
  lock();
  for (std::int64_t offset = 0; offset < size; offset += 1 << 20)
    ASSERT_EQ(call(file, PERDURE_OP_READ, {offset, 1 << 20}, {}).error(), 0);
  ASSERT_EQ(call(file, PERDURE_OP_WRITE, {size - 1}, {"!"}).error(), 0);

  EXPECT_FALSE(loses_by("true"));
  hear_answer();
  EXPECT_TRUE(
      loses_by(fmt::format("echo | dd of=long bs=1 seek={} conv=notrunc status=none", size - 2)));
}

/// It has read all of a long file, and the server dies inside an edit of that.
class HolderOfLongFile : public Holder {
 protected:
  static constexpr std::int64_t rest = ReadSet::blocks_of_file_max * block_bytes;
  static constexpr std::int64_t size = rest + (2 << 20);

  void SetUp() override {
    Holder::SetUp();
    host(fmt::format("truncate -s {} long && yes | head -c {} >>long", rest, size - rest));
    file_ = open("long");
    lock();
    for (std::int64_t offset = 0; offset < size; offset += 1 << 20)
      ASSERT_EQ(call(file_, PERDURE_OP_READ, {offset, 1 << 20}, {}).error(), 0);
  }
  void die_in(std::uint32_t code, Numbers numbers, Strings strings, bool is_made) {
    ASSERT_EQ(perform(file_, code, numbers, strings).error(), 0);
    commit();
    (is_made ? die_after : die_before)({"pwritev2", "ftruncate", "fallocate"}, nullptr,
                                       [&] { apply(); });
    kill();
  }
  /// No time can show it.
  bool loses_by_change_at(std::int64_t offset) {
    std::string bytes = get("long");
    bytes.at(offset) = '?';
    lose_bytes("long", bytes);
    restart();
    return has_lost();
  }

  Handle file_;
};

TEST_F(HolderOfLongFile, LosesNothingByThatAlone) {
  std::int64_t end = size;
  for (const bool is_made : {false, true}) {
    die_in(PERDURE_OP_WRITE, {end - 300'000}, {std::string(200'000, 'w')}, is_made);
    restart();
    die_in(PERDURE_OP_APPEND, {}, {std::string(300'000, 'a')}, is_made);
    restart();
    die_in(PERDURE_OP_TRUNCATE, {end -= 700'001}, {""}, is_made);
    restart();
    die_in(PERDURE_OP_ALLOCATE, {end, 900'000}, {}, is_made);
    restart();
  }
  EXPECT_FALSE(has_lost());
  EXPECT_THAT(overruled_, IsEmpty());
}

TEST_F(HolderOfLongFile, LosesByAChangeThatKeepsTheTimeButNotByANewMode) {
  EXPECT_FALSE(loses_by("chmod g+w long"));
  EXPECT_TRUE(loses_by(fmt::format(
      "touch -r long time && echo | dd of=long bs=1 seek={} conv=notrunc status=none && "
      "touch -r time long",
      size - 2)));
}

TEST_F(HolderOfLongFile, LosesByAChangeBesideItsWrite) {
  die_in(PERDURE_OP_WRITE, {size - 1}, {"!"}, true);
  EXPECT_TRUE(loses_by_change_at(size - 2 * block_bytes));
}

TEST_F(HolderOfLongFile, LosesByAChangeBeforeItsCut) {
  die_in(PERDURE_OP_TRUNCATE, {size - 5000}, {""}, true);
  EXPECT_TRUE(loses_by_change_at(rest));
}

TEST_F(HolderOfLongFile, LosesByAChangeOfWhatItHadWritten) {
  ASSERT_EQ(append(file_, std::string(3 * block_bytes, 'a')), 0);
  die_in(PERDURE_OP_ALLOCATE, {0, 1}, {}, false);
  EXPECT_TRUE(loses_by_change_at(size + block_bytes));
}

TEST_F(Holder, OfVeryManyPathsHasSeenTheLaterOnesFolders) {
  put("late/count", "5");
  wait_for_file_clock();
  lock();
  for (std::size_t path = 0; path < ReadSet::paths_max; ++path)
    ASSERT_EQ(perform(root_, PERDURE_OP_STAT, {1}, {fmt::format("no/{}", path)}).error(), ENOENT);
  cat("late/count");
  write("late/own", "1");

  EXPECT_FALSE(loses_by("true"));
  EXPECT_TRUE(loses_by("echo 6 >late/count"));
}

/// The server dies amid its change, and the host then does the same work under its lock.
class OvertakenHolder : public Holder {
 protected:
  void SetUp() override {
    Holder::SetUp();
    put("count", "5");
    lock();
    ASSERT_EQ(cat("count"), "5");
  }
  void expect_failure() {
    restart();
    EXPECT_TRUE(has_lost());
    EXPECT_THAT(overruled_, ::testing::ElementsAre(::testing::Property(&kit::Outcome::error, EIO)));
  }
};

// A rename that fails as the server dies leaves the same marks as one that is made.
TEST_F(OvertakenHolder, IsNotToldThatItsRenameWasMade) {
  write("draft", "6");
  perform(root_, PERDURE_OP_RENAME, {0}, {"draft", "count"});
  commit();
  die_after({"renameat2"}, nullptr, [&] { apply(); });
  kill();
  host("echo 6 >count");

  expect_failure();
}

TEST_F(OvertakenHolder, NorThatItsAppendWas) {
  perform(open("invoices"), PERDURE_OP_APPEND, {}, {"6\n"});
  commit();
  die_before({"pwritev2"}, nullptr, [&] { apply(); });
  kill();
  host("echo 6 | tee -a invoices >count");

  expect_failure();
}

TEST_F(OvertakenHolder, NorThatTheHostsEqualWriteWasItsOwn) {
  perform(open("count"), PERDURE_OP_WRITE, {0}, {"6"});
  commit();
  die_before({"pwritev2"}, nullptr, [&] { apply(); });
  kill();
  wait_past_death();
  host("printf 6 1<>count");

  expect_failure();
}

TEST_F(OvertakenHolder, NorItsEqualCut) {
  perform(open("count"), PERDURE_OP_TRUNCATE, {0}, {""});
  commit();
  die_before({"ftruncate"}, nullptr, [&] { apply(); });
  kill();
  wait_past_death(2s);
  host(": >count");

  expect_failure();
}

TEST_F(OvertakenHolder, IsNotLetThroughByTheRoomThatItHadReserved) {
  perform(open("plan"), PERDURE_OP_WRITE, {0}, {std::string(2 * block_bytes, 'x')});
  commit();
  die_after({"fallocate"}, nullptr, [&] { apply(); });
  kill();
  host("printf theirs >plan");

  expect_failure();
  EXPECT_EQ(get("plan"), "theirs");
}

TEST_F(OvertakenHolder, LosesByALaterTimeOnTheFileThatItWasWriting) {
  put("table", std::string(2 * block_bytes, 'a'));
  const Handle table = open("table");
  ASSERT_EQ(call(table, PERDURE_OP_STAT, {0}, {""}).error(), 0);
  perform(table, PERDURE_OP_WRITE, {0}, {"6"});
  commit();
  die_before({"pwritev2"}, nullptr, [&] { apply(); });
  kill();
  wait_past_death();
  host("echo b | dd of=table bs=4096 seek=1 conv=notrunc status=none");

  expect_failure();
}

/// Its lock is on another server.
class Visitor : public Holder {
 protected:
  void SetUp() override {
    Holder::SetUp();
    put("count", "5");
    visit(1);
    ASSERT_EQ(cat("count"), "5");
  }
  void visit(std::uint64_t span) {
    locks_.set_span(span);
    locks_.set_has_any_elsewhere(true);
  }
  /// The lock's server is down while the host runs the command.
  std::pair<std::int64_t, std::int64_t> gap(std::string_view command) {
    const std::int64_t began_ns = servers::storage::kernel_time_ns();
    host(command);
    return {began_ns, servers::storage::kernel_time_ns()};
  }
  int check(std::pair<std::int64_t, std::int64_t> gap) {
    return ask(PERDURE_OP_CHECK_GAP, {gap.first, gap.second}, {});
  }
};

TEST_F(Visitor, IsRefusedForAChangeInAGapEvenAfterItHasSeenThat) {
  const auto outage = gap("echo 6 >count");
  run_chores();
  ASSERT_EQ(cat("count"), "6\n");
  restart();

  EXPECT_EQ(check(outage), ENOLCK);
  visit(2);
  EXPECT_EQ(check(outage), 0);
}

TEST_F(Visitor, ButNotForOneBeforeOrAfterIt) {
  ASSERT_EQ(ask(PERDURE_OP_STAT, {1}, {"go"}), ENOENT);
  host("echo 6 >count");
  run_chores();
  const auto outage = gap("touch other");
  host("touch go");

  EXPECT_EQ(check(outage), 0);
}

TEST_F(Visitor, NorForWhatAProcessChangesThroughTheServer) {
  list("");
  auto outage = gap("true");
  write("count", "16");
  ASSERT_EQ(ask(PERDURE_OP_RENAME, {0}, {"count", "moved"}), 0);
  hear_answer();
  outage.second = gap("true").second;

  EXPECT_EQ(check(outage), 0);
}

TEST_F(Visitor, IsBarredUntilItUnlocksByAChangeWhileThisServerWasDown) {
  loses_by("true");
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {1}, {"count"}), 0);
  loses_by("echo 6 >count");
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"count"}), ENOLCK);

  locks_.set_has_any_elsewhere(false);
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"count"}), 0);
}

TEST_F(Holder, ThatHasBeenElsewhereIsToldOfEachGapBeforeItChangesAnything) {
  lock();
  locks_.set_checked_gap_ns(0);
  ASSERT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0755}, {"before"}), 0);
  loses_by("true");

  for (int gaps = 0; gaps < 2; ++gaps) {
    const kit::Outcome refusal = call(root_, PERDURE_OP_MAKE_FOLDER, {0755}, {"after"});
    ASSERT_EQ(refusal.error(), ERESTART);
    locks_.set_checked_gap_ns(refusal.numbers(1));
  }
  EXPECT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0755}, {"after"}), 0);
}

/// It makes random changes under its lock, and the server dies at a random step of the last.
class BusyHolder : public Holder {
 protected:
  void start_any_call() {
    const std::array<std::string, 6> paths{"a", "b", "c", "d/a", "d/b", "e/a"};
    const std::string& path = paths[random_() % paths.size()];
    const std::string& other = paths[random_() % paths.size()];
    const std::int64_t offset = random_() % (3 * block_bytes);
    const std::string bytes(1 + random_() % 6000, static_cast<char>('a' + random_() % 26));
    const auto on_file = [&](std::uint32_t code, Numbers numbers, Strings strings) {
      const kit::Outcome opened = call(root_, PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0644}, {path});
      if (opened.error() == 0) perform(handle_of(opened), code, numbers, strings);
    };
    const std::vector<std::function<void()>> calls{
        [&] { on_file(PERDURE_OP_WRITE, {offset}, {bytes}); },
        [&] { on_file(PERDURE_OP_APPEND, {}, {bytes}); },
        [&] { on_file(PERDURE_OP_READ, {0, 1 << 20}, {}); },
        [&] { on_file(PERDURE_OP_TRUNCATE, {offset}, {""}); },
        [&] { on_file(PERDURE_OP_ALLOCATE, {0, offset + 1}, {}); },
        [&] { perform(root_, PERDURE_OP_OPEN, {O_RDWR | O_CREAT | O_TRUNC, 0644}, {path}); },
        [&] { perform(root_, PERDURE_OP_STAT, {1}, {path}); },
        [&] { perform(root_, PERDURE_OP_SET_TIMES, {1, offset, offset}, {path}); },
        [&] { perform(root_, PERDURE_OP_REMOVE, {0}, {path}); },
        [&] { perform(root_, PERDURE_OP_RENAME, {0}, {path, other}); },
        [&] { perform(root_, PERDURE_OP_RENAME, {RENAME_EXCHANGE}, {path, other}); },
        [&] { perform(root_, PERDURE_OP_LINK, {}, {path, other}); },
        [&] { perform(root_, PERDURE_OP_MAKE_FOLDER, {0755}, {"d"}); },
        [&] { perform(root_, PERDURE_OP_RENAME, {0}, {"d", "e"}); },
        [&] { perform(root_, PERDURE_OP_RENAME, {0}, {"e", "d"}); },
        [&] { perform(root_, PERDURE_OP_LIST, {}, {""}); }};
    calls[random_() % calls.size()]();
    // So that a batch is open, whatever has failed.
    perform(lock_, PERDURE_OP_SPACE, {}, {});
  }

  void survive(int crashes, const std::function<void()>& crash) {
    lock();
    for (int round = 0; round < crashes; ++round) {
      for (unsigned calls = random_() % 6; calls > 0; --calls) {
        start_any_call();
        commit();
        apply();
      }
      start_any_call();
      const unsigned steps = random_() % 3;
      if (steps > 0) commit();
      if (steps > 1) apply();
      crash();
      restart();
      ASSERT_THAT(revoked_, IsEmpty()) << "round " << round;
    }
  }

  std::mt19937 random_{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
};

TEST_F(BusyHolder, NeverLosesItsLockByAKill) {
  survive(150, [&] { kill(); });
}

/// Its files are on another disk than the server's folder.
class HolderAtPowerCut : public BusyHolder, public ::testing::WithParamInterface<Keeps> {
 protected:
  void SetUp() override {
    if (!enter_new_mount_namespace() || !disk_.make())
      GTEST_SKIP() << "a true power cut needs root, loop devices and mkfs.ext4";
    serve(disk_.folder());
    lock_ = open("lock");
  }
  void TearDown() override { kill(); }
  void cut() {
    disk_.cut_power(GetParam());
    kill();
    ASSERT_TRUE(disk_.remount());
  }

  /// The power fails amid its write of a block of "table", which then holds `torn`.
  void tear(const std::string& torn) {
    put("table", old_block);
    ::syncfs(open_file(disk_.folder(), O_RDONLY)->get());
    lock();
    ASSERT_EQ(cat("table"), old_block);
    perform(open("table"), PERDURE_OP_WRITE, {0}, {new_block});
    commit();
    die_after({"pwritev2"}, [&] { disk_.cut_power(GetParam()); }, [&] { apply(); });
    kill();
    const Path image = disk_.folder().native() + ".img";
    const std::string bytes = read_file(image).value();
    for (std::size_t at = 0; at < bytes.size(); at += block_bytes) {
      const std::string block = bytes.substr(at, block_bytes);
      if (block != old_block && block != new_block) continue;
      ASSERT_TRUE(write_at(open_file(image, O_WRONLY)->get(), at, torn));
    }
    ASSERT_TRUE(disk_.remount());
    ASSERT_EQ(get("table"), torn);
  }

  const std::string old_block = std::string(block_bytes, 'o');
  const std::string new_block = std::string(block_bytes, 'n');
  const std::string half_written = new_block.substr(0, 1024) + old_block.substr(1024);
  LoopDisk disk_{scratch_.path() / "disk"};
};

TEST_P(HolderAtPowerCut, KeepsItsLockThoughItsWriteIsTorn) {
  tear(half_written);
  restart();

  EXPECT_THAT(revoked_, IsEmpty());
  EXPECT_EQ(get("table"), new_block);
}

TEST_P(HolderAtPowerCut, ButNotIfTheHostHasWrittenThereSince) {
  tear(half_written);
  wait_past_death(2s);
  host(
      "cp -p table ../was && printf x | dd of=table bs=1 seek=3000 conv=notrunc status=none && "
      "touch -r ../was table");
  restart();

  EXPECT_TRUE(has_lost());
}

TEST_P(HolderAtPowerCut, NorIfNoSectorHasItsWrite) {
  tear(std::string(block_bytes, 'x'));
  restart();

  EXPECT_TRUE(has_lost());
}

TEST_P(HolderAtPowerCut, NeverLosesItsLock) {
  survive(25, [&] { cut(); });
}

TEST_P(HolderAtPowerCut, KeepsWhatItHasSeenOfTheHostsUnsyncedWork) {
  lock();
  put("inbox/count", "5");
  ASSERT_EQ(cat("inbox/count"), "5");
  put("go", "");
  ASSERT_EQ(ask(PERDURE_OP_STAT, {1}, {"go"}), 0);
  cut();
  restart();

  EXPECT_THAT(revoked_, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Disks, HolderAtPowerCut,
                         ::testing::Values(Keeps::everything, Keeps::the_journal, Keeps::nothing));

}  // namespace
}  // namespace perdure::testing
