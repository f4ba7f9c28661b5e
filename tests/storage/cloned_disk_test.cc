// A file system and its clone have files with the same numbers, birth times and handles.

#include <sys/mount.h>
#include <sys/xattr.h>

#include "kit/sqlite/open.h"
#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

class ClonedDisk : public StorageTest {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(scratch_.path() / "root");
    if (!enter_new_mount_namespace() ||
        !shell("mkdir root/live root/snap seed && printf monday > seed/f && "
               "mkfs.ext4 -q -d seed live.img 4M >/dev/null && cp live.img snap.img") ||
        !mount("live") || !mount("snap")) {
      GTEST_SKIP() << "it needs root, loop devices and mkfs.ext4";
    }
    serve(scratch_.path() / "root");
  }
  void TearDown() override {
    kill();
    for (const char* disk : {"live", "snap"}) unmount(disk);
  }

  [[nodiscard]] bool mount(std::string_view disk) const {
    return shell(fmt::format("mount -o loop {0}.img root/{0}", disk));
  }
  void unmount(const char* disk) const { ::umount((scratch_.path() / "root" / disk).c_str()); }
  std::int64_t number_of(std::string_view path) {
    return call(root_, PERDURE_OP_STAT, {1}, {path}).numbers(0);
  }
};

TEST_F(ClonedDisk, TwinsStayApartEvenIfTheirDevicesChangePlaces) {
  const std::int64_t number = number_of("live/f");
  EXPECT_NE(number_of("snap/f"), number);
  const Handle snap = open("snap/f");
  const Handle live = open("live/f");
  append(live, " tuesday");
  kill();
  for (const char* disk : {"live", "snap"}) unmount(disk);
  ASSERT_TRUE(mount("snap") && mount("live"));
  restart();

  EXPECT_EQ(read(snap), "monday");
  EXPECT_EQ(read(live), "monday tuesday");
  EXPECT_EQ(open("live/f").id, live.id);
  EXPECT_EQ(number_of("live/f"), number);
}

TEST_F(ClonedDisk, AnEditWaitsForItsDiskAndDoesNotGoToTheTwin) {
  const Handle live = open("live/f");
  perform(live, PERDURE_OP_APPEND, {}, {" tuesday"});
  commit();
  kill();
  unmount("live");
  holder_.handle = HandleId{2};
  restart();
  EXPECT_EQ(read(open("snap/f")), "monday");
  EXPECT_TRUE(would_wait(live, PERDURE_OP_APPEND, {}, {" tuesday"}, HandleId{1}));
  restart();

  ASSERT_TRUE(mount("live"));
  EXPECT_EQ(read(open("live/f")), "monday tuesday");
  settle();
  EXPECT_THAT(overruled_, ::testing::IsEmpty());
}

TEST_F(ClonedDisk, ButNotOnceItsProcessHasEnded) {
  perform(open("live/f"), PERDURE_OP_APPEND, {}, {" tuesday"});
  commit();
  kill();
  unmount("live");
  restart();
  end_process();

  ASSERT_TRUE(mount("live"));
  restart();
  EXPECT_EQ(read(open("live/f")), "monday");
}

TEST_F(ClonedDisk, AnOldSnapshotIsRefusedThoughItsTopTakesNoAttribute) {
  constexpr uid_t user = 65533;
  const Hold be_root([] { EXPECT_EQ(::seteuid(0), 0); });
  const auto as_root = [&](std::string_view command) {
    kill();
    return ::seteuid(0) == 0 && shell(command) && ::seteuid(user) == 0;
  };
  ASSERT_TRUE(as_root(fmt::format("rm -r server && chown {} . root root/live/f", user)));
  for (const auto& [root, file] : {std::pair("root", "live/f"), std::pair("root/live", "f")}) {
    ASSERT_TRUE(as_root("fsfreeze -f root/live && cp live.img old.img; fsfreeze -u root/live"));
    wait_for_file_clock();
    serve(scratch_.path() / root);
    ASSERT_EQ(append(open(file, O_RDWR), " tuesday"), 0);
    end_process();

    ASSERT_TRUE(as_root("umount root/live && mount -o loop old.img root/live"));
    const Result<> started = try_restart();
    ASSERT_FALSE(started) << root;
    EXPECT_THAT(started.error().message, ::testing::HasSubstr("old snapshot"));

    ASSERT_TRUE(as_root("umount root/live && mount -o loop live.img root/live"));
    EXPECT_TRUE(try_restart()) << root;
  }
}

TEST_F(ClonedDisk, AFolderThatTheServerMayNoLongerEnterIsNoSignOfASnapshot) {
  constexpr uid_t user = 65533;
  const Hold be_root([] { EXPECT_EQ(::seteuid(0), 0); });
  const auto as_root = [&](std::string_view command) {
    return ::seteuid(0) == 0 && shell(command) && ::seteuid(user) == 0;
  };
  kill();
  ASSERT_TRUE(as_root(fmt::format("rm -r server && chown {} . && mkdir -m 777 root/live/a", user)));
  serve(scratch_.path() / "root/live");
  const Handle file = open("a/f");
  ASSERT_TRUE(as_root("chmod 700 root/live/a"));
  wait_for_file_clock();
  ASSERT_EQ(append(file, "confirmed"), 0);
  end_process();
  kill();

  EXPECT_TRUE(try_restart());
}

TEST_F(ClonedDisk, ABindMountThatHasGoneIsNoSignOfASnapshot) {
  constexpr uid_t user = 65533;
  const Hold be_root([] { EXPECT_EQ(::seteuid(0), 0); });
  const auto as_root = [&](std::string_view command) {
    kill();
    return ::seteuid(0) == 0 && shell(command) && ::seteuid(user) == 0;
  };
  ASSERT_TRUE(as_root(fmt::format(
      "rm -r server && chown {} . && cd root/live && mkdir -m 777 a b && mount --bind a b", user)));
  wait_for_file_clock();
  serve(scratch_.path() / "root/live");
  EXPECT_EQ(append(open("b/f"), "confirmed"), 0);
  end_process();
  ASSERT_TRUE(as_root("umount root/live/b"));

  EXPECT_TRUE(try_restart());
}

class MarkedDisk : public ClonedDisk {
 protected:
  /// Says whether a start accepts what this leaves in place of the disk.
  bool starts_after(std::string_view command) {
    kill();
    EXPECT_TRUE(shell(command)) << command;
    return try_restart().has_value();
  }
  bool starts_with(std::string_view image, std::string_view then = "true") {
    return starts_after(
        fmt::format("umount root/live && mount -o loop {}.img root/live && {}", image, then));
  }
  void confirm_write(std::string_view path) {
    wait_for_file_clock();
    ASSERT_EQ(append(open(path), "confirmed"), 0);
    end_process();
  }
  void take_snapshot(std::string_view image) {
    ASSERT_TRUE(shell(
        fmt::format("fsfreeze -f root/live && cp live.img {}.img; fsfreeze -u root/live", image)));
  }
  void make_other_disk() { ASSERT_TRUE(shell("mkfs.ext4 -q other.img 4M >/dev/null")); }
};

TEST_F(MarkedDisk, HasItsPlaceTakenByNoOtherButAnExactCopy) {
  make_other_disk();
  confirm_write("live/f");
  ASSERT_TRUE(shell("cp -a root/live saved"));

  EXPECT_FALSE(starts_with("other"));
  ASSERT_TRUE(starts_after("cp -a saved/. root/live/"));

  confirm_write("live/f");
  EXPECT_FALSE(starts_with("live")) << "it lacks the write to its copy";
  EXPECT_TRUE(starts_with("other"));
}

TEST_F(MarkedDisk, IsAwaitedBesideAnotherUntilItIsGivenUp) {
  make_other_disk();
  confirm_write("live/f");
  ASSERT_TRUE(starts_after("umount root/live"));
  ASSERT_TRUE(shell("mount -o loop other.img root/live"));
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_STAT, {1}, {"live/f"}));

  wait_for_file_clock();
  ASSERT_TRUE(shell("umount root/live && touch root/live/gone"));
  confirm_write("live/new");
  EXPECT_TRUE(starts_after("mount -o loop other.img root/live"));
}

TEST_F(MarkedDisk, ThatWasUnmountedUnderTheServerKeepsItsPlaceUntilItIsGivenUp) {
  make_other_disk();
  confirm_write("live/f");
  ASSERT_TRUE(shell("umount -l root/live"));
  stop();
  restart();
  EXPECT_FALSE(starts_after("mount -o loop other.img root/live"));

  ASSERT_TRUE(starts_after("umount root/live && rmdir root/live"));
  EXPECT_TRUE(starts_after("mkdir root/live && mount -o loop other.img root/live"));
}

TEST_F(MarkedDisk, IsAwaitedInACopyOfTheRootThoughItsMountPointHasAFile) {
  confirm_write("live/f");
  stop();
  ASSERT_TRUE(shell("umount root/live root/snap && touch root/live/stray"));
  wait_for_file_clock();
  ASSERT_TRUE(starts_after("mv root old && cp -a old root"));
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_STAT, {1}, {"live/f"}));
  restart();
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_STAT, {1}, {"live/f"}));

  ASSERT_TRUE(mount("live"));
  EXPECT_EQ(read(open("live/f")), "mondayconfirmed");
}

TEST_F(MarkedDisk, OfAWholeHostMayBeSwappedForAnother) {
  make_other_disk();
  serve("/");
  confirm_write((scratch_.path() / "root/live/f").relative_path().native());
  EXPECT_TRUE(starts_with("other"));
}

TEST_F(MarkedDisk, WhoseTopTakesNoMarkHasOneOnAFolderBelow) {
  take_snapshot("older");
  wait_for_file_clock();
  ASSERT_TRUE(shell("mkdir root/live/books && chattr +i root/live"));
  take_snapshot("old");
  confirm_write("live/books/balance");

  EXPECT_FALSE(starts_with("older"));
  EXPECT_FALSE(starts_with("old"));
  EXPECT_FALSE(starts_after("chattr -i root/live && touch root/live root/live/books"));
  EXPECT_TRUE(starts_with("live"));
  EXPECT_TRUE(starts_after("chattr -i root/live && mv root/live/books root/live/archive"));
  EXPECT_TRUE(starts_after("mkdir root/live/books"));
}

TEST_F(MarkedDisk, WhoseTopTakesNoMarkIsToldFromATouchedSnapshotByTheFileThatWasChanged) {
  ASSERT_TRUE(shell("chattr +i root/live"));
  take_snapshot("old");
  confirm_write("live/f");

  EXPECT_FALSE(starts_with("old", "chattr -i root/live && touch root/live/new"));
  EXPECT_TRUE(starts_with("live", "chattr -i root/live && touch root/live/new"));
  EXPECT_TRUE(starts_after("rm root/live/f"));
}

TEST_F(MarkedDisk, OfAWholeHostIsToldFromATouchedSnapshotToo) {
  serve("/");
  ASSERT_TRUE(shell("mkdir root/live/books"));
  take_snapshot("old");
  confirm_write((scratch_.path() / "root/live/books/new").relative_path().native());

  EXPECT_FALSE(starts_with("old", "touch root/live/new"));
  EXPECT_TRUE(starts_with("live"));
}

// rsync removes the marks, and puts back older files or none.
TEST_F(MarkedDisk, OfAWholeHostMayLoseItsMarksAndTheFileThatWasChanged) {
  serve("/");
  ASSERT_TRUE(shell("mkdir root/live/books && cp -a root/live saved"));
  confirm_write((scratch_.path() / "root/live/books/new").relative_path().native());
  const Path top = scratch_.path() / "root/live";
  std::array<char, 256> mark{};
  ASSERT_GT(::listxattr(top.c_str(), mark.data(), mark.size()), 0);
  ASSERT_EQ(::removexattr(top.c_str(), mark.data()), 0);

  EXPECT_TRUE(starts_after("mv root/live/books/new root/live/books/newer"));
  EXPECT_TRUE(starts_after("mv root/live/books root/live/later && cp -a saved/books root/live"));
  EXPECT_TRUE(starts_after("rm -r root/live/books"));
}

TEST_F(MarkedDisk, ThatHasNoAttributesHasAHiddenFile) {
  ASSERT_TRUE(shell("umount root/live && mount -t ramfs ramfs root/live"));
  confirm_write("live/f");
  ASSERT_TRUE(shell("cp -a root/live saved"));
  confirm_write("live/f");

  EXPECT_TRUE(starts_after("true"));
  EXPECT_FALSE(starts_after("cp -a saved/. root/live/"));
}

TEST_F(ClonedDisk, AnOldSnapshotBelowTheRootIsRefusedUntilARebind) {
  const auto use = [&](std::string_view image) {
    unmount("live");
    ASSERT_TRUE(shell(fmt::format("mount -o loop {}.img root/live", image)));
  };
  const auto would_wait_for_it = [&] {
    return would_wait(root_, PERDURE_OP_STAT, {1}, {"live/f"});
  };
  const std::vector<std::function<void()>> changes{
      [&] { append(open("live/f"), " tuesday"); },
      [&] { ask(PERDURE_OP_RENAME, {0}, {"live/f", "live/g"}); }};
  for (const auto& change : changes) {
    ASSERT_TRUE(shell("fsfreeze -f root/live && cp live.img old.img; fsfreeze -u root/live"));
    change();
    answer();
    end_process();
    kill();

    use("old");
    const Result<> started = try_restart();
    ASSERT_FALSE(started);
    EXPECT_THAT(started.error().message, ::testing::HasSubstr("old snapshot"));
    kill();

    unmount("live");
    restart();
    use("old");
    EXPECT_TRUE(would_wait_for_it());
    use("live");
    EXPECT_FALSE(would_wait_for_it());
  }

  kill();
  use("old");
  ASSERT_TRUE(start_unadmitted(true));
  restart();
}

TEST_F(ClonedDisk, ADiskThatGetsSavedFilesBackIsNoSnapshot) {
  const Handle file = open("live/f");
  append(file, " tuesday");
  answer();
  ASSERT_TRUE(shell("cp -a root/live saved"));
  append(file, " friday");
  answer();
  end_process();
  ASSERT_TRUE(shell("rm saved/f && cp -a saved/. root/live/"));

  EXPECT_FALSE(would_wait(root_, PERDURE_OP_STAT, {1}, {"live/f"}));
  kill();
  EXPECT_TRUE(try_restart());
}

TEST_F(ClonedDisk, AServerOfTheWholeHostTellsCopiedMarksFromASnapshot) {
  const Path top = scratch_.path() / "root/live";
  const std::string file = (top / "f").relative_path();
  serve("/");
  wait_for_file_clock();
  ASSERT_EQ(append(open(file, O_RDWR), " tuesday"), 0);
  end_process();
  kill();

  unmount("live");
  ASSERT_TRUE(shell("umount root/snap && mount -o loop snap.img root/live"));
  EXPECT_FALSE(try_restart());
  kill();
  unmount("live");
  ASSERT_TRUE(mount("live"));
  wait_for_file_clock();
  std::array<char, 256> mark{};
  ASSERT_GT(::listxattr(top.c_str(), mark.data(), mark.size()), 0);
  ASSERT_EQ(::removexattr(top.c_str(), mark.data()), 0);
  ASSERT_TRUE(try_restart());

  ASSERT_EQ(append(open(file, O_RDWR), " friday"), 0);
  answer();
  wait_for_file_clock();
  std::array<char, 256> later{};
  ASSERT_GT(::listxattr(top.c_str(), later.data(), later.size()), 0);
  ASSERT_EQ(::removexattr(top.c_str(), later.data()), 0);
  ASSERT_EQ(::setxattr(top.c_str(), mark.data(), "", 0, 0), 0);
  restart();
  EXPECT_EQ(read(open(file, O_RDWR)), "monday tuesday friday");
}

TEST_F(ClonedDisk, ASnapshotInPlaceOfADiskWithNoMarkIsNotTakenForIt) {
  const auto swap_disks = [&] {
    kill();
    using kit::sqlite::Database;
    Database::open(kit::sqlite::database_file(folder()), Database::Mode::read_write)
        .value()
        ->script("DELETE FROM disk_marks");
    for (const char* disk : {"live", "snap"}) unmount(disk);
    ASSERT_TRUE(shell("mv live.img was && mv snap.img live.img && mv was snap.img") &&
                mount("live"));
    restart();
  };
  const Handle live = open("live/f");
  wait_for_file_clock();
  append(live, " tuesday");
  wait_for_file_clock();

  swap_disks();
  EXPECT_EQ(append(live, " thursday"), ESTALE);
  EXPECT_EQ(append(open("live/f"), " again"), 0);
  stop();
  restart();
  EXPECT_EQ(read(live), "ESTALE");
  EXPECT_EQ(get("live/f"), "monday again");

  swap_disks();
  EXPECT_EQ(read(live), "ESTALE");
  EXPECT_EQ(get("live/f"), "monday tuesday");
}

TEST_F(ClonedDisk, AnOldSnapshotOfTheRootIsRefusedUntilARebind) {
  const auto use = [&](std::string_view image) {
    unmount("live");
    ASSERT_TRUE(shell(fmt::format("mount -o loop {}.img root/live", image)));
  };
  const std::vector<std::function<void()>> changes{
      [&] { append(open("f"), " tuesday"); }, [&] { ask(PERDURE_OP_RENAME, {0}, {"f", "g"}); }};
  serve(scratch_.path() / "root/live");
  for (const auto& change : changes) {
    ASSERT_TRUE(shell("fsfreeze -f root/live && cp live.img old.img; fsfreeze -u root/live"));
    change();
    answer();
    end_process();
    kill();

    use("old");
    const Result<> started = try_restart();
    ASSERT_FALSE(started);
    EXPECT_THAT(started.error().message, ::testing::HasSubstr("old snapshot"));
    kill();
    use("live");
    restart();
  }

  kill();
  use("old");
  ASSERT_TRUE(start_unadmitted(true));
  restart();
}

TEST_F(ClonedDisk, ARootThatGetsSavedFilesBackIsNoSnapshot) {
  serve(scratch_.path() / "root/live");
  const Handle file = open("f");
  append(file, " tuesday");
  ASSERT_TRUE(shell("cp -a root/live saved"));
  append(file, " friday");
  end_process();
  kill();
  ASSERT_TRUE(shell("rm saved/f && cp -a saved/. root/live/"));

  EXPECT_TRUE(try_restart());
}

TEST_F(ClonedDisk, ThatIsFullTearsNoWriteOverAHole) {
  const std::string old(64 << 10, 'o');
  const Handle file = open("live/sparse");
  ASSERT_EQ(append(file, old), 0);
  ASSERT_EQ(call(file, PERDURE_OP_TRUNCATE, {1 << 20}, {""}).error(), 0);
  // This takes all that is free, and keeps it past the file's end.
  ASSERT_FALSE(shell("fallocate -n -o 2M -l 8M root/live/sparse 2>/dev/null"));

  EXPECT_EQ(call(file, PERDURE_OP_WRITE, {0}, {std::string(1 << 20, 'n')}).error(), ENOSPC);
  EXPECT_TRUE(get("live/sparse").starts_with(old));
}

TEST_F(ClonedDisk, ButChangesOnADiskBelowTheRootDoNotMakeItLookOld) {
  ASSERT_TRUE(shell("mkdir root/live/below && mount --bind root/snap root/live/below"));
  serve(scratch_.path() / "root/live");
  perform(root_, PERDURE_OP_RENAME, {0}, {"f", "g"});
  leave_unanswered(root_, PERDURE_OP_OPEN, {O_WRONLY | O_CREAT, 0644}, {"below/new"});
  answer();

  EXPECT_TRUE(try_restart());
  kill();
  unmount("live/below");
}

TEST_F(ClonedDisk, RemovingATwinLeavesTheOthersHandleAndLocksAlone) {
  const Handle live = open("live/f");
  const Handle snap = open("snap/f");
  EXPECT_EQ(call(live, PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  EXPECT_EQ(call(snap, PERDURE_OP_LOCK, {2, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"snap/f"}), 0);
  append(live, " tuesday");
  EXPECT_EQ(get("live/f"), "monday tuesday");
  EXPECT_EQ(read(snap), "monday");
}

TEST_F(ClonedDisk, TwoMountsOfOneFileSystemShowOneFile) {
  ASSERT_TRUE(shell("mount --bind root/live root/snap"));
  EXPECT_EQ(number_of("snap/f"), number_of("live/f"));
  EXPECT_EQ(open("snap/f").id, open("live/f").id);
  kill();
  unmount("snap");
}

}  // namespace
}  // namespace perdure::testing
