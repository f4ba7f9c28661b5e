// A start must make every answered edit, and undo nothing that another program has done since.

#include <sys/stat.h>

#include <fstream>
#include <random>

#include "servers/storage/shared/edits.h"
#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
namespace storage = servers::storage;
using ::testing::_;
using ::testing::ElementsAre;
using ::testing::Pair;

using StoppedServer = StorageTest;

TEST_F(StoppedServer, LeavesNothingToRedo) {
  call(open("report"), PERDURE_OP_WRITE, {0}, {"draft"});
  stop();
  lose_bytes("report", "final");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("report"), "final");
}

using KilledServer = StorageTest;

TEST_F(KilledServer, LeavesForeignBytesWhereItAddedItsOwnWhateverTheTimeSays) {
  append(open("log"), "ours");
  call(open("table"), PERDURE_OP_WRITE, {0}, {"ours"});
  for (const char* name : {"log", "table"}) lose_bytes(name, "edited");
  restart();
  EXPECT_EQ(get("log"), "edited");
  EXPECT_EQ(get("table"), "edited");
}

class Rebooted : public StorageTest {
 protected:
  void SetUp() override {
    if (!enter_new_mount_namespace()) GTEST_SKIP() << "it needs the right to mount";
    serve();
  }
  void write(const Handle& file, std::int64_t offset, std::string_view bytes) {
    ASSERT_EQ(call(file, PERDURE_OP_WRITE, {offset}, {bytes}).error(), 0);
  }
  void crash() {
    kill();
    ASSERT_TRUE(enter_new_mount_namespace());
    wait_for_file_clock();
  }
};

TEST_F(Rebooted, AnEditedFileIsLeftAloneAndTheServersBytesAreSavedPrivately) {
  put("report", "old");
  write(open("report", O_WRONLY | O_TRUNC), 0, "draft");
  crash();
  put("report", "a week of edits");
  restart();
  restart();
  EXPECT_EQ(get("report"), "a week of edits");
  EXPECT_THAT(describe_tree(folder() / "superseded"),
              ElementsAre(Pair(_, "mode 100600, 1 links: draft")));
}

TEST_F(Rebooted, AnEmptiedFileStaysEmpty) {
  append(open("log"), "line\n");
  crash();
  put("log", "");
  restart();
  EXPECT_EQ(get("log"), "");
}

TEST_F(Rebooted, ACutThatTheMountFinishedIsNotAnotherPrograms) {
  for (const std::string kept : {"", "the "}) {
    put("plan", "the old plan");
    const Handle plan = open("plan");
    ASSERT_EQ(call(plan, PERDURE_OP_TRUNCATE, {std::ssize(kept)}, {""}).error(), 0);
    const auto marked = fs::last_write_time(files() / "plan");
    write(plan, std::ssize(kept), "new plan");
    crash();
    fs::last_write_time(folder() / "applied", marked);
    fs::resize_file(files() / "plan", kept.size());
    restart();
    EXPECT_EQ(get("plan"), kept + "new plan");
    settle();
  }
}

TEST_F(Rebooted, ButOneIsIfTheDiskShowsThatTheServersOwnHadEnded) {
  put("plan", "old");
  const Handle plan = open("plan", O_WRONLY | O_TRUNC);
  wait_for_file_clock();
  write(plan, 0, "new");
  crash();
  put("plan", "");
  restart();
  EXPECT_EQ(get("plan"), "");
}

TEST_F(Rebooted, AnOlderVersionThatWasPutBackWithItsTimeStays) {
  put("report", "first");
  write(open("report"), 0, "third");
  crash();
  put("report", "older");
  fs::last_write_time(files() / "report", fs::file_time_type::clock::now() - 24h);
  restart();
  EXPECT_EQ(get("report"), "older");
}

TEST_F(Rebooted, ABackupOfTheVersionBeforeTheEditsStaysIfItIsPutBack) {
  for (const bool has_same_mount : {true, false}) {
    put("report", "original");
    ASSERT_TRUE(
        shell("touch -d yesterday server/files/report && cp -p server/files/report backup"));
    write(open("report", O_WRONLY | O_TRUNC), 0, "bad");
    has_same_mount ? kill() : crash();
    wait_for_file_clock();
    ASSERT_TRUE(shell("cp -p backup server/files/report"));
    restart();
    EXPECT_EQ(get("report"), "original");
    settle();
  }
}

TEST_F(Rebooted, AFileThatLostItsEditsAndWasThenRenamedOrLockedIsNoBackup) {
  for (const char* command : {"chmod 600 report", "ln report link", "mv report moved"}) {
    put("report", "original");
    const auto time = fs::last_write_time(files() / "report");
    const Handle report = open("report");
    write(report, 0, "answered");
    crash();
    put("report", "original");
    fs::last_write_time(files() / "report", time);
    ASSERT_TRUE(shell(fmt::format("cd server/files && {}", command)));
    restart();
    EXPECT_EQ(read(report), "answered") << command;
    settle();
  }
}

TEST_F(Rebooted, ALineThatWasEditedOutDoesNotComeBack) {
  for (const auto& [before, after] : {std::pair("one\n", "rewritten by hand\n"),
                                      {"", "rewritten by hand\n"},
                                      {"one\n", "one\n"}}) {
    put("log", before);
    append(open("log"), "two\n");
    crash();
    put("log", after);
    restart();
    EXPECT_EQ(get("log"), after);
  }
}

TEST_F(Rebooted, ALostAppendGoesAfterAnotherProgramsLaterOne) {
  put("log", "one\n");
  append(open("log"), "two\n");
  crash();
  lose_bytes("log", "one\n");
  std::ofstream(files() / "log", std::ios::app) << "theirs\n";
  restart();
  EXPECT_EQ(get("log"), "one\ntheirs\ntwo\n");
}

TEST_F(Rebooted, ALaterModeStaysAndLostBytesAreStillRedone) {
  write(open("report"), 0, "draft");
  ASSERT_EQ(ask(PERDURE_OP_SET_MODE, {0666}, {"report"}), 0);
  crash();
  lose_bytes("report", "");
  fs::permissions(files() / "report", fs::perms{0600});
  restart();
  EXPECT_EQ(describe_tree(files()).at("report"), "mode 100600, 1 links: draft");
}

TEST_F(Rebooted, AnEditBetweenTwoOfTheServersOwnStays) {
  const Handle table = open("table");
  write(table, 0, "aaaa");
  wait_for_file_clock();
  put("table", "bbbb");
  write(table, 4, "cccc");
  crash();
  restart();
  EXPECT_EQ(get("table"), "bbbbcccc");
}

TEST_F(Rebooted, AnEditStaysThoughTheServerWentOnWithOtherFiles) {
  const Handle other = open("other");
  write(open("report"), 0, "draft");
  wait_for_file_clock();
  put("report", "final");
  wait_for_file_clock();
  write(other, 0, "x");
  crash();
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("report"), "final");
}

TEST_F(Rebooted, WithNoTimesToGoByForeignBytesStillShow) {
  write(open("report"), 0, "draft");
  crash();
  put("report", "final");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("report"), "final");
}

TEST_F(Rebooted, ARedoIsNotTakenForAnotherProgramsEdit) {
  write(open("report"), 0, "draft");
  for (int count = 0; count < 3; ++count) {
    crash();
    lose_bytes("report", "");
    restart();
    EXPECT_EQ(get("report"), "draft");
  }
  crash();
  put("report", "final");
  restart();
  EXPECT_EQ(get("report"), "final");
}

TEST_F(Rebooted, RoomThatWasOnlyReservedIsNotTakenForAnotherProgramsEdit) {
  const Handle report = open("report");
  write(report, 0, "answered");
  wait_for_file_clock();
  ASSERT_EQ(call(report, PERDURE_OP_ALLOCATE, {0, 4}, {}).error(), 0);
  perform(report, PERDURE_OP_WRITE, {8192}, {"never"});
  crash();
  lose_bytes("report", "");
  restart();
  EXPECT_EQ(get("report"), "answered");
}

TEST_F(Rebooted, ATimeThatAPowerCutMayHaveLeftDoesNotCostAnsweredBytes) {
  const Handle other = open("other");
  write(open("report"), 0, "answered");
  write(other, 0, "x");
  crash();
  put("report", "");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("report"), "answered");
}

TEST_F(Rebooted, StrandedEditsSpareAFileThatWasEditedWhileItWasAway) {
  const Path away = scratch_.path() / "away";
  put("disk/report", "");
  const Handle report = open("disk/report");
  write(report, 0, "draft");
  crash();
  fs::rename(files() / "disk", away);
  restart();
  wait_for_file_clock();
  std::ofstream(away / "report") << "final";
  append(open("other"), "x");
  fs::rename(away, files() / "disk");
  EXPECT_EQ(read(report), "final");
}

TEST(SurvivingPieces, AreTheWrittenBytesThatTheEditsLeave) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  for (int round = 0; round < 500; ++round) {
    std::vector<storage::Edit> edits(random() % 8);
    std::string expected(40, '.');
    for (char letter = 'a'; storage::Edit & edit : edits) {
      const std::size_t offset = random() % 30;
      edit.intent.set_offset(static_cast<std::int64_t>(offset));
      if (random() % 6 == 0) {
        edit.intent.set_kind(storage::Intent::TRUNCATE);
        std::fill(expected.begin() + edit.intent.offset(), expected.end(), '.');
      } else {
        edit.intent.set_data(std::string(1 + random() % 10, letter++));
        expected.replace(offset, edit.intent.data().size(), edit.intent.data());
      }
    }
    std::string found(40, '.');
    for (const storage::Piece& piece : storage::surviving_pieces(edits)) {
      found.replace(piece.offset, piece.bytes.size(), piece.bytes);
    }
    ASSERT_EQ(found, expected);
  }
}

}  // namespace
}  // namespace perdure::testing
