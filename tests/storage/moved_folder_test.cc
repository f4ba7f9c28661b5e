// Handles outlive a move of the server's folder, and still reach no other file.

#include <thread>

#include "kit/sqlite/open.h"
#include "servers/storage/pinned/log/intent.pb.h"
#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;

enum class Ending : std::uint8_t { stop, kill, kill_of_version_3 };

class MovedFolder : public StorageTest, public ::testing::WithParamInterface<Ending> {
 protected:
  void end() {
    GetParam() == Ending::stop ? stop() : kill();
    if (GetParam() == Ending::kill_of_version_3) turn_into_version_3();
    wait_for_file_clock();
  }

  /// The command copies "from" to "to". The original stays, so that no inode number is reused.
  void move(std::string_view command = "cp -a from to") {
    fs::remove_all(scratch_.path() / "from");
    fs::rename(folder(), scratch_.path() / "from");
    ASSERT_TRUE(shell(command));
    fs::rename(scratch_.path() / "to", folder());
  }

  std::int64_t number_of(const Handle& handle, std::string_view path = "") {
    const kit::Outcome status = call(handle, PERDURE_OP_STAT, {1}, {path});
    return status.error() == 0 ? status.numbers(0) : -status.error();
  }

 private:
  void turn_into_version_3() {
    using kit::sqlite::Database;
    const auto database =
        Database::open(kit::sqlite::database_file(folder()), Database::Mode::read_write).value();
    database->script(R"(
      ALTER TABLE objects DROP number; ALTER TABLE objects DROP size;
      ALTER TABLE objects DROP modified; ALTER TABLE objects DROP digest;
      ALTER TABLE objects DROP is_folder; ALTER TABLE objects DROP synced;
      ALTER TABLE objects DROP missed; DROP TABLE lock_gaps;
      ALTER TABLE intents DROP modified; ALTER TABLE intents DROP changed;
      ALTER TABLE intents DROP is_exempt;
      DROP TABLE pinned_numbers; DROP TABLE home; DROP TABLE root; DROP TABLE stale_handles;
      DROP TABLE marker; DELETE FROM versions WHERE owner = 'marker';
      UPDATE versions SET version = 3 WHERE owner = 'storage')");
    for (const auto& [number, bytes] :
         database->rows<std::int64_t, std::string>("SELECT number, intent FROM intents")) {
      servers::storage::Intent intent;
      ASSERT_TRUE(intent.ParseFromString(bytes));
      intent.clear_found();
      intent.clear_is_unanswered();
      intent.clear_before();
      intent.clear_draft();
      database->run("UPDATE intents SET intent = ? WHERE number = ?",
                    kit::sqlite::Blob{intent.SerializeAsString()}, number);
    }
    ASSERT_TRUE(database->status());
    wait_for_file_clock();
    fs::remove(folder() / "attempts");
    ASSERT_TRUE(replace_file(folder() / "applied", std::string(sizeof(std::int64_t), '\0')));
  }
};

TEST_P(MovedFolder, AHolderCannotReplaceWhatWasWrittenMeanwhile) {
  for (const char* name : {"state/theirs", "state/ours"}) put(name, "5");
  wait_for_file_clock();
  ASSERT_EQ(call(open("lock"), PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  end();
  put("state/theirs", "6");
  move();
  wait_for_file_clock();
  restart();
  restart();
  stop();
  restart();

  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"state/theirs"}), EIO);
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"state/ours"}), 0);
  EXPECT_THAT(revoked_, ::testing::IsEmpty());
}

TEST_P(MovedFolder, AfterACleanStopAHoldersFilesAreKnownByTheirBytes) {
  end();
  restart();
  for (const char* name : {"count", "next", "ours"}) put(name, name);
  ASSERT_EQ(call(open("lock"), PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  token_ = 1;
  EXPECT_EQ(read(open("count")), "count");
  stop();
  wait_for_file_clock();
  move("cp -r from to");
  restart();
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"ours"}), 0);
  stop();
  EXPECT_THAT(revoked_, ::testing::IsEmpty());
  move("cp -r from to && cp -p from/files/next to/files/count");
  restart();

  EXPECT_THAT(revoked_, ::testing::SizeIs(1));
}

TEST_P(MovedFolder, NoHandleReachesWhatHasTakenItsFilesOldName) {
  for (const char* name : {"batch/input", "gone/input"}) put(name, "ours");
  const Handle batch = open("batch", O_RDONLY);
  const Handle gone = open("gone", O_RDONLY);
  ASSERT_TRUE(shell("cd server/files && mv batch batch.old && mv gone ../../outside"));
  for (const char* name : {"batch/input", "gone/input"}) put(name, "theirs");
  if (GetParam() != Ending::stop) run_chores();
  end();
  move();
  restart();

  EXPECT_EQ(read(handle_of(call(batch, PERDURE_OP_OPEN, {O_RDONLY}, {"input"}))), "ours");
  // Version 3 could not record that.
  if (GetParam() == Ending::kill_of_version_3) return;
  EXPECT_EQ(call(gone, PERDURE_OP_OPEN, {O_RDONLY}, {"input"}).error(), ESTALE);
}

TEST_P(MovedFolder, HandlesCarryOnAndKeepTheirNumbers) {
  put("in/input", "given");
  const Handle input = open("in/input", O_RDONLY);
  const Handle inner = open("in", O_RDONLY);
  const Handle log = open("log");
  const Handle scratch = open("scratch");
  append(scratch, "unlinked");
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"scratch"}), 0);
  const std::vector numbers{number_of(input), number_of(inner), number_of(log), number_of(scratch)};

  std::string lines;
  for (const char* command :
       {"true", "cp -a from to", "mkdir to && tar -C from -c . | tar -C to -x"}) {
    append(log, "line\n");
    lines += "line\n";
    end();
    if (command != std::string_view("true")) move(command);
    restart();

    EXPECT_EQ(read(input), "given") << command;
    EXPECT_EQ(read(log), lines);
    EXPECT_EQ(read(scratch), "unlinked");
    EXPECT_EQ(std::vector({number_of(input), number_of(inner), number_of(log), number_of(scratch)}),
              numbers);
    EXPECT_EQ(number_of(inner, "input"), numbers[0]);
    EXPECT_EQ(number_of(root_, "log"), numbers[2]);
    EXPECT_EQ(open("log").id, log.id);
    // Version 3 never had a copy's objects.
    if (GetParam() == Ending::kill_of_version_3 && command != std::string_view("true")) break;
  }
}

TEST_P(MovedFolder, WritesThatTheCrashTookAreRedoneInTheCopy) {
  const Handle log = open("log");
  leave_unanswered(log, PERDURE_OP_APPEND, {}, {"logged"});
  end();
  if (GetParam() != Ending::stop) lose_bytes("log", "");
  move();
  restart();
  EXPECT_EQ(read(log), "logged");
}

TEST_P(MovedFolder, AHandleNeverReachesAFileThatTookItsName) {
  const Handle before = open("before");
  const Handle after = open("after");
  perform(before, PERDURE_OP_APPEND, {}, {"ours"});
  leave_unanswered(after, PERDURE_OP_APPEND, {}, {"ours"});
  end();
  fs::remove(files() / "before");
  put("before", "mine");
  move();
  fs::remove(files() / "after");
  put("after", "mine");
  restart();
  EXPECT_EQ(append(before, "!"), ESTALE);
  EXPECT_EQ(append(after, "!"), ESTALE);
  EXPECT_EQ(get("before") + get("after"), "minemine");
}

TEST_P(MovedFolder, ACopyWithoutTimesKeepsHandlesLocksAndLoggedWrites) {
  put("in/input", "given");
  const Handle input = open("in/input", O_RDONLY);
  const Handle inner = open("in", O_RDONLY);
  const Handle table = open("table");
  ASSERT_EQ(call(table, PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  leave_unanswered(table, PERDURE_OP_WRITE, {0}, {"logged"});
  end();
  if (GetParam() != Ending::stop) lose_bytes("table", "");
  // The files come last, so that they are the newest.
  move("cp -r from to && sleep 0.02 && rm -r to/files && cp -r from/files to");
  restart_forgetting_what_was_applied();

  EXPECT_EQ(read(input), "given");
  EXPECT_EQ(number_of(inner, "input"), number_of(input));
  // Without the file's time, a write that is missing may have been undone by the host.
  const bool is_in_doubt = GetParam() == Ending::kill;
  EXPECT_EQ(read(table), is_in_doubt ? "" : "logged");
  EXPECT_EQ(std::ranges::count(overruled_, true, &kit::Outcome::effect_unknown),
            is_in_doubt ? 1 : 0);
  EXPECT_THAT(revoked_, ::testing::IsEmpty());
}

TEST_P(MovedFolder, ACopyWithoutTimesOfAFileThatTookAnothersNameIsLeftAlone) {
  const Handle log = open("log");
  leave_unanswered(log, PERDURE_OP_APPEND, {}, {"ours"});
  // Version 3 knew a file's bytes only from its log.
  if (GetParam() != Ending::kill_of_version_3) answer();
  end();
  fs::remove(files() / "log");
  put("log", "mine");
  move("cp -r from to");
  restart();
  EXPECT_EQ(append(log, "!"), ESTALE);
  EXPECT_EQ(get("log"), "mine");
}

TEST_P(MovedFolder, AnArchiveMayBeUnpackedOverTheFolder) {
  const Handle log = open("log");
  append(log, "answered");
  end();
  ASSERT_TRUE(shell("tar -C server -cf backup . && tar -C server -xf backup"));
  restart();
  EXPECT_EQ(read(log), "answered");
}

TEST_P(MovedFolder, AFolderIsFoundThoughOthersHaveChangedWhatIsInIt) {
  put("inbox/first", "");
  put("outbox/last", "");
  const Handle inbox = attach("inbox").value();
  const Handle outbox = open("outbox", O_RDONLY);
  end();
  put("inbox/second", "");
  fs::remove(files() / "outbox/last");
  move();
  restart();
  EXPECT_GT(number_of(inbox, "second"), 0);
  EXPECT_GT(number_of(outbox), 0);
}

TEST_P(MovedFolder, OrIfItIsMovedOnlyAfterALaterStop) {
  put("folder/file", "ours");
  const Handle held = open("folder", O_RDONLY | O_DIRECTORY);
  end();
  restart();
  stop();
  move();
  restart();
  EXPECT_GT(number_of(held, "file"), 0);
}

INSTANTIATE_TEST_SUITE_P(Endings, MovedFolder,
                         ::testing::Values(Ending::stop, Ending::kill, Ending::kill_of_version_3));

using MovedFolderOfThisVersion = MovedFolder;

TEST_P(MovedFolderOfThisVersion, AHandleNeverReachesAFileThatReplacedItsOwnWhileTheServerRan) {
  const Handle plan = open("plan");
  append(plan, "ours");
  put("new", "mine");
  fs::rename(files() / "new", files() / "plan");
  settle();
  end();
  move();
  restart();
  EXPECT_EQ(read(plan), "ESTALE");
}

TEST_P(MovedFolderOfThisVersion, ARootElsewhereCanBeMovedButABareMountPointIsNotTakenForIt) {
  const Path root = scratch_.path() / "root";
  fs::create_directory(root);
  serve(root);
  const Handle log = open("log");
  append(log, "one");
  settle();
  end();
  fs::rename(root, scratch_.path() / "old");
  fs::create_directory(root);
  EXPECT_FALSE(try_restart());
  kill();

  fs::rename(root, scratch_.path() / "bare");
  ASSERT_TRUE(shell("cp -a old root"));
  restart();
  EXPECT_EQ(read(log), "one");
}

TEST_P(MovedFolderOfThisVersion, ARootElsewhereCanBeMovedWithItsLastEdits) {
  const Path root = scratch_.path() / "root";
  fs::create_directory(root);
  serve(root);
  const Handle log = open("log");
  append(log, "one");
  end();
  ASSERT_TRUE(shell("mv root old && cp -a old root"));
  restart();
  EXPECT_EQ(read(log), "one");
}

TEST_P(MovedFolderOfThisVersion, EvenByAnArchiveThatKeepsWholeSeconds) {
  const Path root = scratch_.path() / "root";
  fs::create_directory(root);
  serve(root);
  const Handle log = open("log");
  append(log, "one");
  end();
  ASSERT_TRUE(shell("mv root old && mkdir root && tar -C old -c . | tar -C root -x"));
  restart();
  EXPECT_EQ(read(log), "one");
}

TEST_P(MovedFolderOfThisVersion, AFileFromTheFutureIsFoundWithOrWithoutItsLastWrite) {
  for (const char* name : {"kept", "lost"}) put(name, "old ");
  ASSERT_TRUE(shell("cd server/files && touch -d tomorrow kept lost && cp -p lost ../.."));
  const std::array handles{open("kept"), open("lost")};
  for (const Handle& file : handles) perform(file, PERDURE_OP_APPEND, {}, {"new"});
  commit();
  apply();
  end();
  if (GetParam() == Ending::kill) std::ignore = shell("cp -p lost server/files");
  move();
  restart();
  for (const Handle& file : handles) EXPECT_EQ(read(file), "old new");
}

TEST_P(MovedFolderOfThisVersion, InARootElsewhereAnEmptiedFolderIsFoundButNoBareMountPoint) {
  if (!enter_new_mount_namespace()) GTEST_SKIP() << "it needs the right to mount";
  ASSERT_TRUE(shell("mkdir -p root/spool root/disk other && mount --bind other root/disk"));
  serve(scratch_.path() / "root");
  const Handle spool = open("spool", O_RDONLY);
  const Handle disk = open("disk", O_RDONLY);
  wait_for_file_clock();
  close(open("spool/job"));
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"spool/job"}), 0);
  wait_for_file_clock();
  close(open("done"));
  end();
  ASSERT_TRUE(
      shell("umount root/disk && mv root old && cp -a old root && touch -r root/spool root/disk"));
  restart();
  EXPECT_GT(number_of(spool), 0);
  EXPECT_TRUE(would_wait(disk, PERDURE_OP_STAT, {1}, {""}));
  put("disk/new", "");
  EXPECT_EQ(number_of(disk), -ESTALE);
}

TEST_P(MovedFolderOfThisVersion, AMountNeverReachesAFolderThatTookItsName) {
  for (const char* name : {"run/input", "other/input"}) put(name, "ours");
  const Handle run = attach("run").value();
  const Handle other = attach("other").value();
  end();
  fs::rename(files() / "run", files() / "archived");
  put("run/input", "theirs");
  move();
  restart();

  EXPECT_EQ(number_of(run, "input"), -ESTALE);
  EXPECT_GT(number_of(other, "input"), 0);
  // By these a mount knows that it must not go on there.
  const Handle successor = attach("run").value();
  EXPECT_NE(successor.id, run.id);
  EXPECT_EQ(successor.generation, run.generation);
}

TEST_P(MovedFolderOfThisVersion, AMountOutlastsACopyOfAnotherMountedFolderIntoIt) {
  for (const char* name : {"yesterday/plan", "today/input"}) put(name, "ours");
  ASSERT_TRUE(attach("yesterday"));
  const Handle today = attach("today").value();
  ASSERT_TRUE(shell(fmt::format("cd {} && cp -a yesterday/. today/", files().string())));
  end();
  move();
  restart();
  EXPECT_GT(number_of(today, "plan"), 0);
}

INSTANTIATE_TEST_SUITE_P(Endings, MovedFolderOfThisVersion,
                         ::testing::Values(Ending::stop, Ending::kill));

TEST_P(MovedFolderOfThisVersion, AHandleNeverReachesAFileThatDiffersOnlyInItsMiddle) {
  const std::string pad(8192, '.');
  put("table", pad + "monday " + pad);
  const Handle table = open("table");
  // Only a file that has been left alone for a time is hashed before a stop.
  std::this_thread::sleep_for(600ms);
  run_chores();
  settle();
  end();
  fs::rename(files() / "table", files() / "table.1");
  put("table", pad + "tuesday" + pad);
  fs::last_write_time(files() / "table", fs::last_write_time(files() / "table.1"));
  move();
  restart();
  EXPECT_EQ(append(table, "!"), ESTALE);
}

using CrashedAndMovedFolder = MovedFolder;
using CrashedAndMovedLargeFile = MovedFolder;
INSTANTIATE_TEST_SUITE_P(Endings, CrashedAndMovedLargeFile, ::testing::Values(Ending::kill));

TEST_P(CrashedAndMovedLargeFile, ThatHasNoHashIsFoundOnlyIfNoOtherCanHaveTakenItsPath) {
  const std::string pad(8192, '.');
  const std::string ours = pad + "ours" + pad;
  std::vector<Handle> tables;
  for (const std::string folder : {"alone", "file", "folder/inner"}) {
    put(folder + "/table", "");
    append(tables.emplace_back(open(folder + "/table")), ours);
  }
  end();
  const auto make_look_alike = [&](const Path& path, const Path& of) {
    put(path, pad + "mine" + pad);
    fs::last_write_time(files() / path, fs::last_write_time(files() / of));
  };
  make_look_alike("file/new", "file/table");
  fs::rename(files() / "file/new", files() / "file/table");
  make_look_alike("folder/new/table", "folder/inner/table");
  ASSERT_TRUE(shell("cd server/files/folder && touch -r inner new && rm -r inner && mv new inner"));
  move();
  restart();

  EXPECT_EQ(append(tables[0], "!"), 0);
  EXPECT_EQ(append(tables[1], "!"), ESTALE);
  EXPECT_EQ(append(tables[2], "!"), ESTALE);
}

TEST_P(CrashedAndMovedLargeFile, IsNotTakenForALookAlikeThatCameBeforeTheLastCommit) {
  const std::string pad(8192, '.');
  // More than one commit can check.
  for (const int count : {2, 100}) {
    const Path top = std::to_string(count);
    std::vector<Handle> tables;
    for (int number = 0; number < count; ++number) {
      const Path path = top / std::to_string(number) / "table";
      put(path, "");
      append(tables.emplace_back(open(path.string())), fmt::format("{0}ours{0}", pad));
    }
    const Handle log = open((top / "0/log").string());
    for (int commits = 0; commits < 10; ++commits) append(log, "early");
    wait_for_file_clock();
    put(top / "1/new", fmt::format("{0}mine{0}", pad));
    const Path swapped = files() / top / "1";
    fs::last_write_time(swapped / "new", fs::last_write_time(swapped / "table"));
    fs::rename(swapped / "table", swapped / "old");
    fs::rename(swapped / "new", swapped / "table");
    wait_for_file_clock();
    for (int commits = 0; commits <= count / 20; ++commits) append(log, "late");
    end();
    move();
    restart();

    EXPECT_EQ(append(tables[0], "!"), 0) << count;
    EXPECT_EQ(append(tables[1], "!"), ESTALE) << count;
  }
}

TEST_P(CrashedAndMovedLargeFile, IsFoundThoughTheServerHasJustChangedANameBesideIt) {
  std::vector<Handle> tables;
  for (int number = 0; number < 40; ++number)
    append(tables.emplace_back(open(std::to_string(number))), std::string(20'000, '.'));
  wait_for_file_clock();
  perform(root_, PERDURE_OP_OPEN, {O_WRONLY | O_CREAT, 0644}, {"journal"});
  commit();
  end();
  move();
  restart();

  for (const Handle& table : tables) EXPECT_EQ(append(table, "!"), 0);
}

TEST_P(CrashedAndMovedLargeFile, ThatHasNoHashIsNotFoundInACopyWithoutTimes) {
  const std::string pad(8192, '.');
  const Handle table = open("table");
  append(table, pad + "ours" + pad);
  end();
  put("new", pad + "mine" + pad);
  fs::rename(files() / "new", files() / "table");
  // The server's own files come last, so that no folder is newer.
  move("mkdir to && cp -r from/files to && cp -rn from/. to");
  restart();

  EXPECT_EQ(append(table, "!"), ESTALE);
}

TEST_P(CrashedAndMovedFolder, ChangesOfNamesThatWereOnlyCommittedAreMadeInTheCopy) {
  put("old", "");
  put("plan", "first");
  const Handle draft = open("draft");
  append(draft, "second");
  perform(root_, PERDURE_OP_OPEN, {O_WRONLY | O_CREAT, 0644}, {"new"});
  perform(root_, PERDURE_OP_REMOVE, {0}, {"old"});
  perform(root_, PERDURE_OP_RENAME, {0}, {"draft", "plan"});
  commit();
  end();
  move();
  restart();

  for (const kit::Outcome& outcome : overruled_) EXPECT_EQ(outcome.error(), 0);
  EXPECT_EQ(append(draft, "!"), 0);
  EXPECT_EQ(get("plan"), "second!");
  EXPECT_EQ(get("new") + get("old") + get("draft"), "ENOENTENOENT");
}

TEST_P(CrashedAndMovedFolder, AFileOrFolderIsFoundWithAnyTimeThatACallerHasSet) {
  for (const std::int64_t seconds : {1'000'000'000LL, 4'000'000'000LL}) {
    const std::int64_t time_ns = seconds * 1'000'000'000 + 5;
    for (const bool is_folder : {false, true}) {
      serve();
      is_folder ? put("entry/file", "") : put("entry", "ours");
      const Handle entry = open("entry", O_RDONLY);
      leave_unanswered(entry, PERDURE_OP_SET_TIMES, {1, time_ns, time_ns}, {""});
      end();
      move();
      restart_forgetting_what_was_applied();

      EXPECT_GT(number_of(entry), 0);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Endings, CrashedAndMovedFolder,
                         ::testing::Values(Ending::kill, Ending::kill_of_version_3));

class MovedAfterAKillInABatch : public MovedFolder {
 protected:
  /// Each file gets "one", and then "two" in a batch whose mark the kill takes.
  std::vector<Handle> die_writing(Strings names) {
    std::vector<Handle> handles;
    for (const std::string_view name : names) append(handles.emplace_back(open(name)), "one");
    for (const Handle& file : handles) perform(file, PERDURE_OP_WRITE, {3}, {"two"});
    commit();
    EXPECT_TRUE(shell("cp server/attempts mark"));
    wait_for_file_clock();
    apply();
    end();
    EXPECT_TRUE(shell("cp -p mark server/attempts"));
    // Closing the database may have written to it.
    EXPECT_TRUE(shell("touch -r mark server/server.db*"));
    return handles;
  }
};

TEST_P(MovedAfterAKillInABatch, AFileThatIsNewerThanTheServersOwnIsFound) {
  const Handle log = die_writing({"log"}).front();
  move();
  restart();
  EXPECT_EQ(append(log, "!"), 0);
  EXPECT_EQ(get("log"), "onetwo!");
}

TEST_P(MovedAfterAKillInABatch, SoIsOneWhoseWriteHadSetOnlyItsTime) {
  const Handle log = die_writing({"log"}).front();
  lose_bytes("log", "one");
  move();
  restart();
  EXPECT_EQ(read(log), "onetwo");
}

TEST_P(MovedAfterAKillInABatch, ButNoneThatHasTakenItsName) {
  const std::vector<Handle> handles = die_writing({"empty", "other", "partly", "longer", "late"});
  ASSERT_TRUE(shell("rm server/files/*"));
  put("empty", "");
  put("other", "theirs");
  put("partly", "oneTWO");
  put("longer", "onetwo and more");
  put("late", "onetwo");
  fs::last_write_time(files() / "late", fs::last_write_time(files() / "late") + 2s);
  move();
  restart();
  for (const Handle& file : handles) EXPECT_EQ(read(file), "ESTALE");
}

TEST_P(MovedAfterAKillInABatch, NorATwinOfOneThatTheBatchLeftAlone) {
  const Handle idle = open("idle");
  append(idle, "ours");
  die_writing({"log"});
  fs::remove(files() / "idle");
  put("idle", "ours");
  move();
  restart();
  EXPECT_EQ(read(idle), "ESTALE");
}

INSTANTIATE_TEST_SUITE_P(Endings, MovedAfterAKillInABatch, ::testing::Values(Ending::kill));

using StoppedAndMovedFolder = MovedFolder;
INSTANTIATE_TEST_SUITE_P(Endings, StoppedAndMovedFolder, ::testing::Values(Ending::stop));

TEST_P(StoppedAndMovedFolder, ACopyWithoutTimesIsKnownByItsBytes) {
  const Handle same = open("same");
  const Handle other = open("other");
  append(same, "ours");
  append(other, "ours");
  end();
  put("other", "mine");
  move("cp -r from to");
  restart();
  EXPECT_EQ(read(same), "ours");
  EXPECT_EQ(read(other), "ESTALE");
}

TEST_P(StoppedAndMovedFolder, WithNoMoveEvenAnExactCopyIsAnotherFile) {
  const Handle plan = open("plan");
  end();
  ASSERT_TRUE(shell("cd server/files && cp -a plan new && mv new plan"));
  restart();
  EXPECT_EQ(read(plan), "ESTALE");
}

}  // namespace
}  // namespace perdure::testing
