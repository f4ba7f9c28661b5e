// The server dies with a change committed and unanswered, and another program makes a like one.

#include <fstream>
#include <thread>

#include "servers/storage/pinned/shared/markers.h"
#include "tests/storage/death.h"
#include "tests/storage/fixture.h"
#include "tests/storage/loop_disk.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;

class LookAlike : public StorageTest {
 protected:
  void commit_call(const Handle& handle, std::uint32_t code, Numbers numbers, Strings strings) {
    ASSERT_EQ(perform(handle, code, numbers, strings).error(), 0);
    commit();
  }
  void other_appends(std::string_view bytes) const {
    std::ofstream(files() / "log", std::ios::app) << bytes;
  }
  void die_at_append(bool is_made) {
    commit_call(open("log"), PERDURE_OP_APPEND, {}, {"parcel\n"});
    (is_made ? die_after : die_before)({"pwritev2"}, nullptr, [&] { apply(); });
    kill();
    wait_past_death();
  }
  std::vector<int> errors_after_restart() {
    restart();
    std::vector<int> errors;
    for (const kit::Outcome& outcome : std::exchange(overruled_, {})) {
      EXPECT_EQ(outcome.effect_unknown(), outcome.error() == EIO);
      errors.push_back(outcome.error());
    }
    return errors;
  }
};

TEST_F(LookAlike, AnothersFolderOrLinkIsNotTheCallers) {
  commit_call(root_, PERDURE_OP_MAKE_FOLDER, {0755}, {"folder"});
  fs::create_directory(files() / "folder");
  EXPECT_THAT(errors_after_restart(), ElementsAre(EEXIST));

  commit_call(root_, PERDURE_OP_SYMLINK, {}, {"link", "target"});
  fs::create_symlink("target", files() / "link");
  EXPECT_THAT(errors_after_restart(), ElementsAre(EEXIST));
  EXPECT_THAT(describe_tree(files()), ElementsAre(Key("folder"), Key("link")));
}

TEST_F(LookAlike, TheServersOwnFolderIsKnownWhateverIsPutIntoIt) {
  commit_call(root_, PERDURE_OP_MAKE_FOLDER, {0755}, {"folder"});
  apply();
  put("folder/theirs", "");
  EXPECT_THAT(errors_after_restart(), IsEmpty());
}

TEST_F(LookAlike, OrWhateverHasReplacedIt) {
  commit_call(root_, PERDURE_OP_MAKE_FOLDER, {0777}, {"folder"});
  apply();
  kill();
  fs::rename(files() / "folder", files() / "moved");
  ASSERT_EQ(::mkdir((files() / "folder").c_str(), 0700), 0);
  EXPECT_THAT(errors_after_restart(), IsEmpty());
  EXPECT_EQ(fs::status(files() / "folder").permissions(), fs::perms::owner_all);
}

TEST_F(LookAlike, AnothersEmptyFileIsNotTheCallers) {
  commit_call(root_, PERDURE_OP_OPEN, {O_RDWR | O_CREAT | O_EXCL, 0644}, {"claim"});
  put("claim", "");
  restart();
  ASSERT_EQ(overruled_.size(), 1);
  EXPECT_EQ(std::exchange(overruled_, {})[0].ByteSizeLong(), 0) << "it is run again";

  leave_unanswered(root_, PERDURE_OP_OPEN, {O_RDWR | O_CREAT | O_EXCL, 0644}, {"own"});
  fs::remove(files() / "own");
  put("own", "");
  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
}

TEST_F(LookAlike, AnothersRemovalOrRenameIsNotTakenForOneThatWasNeverTried) {
  put("token", "");
  commit_call(root_, PERDURE_OP_REMOVE, {0}, {"token"});
  fs::remove(files() / "token");
  EXPECT_THAT(errors_after_restart(), ElementsAre(ENOENT));

  put("job", "");
  commit_call(root_, PERDURE_OP_RENAME, {0}, {"job", "taken"});
  fs::rename(files() / "job", files() / "taken");
  EXPECT_THAT(errors_after_restart(), ElementsAre(ENOENT));
}

TEST_F(LookAlike, AChangeThatAnotherProgramHasUndoneIsNotMadeAgain) {
  const auto undo_after = [&](std::uint32_t code, Numbers numbers, Strings strings,
                              std::string_view undo) {
    const auto before = describe_tree(files());
    commit_call(root_, code, numbers, strings);
    apply();
    kill();
    ASSERT_TRUE(shell(fmt::format("cd server/files && {}", undo)));
    EXPECT_THAT(errors_after_restart(), IsEmpty()) << undo;
    EXPECT_EQ(describe_tree(files()), before) << undo;
  };
  put("data", "");
  fs::create_hard_link(files() / "data", files() / "twin");

  undo_after(PERDURE_OP_MAKE_FOLDER, {0755}, {"folder"}, "rmdir folder");
  undo_after(PERDURE_OP_SYMLINK, {}, {"link", "data"}, "rm link");
  undo_after(PERDURE_OP_OPEN, {O_RDWR | O_CREAT | O_EXCL, 0644}, {"claim"}, "rm claim");
  undo_after(PERDURE_OP_LINK, {}, {"data", "name"}, "rm name");
  undo_after(PERDURE_OP_RENAME, {0}, {"data", "moved"}, "mv moved data");
  undo_after(PERDURE_OP_REMOVE, {0}, {"data"}, "ln twin data");
}

TEST_F(LookAlike, AKillAtARenameIsJudgedOnADiskWithNoTimesOfAccess) {
  if (!enter_new_mount_namespace()) GTEST_SKIP() << "it needs root";
  kill();
  ASSERT_TRUE(
      shell("rm -r server && mkdir disk && mount -t tmpfs -o noatime tmpfs disk && "
            "mkdir disk/server"));
  serve({}, {}, scratch_.path() / "disk/server");
  put("job", "");
  commit_call(root_, PERDURE_OP_RENAME, {0}, {"job", "taken"});
  const auto come_first = [&] { fs::rename(files() / "job", files() / "taken"); };
  die_before({"renameat2"}, come_first, [&] { apply(); });
  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));

  commit_call(root_, PERDURE_OP_RENAME, {0}, {"taken", "done"});
  die_after({"renameat2"}, nullptr, [&] { apply(); });
  EXPECT_THAT(errors_after_restart(), IsEmpty());
  stop();
  EXPECT_TRUE(shell("umount -l disk"));
}

TEST_F(LookAlike, AnothersRecordWithZerosIsNotTakenForATornAppend) {
  const std::string theirs("par\0\0\0\0", 7);
  die_at_append(false);
  other_appends(theirs);

  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
  EXPECT_EQ(get("log"), theirs);
}

/// A change, and how another program undoes it and makes it.
struct Change {
  std::uint32_t code;
  std::int64_t number;
  std::string_view first;
  std::string_view second;
  std::string_view undo;
  std::string_view make;

  friend std::ostream& operator<<(std::ostream& out, const Change& change) {
    return out << change.make;
  }
};

/// What a crash leaves of the cache.
enum class Crash : std::uint8_t {
  kill,
  kill_and_new_namespace,
  cut_of_all,
  cut_but_for_the_journal
};

/// The root is on a disk of its own, with or without the server's folder, and a journal.
struct Setting {
  Crash crash;
  bool has_folder = true;
  bool has_journal = true;

  friend std::ostream& operator<<(std::ostream& out, const Setting& setting) {
    return out << static_cast<int>(setting.crash) << setting.has_folder << setting.has_journal;
  }
};

class EqualChange : public LookAlike,
                    public ::testing::WithParamInterface<std::tuple<Change, Setting>> {
 protected:
  /// Where the server dies.
  enum class Moment : std::uint8_t { committed, before_the_call, after_the_call, applied };

  void SetUp() override {
    if (!enter_new_mount_namespace() || !disk_.make(setting_.has_journal))
      GTEST_SKIP() << "it needs root, loop devices and mkfs.ext4";
  }
  void TearDown() override { kill(); }

  void begin_anew() {
    kill();
    ASSERT_TRUE(shell("rm -rf server disk/* && mkdir -p disk/files/empty disk/server"));
    ASSERT_TRUE(shell("cd disk/files && touch token && ln token twin"));
    serve(disk_.folder() / "files", {}, setting_.has_folder ? disk_.folder() / "server" : "");
    ::syncfs(open_file(disk_.folder(), O_RDONLY)->get());
    before_ = describe_tree(files());
  }
  void die(Moment moment) {
    begin_anew();
    commit_call(root_, change_.code, {change_.number, 0644}, {change_.first, change_.second});
    const auto cut = [&] {
      if (setting_.crash == Crash::cut_of_all) disk_.cut_power(Keeps::nothing);
      if (setting_.crash == Crash::cut_but_for_the_journal) disk_.cut_power(Keeps::the_journal);
    };
    if (moment == Moment::before_the_call || moment == Moment::after_the_call) {
      (moment == Moment::before_the_call ? die_before : die_after)({"linkat", "renameat2", "rmdir"},
                                                                   cut, [&] { apply(); });
    } else {
      if (moment == Moment::applied) {
        apply();
        kill();
      }
      cut();
    }
    kill();
    if (setting_.crash > Crash::kill_and_new_namespace) {
      ASSERT_TRUE(disk_.remount());
    } else if (setting_.crash == Crash::kill_and_new_namespace) {
      ASSERT_TRUE(enter_new_mount_namespace());
    }
  }
  [[nodiscard]] bool host_runs(std::string_view command) const {
    return shell(fmt::format("cd disk/files && {} 2>/dev/null", command));
  }
  /// An open that is run again finds the name taken.
  bool succeeds_after_restart() {
    restart();
    const std::vector<kit::Outcome> corrections = std::exchange(overruled_, {});
    return std::ranges::all_of(corrections, &kit::Outcome::has_opened);
  }

  const Change change_ = std::get<0>(GetParam());
  const Setting setting_ = std::get<1>(GetParam());
  LoopDisk disk_{scratch_.path() / "disk"};
  std::map<std::string, std::string> before_;
  static constexpr std::array moments{Moment::committed, Moment::before_the_call,
                                      Moment::after_the_call, Moment::applied};
};

TEST_P(EqualChange, ACrashAloneFailsNoCall) {
  for (const Moment moment : moments) {
    SCOPED_TRACE(static_cast<int>(moment));
    die(moment);
    // Only times can tell of a removal of a folder in which the disk's journal ends.
    if (setting_.crash != Crash::cut_but_for_the_journal || moment != Moment::after_the_call ||
        change_.first != "empty") {
      ASSERT_TRUE(host_runs("touch other && rm other"));
    }

    EXPECT_TRUE(succeeds_after_restart());
    ASSERT_TRUE(host_runs(change_.undo));
    EXPECT_EQ(describe_tree(files()), before_);
  }
}

TEST_P(EqualChange, OfTheHostAtOnceIsNeverTakenForTheServers) {
  for (const Moment moment : moments) {
    SCOPED_TRACE(static_cast<int>(moment));
    die(moment);
    const bool has_won = host_runs(change_.make);

    EXPECT_NE(succeeds_after_restart(), has_won);
  }
}

TEST_P(EqualChange, ThatTheHostHasUndoneIsNotMadeAgain) {
  for (const Moment moment : {Moment::after_the_call, Moment::applied}) {
    SCOPED_TRACE(static_cast<int>(moment));
    die(moment);
    wait_for_file_clock();
    // The power cut may have taken it.
    if (!host_runs(change_.undo)) continue;

    restart();
    EXPECT_EQ(describe_tree(files()), before_);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, EqualChange,
    ::testing::Combine(
        ::testing::Values(
            Change{PERDURE_OP_REMOVE, 0, "token", "", "ln twin token", "unlink token"},
            Change{PERDURE_OP_REMOVE, 1, "empty", "", "mkdir empty", "rmdir empty"},
            Change{PERDURE_OP_RENAME, 0, "token", "new", "mv new token", "mv token new"},
            Change{PERDURE_OP_LINK, 0, "token", "new", "unlink new", "ln token new"},
            Change{PERDURE_OP_MAKE_FOLDER, 0755, "new", "", "rmdir new", "mkdir new"},
            Change{PERDURE_OP_SYMLINK, 0, "new", "twin", "unlink new", "ln -s twin new"},
            Change{PERDURE_OP_OPEN, O_RDWR | O_CREAT | O_EXCL, "new", "", "unlink new",
                   "(set -C; : > new)"}),
        ::testing::Values(Setting{Crash::kill}, Setting{Crash::kill_and_new_namespace, false},
                          Setting{Crash::kill_and_new_namespace, true, false},
                          Setting{Crash::cut_of_all, false},
                          Setting{Crash::cut_but_for_the_journal})));

TEST_F(LookAlike, AListingOfTheServersFolderDoesNotMakeTheHostsRenameItsOwn) {
  put("job", "");
  commit_call(root_, PERDURE_OP_RENAME, {0}, {"job", "taken"});
  die_before({"renameat2"}, nullptr, [&] { apply(); });
  kill();
  ASSERT_TRUE(shell("ls -l server >/dev/null"));
  wait_past_death();
  fs::rename(files() / "job", files() / "taken");

  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
}

TEST_F(LookAlike, AChangeThatTheHostBeatIsNotTakenForMadeByThoseAfterIt) {
  for (const char* name : {"first", "second"}) put(name, "");
  perform(root_, PERDURE_OP_REMOVE, {0}, {"first"});
  commit_call(root_, PERDURE_OP_REMOVE, {0}, {"second"});
  fs::remove(files() / "first");
  apply();

  EXPECT_THAT(errors_after_restart(), ElementsAre(ENOENT));
}

TEST_F(LookAlike, WithNoMarksOnlyAChangeFromBeforeTheCrashIsTheServers) {
  for (const bool is_hosts : {false, true}) {
    put("token", "");
    perform(root_, PERDURE_OP_REMOVE, {0}, {"token"});
    if (is_hosts) {
      std::this_thread::sleep_for(2s);  // A reboot takes longer.
      wait_for_file_clock();
    }
    // Only its time differs. It comes first, so that a slow commit cannot make it late.
    fs::remove(files() / "token");
    commit();
    fs::remove(folder() / "attempts");
    EXPECT_EQ(errors_after_restart(), std::vector<int>(is_hosts ? 1 : 0, EIO));
  }
}

TEST_F(LookAlike, AnAppendThatWasNeverTriedIsMadeBesideItsTwin) {
  commit_call(open("log"), PERDURE_OP_APPEND, {}, {"parcel\n"});
  other_appends("parcel\n");
  EXPECT_THAT(errors_after_restart(), ElementsAre(0));
  EXPECT_EQ(get("log"), "parcel\nparcel\n");
}

TEST_F(LookAlike, AKillInAnAppendAloneFailsNoCall) {
  for (const bool is_made : {false, true}) {
    die_at_append(is_made);
    EXPECT_THAT(errors_after_restart(), IsEmpty());
  }
  EXPECT_EQ(get("log"), "parcel\nparcel\n");
}

TEST_F(LookAlike, TheHostsEqualAppendIsNotTakenForOneThatAKillPrevented) {
  for (const std::string theirs : {"parcel\n", "other\nparcel\n", "parcel\nother\n", "par"}) {
    put("log", "");
    die_at_append(false);
    other_appends(theirs);
    EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
    EXPECT_EQ(get("log"), theirs);
  }
}

TEST_F(LookAlike, NorIfTheClockHasBeenSetBack) {
  die_at_append(false);
  // As if they had been written by a clock that was an hour ahead.
  const Fd attempts = open_file(folder() / "attempts", O_RDWR).value();
  const std::int64_t marked_ns =
      Duration(std::chrono::system_clock::now().time_since_epoch() + 1h).count();
  ASSERT_TRUE(write_at(attempts.get(), offsetof(servers::storage::Marks, time_ns),
                       {reinterpret_cast<const char*>(&marked_ns), sizeof marked_ns}));
  other_appends("parcel\n");
  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
}

TEST_F(LookAlike, NorByASecondStart) {
  die_at_append(false);
  other_appends("parcel\n");
  wait_for_file_clock();
  die_in_start();
  overruled_.clear();
  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
}

TEST_F(LookAlike, NorIfItCameJustBefore) {
  commit_call(open("log"), PERDURE_OP_APPEND, {}, {"parcel\n"});
  other_appends("parcel\n");
  die_before({"pwritev2"}, nullptr, [&] { apply(); });
  EXPECT_THAT(errors_after_restart(), ElementsAre(0));
  EXPECT_EQ(get("log"), "parcel\nparcel\n");
}

TEST_F(LookAlike, NorIfAStartDiesBeforeItMakesTheAppend) {
  commit_call(open("log"), PERDURE_OP_APPEND, {}, {"parcel\n"});
  kill();
  other_appends("parcel\n");
  die_before({"pwritev2"}, nullptr, [&] { restart(); });
  EXPECT_THAT(errors_after_restart(), ElementsAre(0));
  EXPECT_EQ(get("log"), "parcel\nparcel\n");
}

TEST_F(LookAlike, AnAppendThatHasLandedIsKnownInANewMountNamespace) {
  leave_unanswered(open("log"), PERDURE_OP_APPEND, {}, {"parcel\n"});
  kill();
  if (!enter_new_mount_namespace()) GTEST_SKIP() << "it needs root";
  wait_past_death();
  other_appends("parcel\n");
  EXPECT_THAT(errors_after_restart(), IsEmpty());
  EXPECT_EQ(get("log"), "parcel\nparcel\n");
}

TEST_F(LookAlike, OnlyOneRenameWinsInACopyOfTheServersFolder) {
  for (int moment = 0; moment < 4; ++moment) {
    put("job", "");
    fs::remove(files() / "taken");
    commit_call(root_, PERDURE_OP_RENAME, {0}, {"job", "taken"});
    if (moment == 1) die_before({"renameat2"}, nullptr, [&] { apply(); });
    if (moment == 2) die_after({"renameat2"}, nullptr, [&] { apply(); });
    if (moment == 3) apply();
    kill();
    wait_past_death();
    ASSERT_TRUE(shell("mv server old && cp -a old server && rm -r old"));
    const bool has_won = shell("cd server/files && mv job taken 2>/dev/null");

    EXPECT_EQ(errors_after_restart(), std::vector<int>(has_won ? 1 : 0, EIO)) << moment;
    root_ = attach("").value();
  }
}

TEST_F(LookAlike, AnAppendThatMayBeTheEndOfAnothersLineHasAnUnknownEffect) {
  commit_call(open("log"), PERDURE_OP_APPEND, {}, {"parcel\n"});
  fs::remove(folder() / "attempts");
  other_appends("damaged parcel\n");
  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
  restart();
  EXPECT_EQ(get("log"), "damaged parcel\n");
}

TEST_F(LookAlike, AnAppendThatMovedIsFoundWhereItLanded) {
  commit_call(open("log"), PERDURE_OP_APPEND, {}, {"12"});
  other_appends("3120");
  apply();
  restart();
  ASSERT_EQ(overruled_.size(), 1);
  EXPECT_THAT(overruled_[0].numbers(), ElementsAre(4));
  EXPECT_EQ(get("log"), "312012");
}

using FullFolder = StorageTest;

TEST_F(FullFolder, FailsOnlyTheCallThatFindsNoRoom) {
  LoopDisk disk(scratch_.path() / "disk");
  if (!enter_new_mount_namespace() || !disk.make()) GTEST_SKIP() << "mounting needs root";
  ASSERT_TRUE(shell("mount -o remount,max_dir_size_kb=4 disk"));
  serve(disk.folder());
  for (int count = 0; count < 100 && overruled_.empty(); ++count) {
    ASSERT_EQ(ask(PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0644}, {fmt::format("{:0200}", count)}), 0);
    run_chores();
  }
  ASSERT_THAT(overruled_, ElementsAre(::testing::Property(&kit::Outcome::error, ENOSPC)));

  overruled_.clear();
  perform(root_, PERDURE_OP_MAKE_FOLDER, {0755}, {std::string(200, 'x')});
  commit();
  restart();
  EXPECT_THAT(overruled_, ElementsAre(::testing::Property(&kit::Outcome::error, ENOSPC)));
  kill();
}

}  // namespace
}  // namespace perdure::testing
