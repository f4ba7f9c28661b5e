// Release 0.2.0 answered an edit before it synced the file. A start must make every such edit, and
// undo nothing that another program has done since.

#include <sys/stat.h>

#include <fstream>
#include <random>

#include "kit/sqlite/open.h"
#include "legacy/servers/edits.h"
#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
namespace storage = servers::storage;
using ::testing::_;
using ::testing::ElementsAre;
using ::testing::Pair;

/// Its edits kill the server, and leave its folder as that release would have.
class OldLog : public StorageTest {
 protected:
  using Intent = storage::Intent;

  /// Opens the file for these edits, whose server must be running.
  void hold(const std::string& name) { handles_[name] = open(name); }
  void write(const std::string& name, std::int64_t offset, std::string_view bytes) {
    edit(name, Intent::WRITE, offset, bytes);
  }
  void add(const std::string& name, std::string_view bytes) {
    if (!handles_.contains(name)) hold(name);
    edit(name, Intent::APPEND, std::ssize(get(name)), bytes);
  }
  void cut(const std::string& name, std::int64_t size) { edit(name, Intent::TRUNCATE, size, ""); }
  void edit(const std::string& name, Intent::Kind kind, std::int64_t offset, std::string_view bytes,
            mode_t mode = 0) {
    if (!handles_.contains(name)) hold(name);
    if (!left_) stop();
    const storage::Inode file = storage::Inode::at(files() / name).value();
    Intent intent;
    intent.set_kind(kind);
    intent.set_object(handles_[name].id);
    intent.set_offset(offset);
    intent.set_data(std::string(bytes));
    intent.set_mode(mode);
    intent.set_cache_epoch(file.cache_epoch());
    describe(file, get(name), intent);
    const std::int64_t number = log(intent);

    ASSERT_TRUE(storage::apply_edit(intent, file));
    const storage::Status status = file.status().value();
    left_ = {number, storage::to_ns(status.stx_mtime), storage::to_ns(status.stx_ctime)};
    const std::pair<storage::Progress::Marks, storage::TimesLeft> marks{{.applied = number},
                                                                        *left_};
    std::ofstream(folder() / "applied").write(reinterpret_cast<const char*>(&marks), sizeof marks);
  }

  void restart() {
    left_.reset();
    StorageTest::restart();
  }
  void restart_forgetting_what_was_applied() {
    fs::remove(folder() / "applied");
    restart();
  }

  std::map<std::string, Handle> handles_;

 private:
  void describe(const storage::Inode& file, const std::string& old, Intent& intent) const {
    const storage::Status& status = file.first_status();
    Intent::Found& found = *intent.mutable_found();
    found.set_size(std::ssize(old));
    found.set_modified_ns(storage::to_ns(status.stx_mtime));
    found.set_changed_ns(storage::to_ns(status.stx_ctime));
    found.set_mode(status.stx_mode);
    found.set_owner(status.stx_uid);
    found.set_group(status.stx_gid);
    found.set_links(status.stx_nlink);
    if (!left_) found.set_digest(storage::digest_if_small(file, std::ssize(old)).value());
    if (intent.offset() < std::ssize(old) && intent.kind() != Intent::SET_MODE) {
      intent.set_replaced(
          old.substr(intent.offset(), is_write(intent) ? intent.data().size() : 4096));
    }
    if (is_write(intent) && end_of(intent) > std::ssize(old)) intent.set_preceding(old);
  }

  /// The batch also records the times that the last one left.
  std::int64_t log(const Intent& intent) {
    using kit::sqlite::Database;
    const auto database =
        Database::open(kit::sqlite::database_file(folder()), Database::Mode::read_write).value();
    database->run("UPDATE home SET stopped = 0");
    database->run("UPDATE versions SET version = 4 WHERE owner = 'storage'");
    if (left_) {
      database->run("UPDATE intents SET modified = ?, changed = ? WHERE number = ?",
                    left_->modified_ns, left_->changed_ns, left_->number);
    }
    database->run("INSERT INTO intents (object, ring_start, ring_end, intent) VALUES (?, 0, 0, ?)",
                  intent.object(), kit::sqlite::Blob{intent.SerializeAsString()});
    EXPECT_TRUE(database->status());
    fs::remove(folder() / "attempts");
    return database->last_row_id();
  }

  /// By the last edit since the server ran.
  std::optional<storage::TimesLeft> left_;
};

TEST_F(OldLog, LeavesForeignBytesWhereItAddedItsOwnWhateverTheTimeSays) {
  hold("table");
  add("log", "ours");
  write("table", 0, "ours");
  for (const char* name : {"log", "table"}) lose_bytes(name, "edited");
  restart();
  EXPECT_EQ(get("log"), "edited");
  EXPECT_EQ(get("table"), "edited");
}

TEST_F(OldLog, IsRedoneOnceAndThenForgotten) {
  add("plan", "one ");
  add("plan", "two");
  fs::resize_file(files() / "plan", 1);
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("plan"), "one two");

  lose_bytes("plan", "");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("plan"), "");
}

TEST_F(OldLog, ARedoThatDiedIsNotTakenForAnotherProgramsEdit) {
  add("plan", "one ");
  add("plan", "two");
  lose_bytes("plan", "");
  fs::remove(folder() / "applied");
  for (int deaths = 0; deaths < 2; ++deaths) {
    wait_for_file_clock();
    die_in_start();
    ASSERT_EQ(get("plan"), "one two");
    lose_bytes("plan", "");
  }
  restart();
  EXPECT_EQ(get("plan"), "one two");
}

class OldLogAndRebind : public OldLog {
 protected:
  void SetUp() override {
    fs::create_directory(scratch_.path() / "root");
    serve(scratch_.path() / "root");
    hold("other");
    wait_for_file_clock();
    add("plan", "confirmed");
  }
  void lose_it_and_rebind() {
    lose_bytes("plan", "");
    fs::remove(folder() / "applied");
    ASSERT_TRUE(start_unadmitted(true));
  }
};

TEST_F(OldLogAndRebind, SavesALastWriteWhoseTimesWereNotRecorded) {
  lose_it_and_rebind();
  EXPECT_THAT(describe_tree(folder() / "superseded"),
              ElementsAre(Pair(_, ::testing::HasSubstr("confirmed"))));
}

TEST_F(OldLogAndRebind, StillRedoesWhatNobodyHasOverwritten) {
  add("other", "x");
  lose_it_and_rebind();
  EXPECT_EQ(get("plan"), "confirmed");
}

class Stranded : public OldLog {
 protected:
  /// A power cut takes the last write, and the server starts before the folder is mounted.
  void SetUp() override {
    serve();
    put("disk/plan", "");
    add("disk/plan", "acknowledged");
    fs::resize_file(files() / "disk/plan", 0);
    fs::rename(files() / "disk", away_);
    restart_forgetting_what_was_applied();
    // Other work, which moves the log on.
    append(open("other"), "x");
    for (int count = 0; count < 12; ++count) run_chores();
    restart();
  }

  const Path away_ = scratch_.path() / "away";
};

TEST_F(Stranded, EditsAreMadeBeforeAHandleReachesTheirFile) {
  fs::rename(away_, files() / "disk");
  EXPECT_EQ(call(handles_["disk/plan"], PERDURE_OP_APPEND, {}, {"!"}).numbers(0), 12);
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("disk/plan"), "acknowledged!");
}

TEST_F(Stranded, OrWhereverACallFindsIt) {
  close(handles_["disk/plan"]);
  fs::rename(away_, files() / "elsewhere");
  EXPECT_EQ(read(open("elsewhere/plan")), "acknowledged");
}

TEST_F(Stranded, OrWithNoCallAtAll) {
  fs::rename(away_, files() / "disk");
  settle();
  EXPECT_EQ(get("disk/plan"), "acknowledged");
}

TEST_F(Stranded, OrAtTheNextStartAndNeverAgain) {
  kill();
  fs::rename(away_, files() / "disk");
  restart();
  EXPECT_EQ(get("disk/plan"), "acknowledged");
  lose_bytes("disk/plan", "");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("disk/plan"), "");
}

class Rebooted : public OldLog {
 protected:
  void SetUp() override {
    if (!enter_new_mount_namespace()) GTEST_SKIP() << "it needs the right to mount";
    serve();
  }
  void crash() {
    kill();
    ASSERT_TRUE(enter_new_mount_namespace());
    wait_for_file_clock();
  }
};

TEST_F(Rebooted, AnEditedFileIsLeftAloneAndTheServersBytesAreSavedPrivately) {
  put("report", "old");
  cut("report", 0);
  write("report", 0, "draft");
  crash();
  put("report", "a week of edits");
  restart();
  restart();
  EXPECT_EQ(get("report"), "a week of edits");
  EXPECT_THAT(describe_tree(folder() / "superseded"),
              ElementsAre(Pair(_, "mode 100600, 1 links: draft")));
}

TEST_F(Rebooted, AnEmptiedFileStaysEmpty) {
  add("log", "line\n");
  crash();
  put("log", "");
  restart();
  EXPECT_EQ(get("log"), "");
}

TEST_F(Rebooted, ACutThatTheMountFinishedIsNotAnotherPrograms) {
  for (const std::string kept : {"", "the "}) {
    put("plan", "the old plan");
    cut("plan", std::ssize(kept));
    const auto marked = fs::last_write_time(files() / "plan");
    write("plan", std::ssize(kept), "new plan");
    crash();
    fs::last_write_time(folder() / "applied", marked);
    fs::resize_file(files() / "plan", kept.size());
    restart();
    EXPECT_EQ(get("plan"), kept + "new plan");
  }
}

TEST_F(Rebooted, ButOneIsIfTheDiskShowsThatTheServersOwnHadEnded) {
  put("plan", "old");
  cut("plan", 0);
  wait_for_file_clock();
  write("plan", 0, "new");
  crash();
  put("plan", "");
  restart();
  EXPECT_EQ(get("plan"), "");
}

TEST_F(Rebooted, AnOlderVersionThatWasPutBackWithItsTimeStays) {
  put("report", "first");
  write("report", 0, "third");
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
    cut("report", 0);
    write("report", 0, "bad");
    has_same_mount ? kill() : crash();
    wait_for_file_clock();
    ASSERT_TRUE(shell("cp -p backup server/files/report"));
    restart();
    EXPECT_EQ(get("report"), "original");
  }
}

TEST_F(Rebooted, AFileThatLostItsEditsAndWasThenRenamedOrLockedIsNoBackup) {
  for (const char* command : {"chmod 600 report", "ln report link", "mv report moved"}) {
    put("report", "original");
    const auto time = fs::last_write_time(files() / "report");
    write("report", 0, "answered");
    crash();
    put("report", "original");
    fs::last_write_time(files() / "report", time);
    ASSERT_TRUE(shell(fmt::format("cd server/files && {}", command)));
    restart();
    EXPECT_EQ(read(handles_.extract("report").mapped()), "answered") << command;
  }
}

TEST_F(Rebooted, ALineThatWasEditedOutDoesNotComeBack) {
  for (const auto& [before, after] : {std::pair("one\n", "rewritten by hand\n"),
                                      {"", "rewritten by hand\n"},
                                      {"one\n", "one\n"}}) {
    put("log", before);
    add("log", "two\n");
    crash();
    put("log", after);
    restart();
    EXPECT_EQ(get("log"), after);
  }
}

TEST_F(Rebooted, ALostAppendGoesAfterAnotherProgramsLaterOne) {
  put("log", "one\n");
  add("log", "two\n");
  crash();
  lose_bytes("log", "one\n");
  std::ofstream(files() / "log", std::ios::app) << "theirs\n";
  restart();
  EXPECT_EQ(get("log"), "one\ntheirs\ntwo\n");
}

TEST_F(Rebooted, ALaterModeStaysAndLostBytesAreStillRedone) {
  write("report", 0, "draft");
  edit("report", Intent::SET_MODE, 0, "", 0666);
  crash();
  lose_bytes("report", "");
  fs::permissions(files() / "report", fs::perms{0600});
  restart();
  EXPECT_EQ(describe_tree(files()).at("report"), "mode 100600, 1 links: draft");
}

TEST_F(Rebooted, AnEditStaysThoughTheServerWentOnWithOtherFiles) {
  hold("other");
  write("report", 0, "draft");
  wait_for_file_clock();
  put("report", "final");
  wait_for_file_clock();
  write("other", 0, "x");
  crash();
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("report"), "final");
}

TEST_F(Rebooted, WithNoTimesToGoByForeignBytesStillShow) {
  write("report", 0, "draft");
  crash();
  put("report", "final");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("report"), "final");
}

TEST_F(Rebooted, ATimeThatAPowerCutMayHaveLeftDoesNotCostAnsweredBytes) {
  hold("other");
  write("report", 0, "answered");
  write("other", 0, "x");
  crash();
  put("report", "");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("report"), "answered");
}

TEST_F(Rebooted, StrandedEditsSpareAFileThatWasEditedWhileItWasAway) {
  const Path away = scratch_.path() / "away";
  put("disk/report", "");
  write("disk/report", 0, "draft");
  crash();
  fs::rename(files() / "disk", away);
  restart();
  wait_for_file_clock();
  std::ofstream(away / "report") << "final";
  append(open("other"), "x");
  fs::rename(away, files() / "disk");
  EXPECT_EQ(read(handles_["disk/report"]), "final");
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
