// The server dies with a change committed and unanswered, and another program makes a like one.

#include <fstream>
#include <thread>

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

TEST_F(LookAlike, AFolderThatReplacedTheServersOwnLeavesTheEffectUnknown) {
  commit_call(root_, PERDURE_OP_MAKE_FOLDER, {0755}, {"folder"});
  apply();
  kill();
  fs::rename(files() / "folder", files() / "moved");
  fs::create_directory(files() / "folder");
  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
}

TEST_F(LookAlike, AnothersEmptyFileFailsOnlyAnExclusiveCreate) {
  commit_call(root_, PERDURE_OP_OPEN, {O_RDWR | O_CREAT | O_EXCL, 0644}, {"claim"});
  put("claim", "");
  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));

  commit_call(root_, PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0644}, {"log"});
  put("log", "theirs");
  EXPECT_THAT(errors_after_restart(), ElementsAre(0)) << "it is run again";
}

TEST_F(LookAlike, AnothersRemovalOrRenameIsNotTakenForOneThatWasNeverTried) {
  put("token", "");
  commit_call(root_, PERDURE_OP_REMOVE, {0}, {"token"});
  fs::remove(files() / "token");
  EXPECT_THAT(errors_after_restart(), ElementsAre(ENOENT));

  put("job", "");
  commit_call(root_, PERDURE_OP_RENAME, {0}, {"job", "taken"});
  fs::rename(files() / "job", files() / "taken");
  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
}

TEST_F(LookAlike, AChangeThatAnotherProgramHasUndoneIsNotMadeAgain) {
  const auto undo_after = [&](std::uint32_t code, Numbers numbers, Strings strings,
                              std::string_view undo) {
    const auto before = describe_tree(files());
    commit_call(root_, code, numbers, strings);
    apply();
    kill();
    ASSERT_TRUE(shell(fmt::format("cd server/files && {}", undo)));
    EXPECT_EQ(errors_after_restart(), std::vector<int>(code == PERDURE_OP_REMOVE ? 1 : 0, EIO))
        << undo;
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

TEST_F(LookAlike, NorOneThatTheServerDiedInMaking) {
  put("data", "");
  const auto take_after = [&](std::uint32_t code, Numbers numbers, Strings strings) {
    commit_call(root_, code, numbers, strings);
    lose_what_follows({"linkat", "renameat2"}, folder() / "traces", [&] { apply(); });
    kill();
    wait_for_file_clock();
    ASSERT_TRUE(fs::remove(files() / "entry"));
    EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
    EXPECT_THAT(describe_tree(files()), ElementsAre(Key("data")));
  };

  take_after(PERDURE_OP_MAKE_FOLDER, {0755}, {"entry"});
  take_after(PERDURE_OP_SYMLINK, {}, {"entry", "data"});
  take_after(PERDURE_OP_OPEN, {O_RDWR | O_CREAT | O_EXCL, 0644}, {"entry"});
  take_after(PERDURE_OP_LINK, {}, {"data", "entry"});
}

/// A change that leaves no mark of its author, and how another program undoes it and makes it.
struct Anonymous {
  std::uint32_t code;
  std::string_view undo;
  std::string_view make;

  friend std::ostream& operator<<(std::ostream& out, const Anonymous& change) {
    return out << change.make;
  }
};

class EqualChange : public LookAlike, public ::testing::WithParamInterface<Anonymous> {
 protected:
  void commit_it() {
    put("token", "");
    fs::create_hard_link(files() / "token", files() / "twin");
    commit_call(root_, GetParam().code, {0}, {"token", "taken"});
  }
  void host_runs(std::string_view command) const {
    ASSERT_TRUE(shell(fmt::format("cd server/files && {}", command)));
  }
  void die_in_it() {
    commit_it();
    lose_what_follows({"linkat", "renameat2", "unlinkat"}, folder() / "traces", [&] { apply(); });
    kill();
  }
};

TEST_P(EqualChange, IsNotTakenForOneThatTheServerDiedBeginning) {
  die_in_it();
  host_runs(GetParam().undo);
  std::this_thread::sleep_for(2ms);
  wait_for_file_clock();
  host_runs(GetParam().make);

  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
}

TEST_P(EqualChange, NorForOneThatItBeat) {
  commit_it();
  host_runs(GetParam().make);
  apply();

  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
}

TEST_P(EqualChange, NorForOneThatAPowerCutTook) {
  commit_it();
  kill();
  if (!enter_new_mount_namespace()) GTEST_SKIP() << "a new mount namespace needs root";
  std::this_thread::sleep_for(1s);  // A reboot takes longer.
  wait_for_file_clock();
  host_runs(GetParam().make);

  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
}

TEST_P(EqualChange, IsNotMadeAgainIfItWasUndoneAfterAPowerCut) {
  commit_it();
  const auto before = describe_tree(files());
  apply();
  kill();
  if (!enter_new_mount_namespace()) GTEST_SKIP() << "a new mount namespace needs root";
  wait_for_file_clock();
  host_runs(GetParam().undo);

  EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
  EXPECT_EQ(describe_tree(files()), before);
}

TEST_P(EqualChange, ButOtherWorkInItsFolderDoesNotStopItsRedo) {
  commit_it();
  kill();
  if (!enter_new_mount_namespace()) GTEST_SKIP() << "a new mount namespace needs root";
  wait_for_file_clock();
  put("other", "");

  EXPECT_THAT(errors_after_restart(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, EqualChange,
    ::testing::Values(Anonymous{PERDURE_OP_REMOVE, "ln twin token", "rm token"},
                      Anonymous{PERDURE_OP_RENAME, "mv taken token", "mv token taken"},
                      Anonymous{PERDURE_OP_LINK, "rm taken", "ln token taken"}));

TEST_F(LookAlike, ANewEntryThatWasTakenAwayAfterAPowerCutIsNotMadeAgain) {
  if (!enter_new_mount_namespace()) GTEST_SKIP() << "a new mount namespace needs root";
  restart();
  const auto take_after = [&](std::uint32_t code, Numbers numbers, Strings strings) {
    commit_call(root_, code, numbers, strings);
    apply();
    kill();
    ASSERT_TRUE(enter_new_mount_namespace());
    wait_for_file_clock();
    ASSERT_TRUE(fs::remove(files() / "entry"));
    EXPECT_THAT(errors_after_restart(), ElementsAre(EIO));
    EXPECT_THAT(describe_tree(files()), IsEmpty());
  };

  take_after(PERDURE_OP_MAKE_FOLDER, {0755}, {"entry"});
  take_after(PERDURE_OP_SYMLINK, {}, {"entry", "data"});
  take_after(PERDURE_OP_OPEN, {O_RDWR | O_CREAT | O_EXCL, 0644}, {"entry"});
}

TEST_F(LookAlike, AnAppendThatWasNeverTriedIsMadeBesideItsTwin) {
  commit_call(open("log"), PERDURE_OP_APPEND, {}, {"parcel\n"});
  other_appends("parcel\n");
  EXPECT_THAT(errors_after_restart(), ElementsAre(0));
  EXPECT_EQ(get("log"), "parcel\nparcel\n");
}

TEST_F(LookAlike, AnAppendThatMayBeTheEndOfAnothersLineHasAnUnknownEffect) {
  commit_call(open("log"), PERDURE_OP_APPEND, {}, {"parcel\n"});
  fs::remove(folder() / "traces");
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
