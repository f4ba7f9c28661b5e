#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;
using Storage = StorageTest;

TEST_P(AnyVolume, AppendsInOneBatchLandOneAfterAnother) {
  const Handle log = open("log");
  const Handle again = open("log");
  EXPECT_EQ(perform(log, PERDURE_OP_WRITE, {2}, {"ab"}).numbers(0), 4);
  EXPECT_EQ(perform(again, PERDURE_OP_APPEND, {}, {"cd"}).numbers(0), 4);
  EXPECT_EQ(get("log"), "") << "nothing shows before the commit";
  EXPECT_EQ(read(log), std::string("\0\0abcd", 6));
}

TEST_P(AnyVolume, AReadOrAnOpenSeesTheEarlierWritesOfItsOwnBatch) {
  put("plan", "012345");
  const Handle plan = open("plan");
  const Handle other = open("other");
  perform(plan, PERDURE_OP_WRITE, {0}, {"ab"});
  perform(plan, PERDURE_OP_WRITE, {2}, {"XY"});
  perform(other, PERDURE_OP_WRITE, {0}, {"unrelated"});
  perform(plan, PERDURE_OP_WRITE, {7}, {"end"});
  EXPECT_EQ(perform(root_, PERDURE_OP_OPEN, {O_RDONLY}, {"plan"}).numbers(3), 10);
  EXPECT_EQ(get("plan"), "012345") << "all of that was one batch";
  EXPECT_EQ(perform(plan, PERDURE_OP_READ, {1, 8}, {}).strings(0), std::string("bXY45\0en", 8));
}

TEST_F(Storage, AnEditWaitsOnlyForThoseThatItOverlaps) {
  put("plan", "012345");
  const Handle plan = open("plan");
  const Handle other = open("other");
  leave_unanswered(plan, PERDURE_OP_WRITE, {2}, {"ab"});

  EXPECT_FALSE(would_wait(plan, PERDURE_OP_WRITE, {0}, {"XY"}));
  EXPECT_FALSE(would_wait(plan, PERDURE_OP_APPEND, {}, {"XY"}));
  EXPECT_FALSE(would_wait(plan, PERDURE_OP_READ, {0, 6}, {}));
  EXPECT_FALSE(would_wait(other, PERDURE_OP_TRUNCATE, {0}, {""}));
  EXPECT_TRUE(would_wait(plan, PERDURE_OP_WRITE, {3}, {"XY"}));
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_OPEN, {O_WRONLY | O_TRUNC}, {"plan"}));
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_END_PROCESS, {}, {}));
}

TEST_F(Storage, NoAppendOvertakesACutThatWaitsForTheFile) {
  const Handle log = open("log");
  leave_unanswered(log, PERDURE_OP_APPEND, {}, {"one"});
  ASSERT_TRUE(would_wait(log, PERDURE_OP_TRUNCATE, {0}, {""}));

  EXPECT_TRUE(would_wait(log, PERDURE_OP_APPEND, {}, {"two"}, HandleId{3}));
  EXPECT_EQ(append(log, "two"), 0) << "the cut's caller has gone";
}

TEST_F(Storage, IndependentChangesOfNamesShareABatch) {
  put("old", "1");
  put("stale", "2");
  perform(root_, PERDURE_OP_OPEN, {O_CREAT | O_WRONLY, 0644}, {"new"});
  perform(root_, PERDURE_OP_RENAME, {0}, {"old", "renamed"});
  perform(root_, PERDURE_OP_REMOVE, {0}, {"stale"});
  EXPECT_THAT(tree(), ElementsAre(Key("old"), Key("stale")));

  EXPECT_EQ(perform(root_, PERDURE_OP_OPEN, {O_RDONLY}, {"renamed"}).error(), 0);

  EXPECT_THAT(tree(), ElementsAre(Key("new"), Key("renamed")));
}

TEST_F(Storage, LargeWritesAreRedoneFromEveryLapOfTheRing) {
  constexpr std::int64_t piece = 1'000'000;
  const Handle film = open("film");
  std::string bytes = random_bytes(piece);
  // One write is always in the log, so the ring never starts over.
  for (int count = 0; count < 150; ++count) {
    if (count > 0) apply();
    bytes[0] = static_cast<char>(count);
    ASSERT_EQ(perform(film, PERDURE_OP_WRITE, {count % 2 * piece}, {bytes}).error(), 0);
    commit();
  }
  EXPECT_LT(fs::file_size(folder() / "server.db-wal"), piece);
  EXPECT_GT(fs::file_size(folder() / "payloads"), 100 * piece);

  restart_forgetting_what_was_applied();

  EXPECT_TRUE(get("film").substr(piece) == bytes);
  EXPECT_LE(fs::file_size(folder() / "payloads"), 8 << 20);
}

TEST_F(Storage, ADamagedPayloadIsNeverRedone) {
  leave_unanswered(open("film"), PERDURE_OP_APPEND, {}, {std::string(100'000, 'x')});
  std::fstream(folder() / "payloads", std::ios::in | std::ios::out) << 'y';

  EXPECT_EQ(try_restart().error().code, EBADMSG);
}

TEST_P(AnyVolume, OtherUsersCannotReadItsDatabaseInAFolderThatIsOpenToThem) {
  append(open("plan"), "secret");

  for (const char* name : {"server.db", "server.db-wal", "server.db-shm"}) {
    EXPECT_EQ(fs::status(folder() / name).permissions() & ~fs::perms::owner_all, fs::perms::none)
        << name;
  }
}

TEST_P(AnyVolume, AnUndoneBatchLeavesNoTrace) {
  const Handle log = open("log");
  perform(log, PERDURE_OP_APPEND, {}, {"lost"});
  roll_back();
  perform(root_, PERDURE_OP_OPEN, {O_CREAT | O_WRONLY, 0644}, {"new"});
  roll_back();
  perform(root_, PERDURE_OP_REMOVE, {0}, {"log"});
  roll_back();
  EXPECT_EQ(call(log, PERDURE_OP_APPEND, {}, {"kept"}).numbers(0), 0);
  EXPECT_THAT(tree(), ElementsAre(::testing::Pair("log", "mode 100644, 1 links: kept")));
}

TEST_F(Storage, AnsweredWritesAreNeverRedone) {
  append(open("plan"), "ours");
  lose_bytes("plan", "");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("plan"), "");
}

TEST_F(Storage, AKilledServerDoesNotUndoAnotherProgramsLaterEdit) {
  append(open("plan", O_WRONLY | O_CREAT | O_TRUNC), "ours");
  put("plan", "edited");
  restart();
  EXPECT_EQ(get("plan"), "edited");
}

TEST_F(Storage, ARedoneRemovalSparesALaterFileOfThatName) {
  put("plan", "first");
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"plan"}), 0);
  put("plan", "second");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("plan"), "second");
}

TEST_P(AnyVolume, ARedoneCreateDescribesTheFileThatItLeaves) {
  kit::Outcome told = perform(root_, PERDURE_OP_OPEN, {O_WRONLY | O_CREAT, 0644}, {"plan"});
  commit();
  restart();
  if (!overruled_.empty()) told = overruled_.back();
  const Handle created = handle_of(told);
  EXPECT_EQ(append(created, "one"), 0);
  EXPECT_EQ(read(created), "EBADF");
  close(created);
  settle();

  const kit::Outcome later = call(root_, PERDURE_OP_OPEN, {O_RDONLY}, {"plan"});
  EXPECT_EQ(later.numbers(0), told.numbers(0)) << "the inode's number";
  EXPECT_EQ(handle_of(later).id, created.id);
  EXPECT_EQ(read(handle_of(later)), "one");
}

TEST_F(Storage, AHandleNeverReachesAnotherProgramsLaterFile) {
  const Handle plan = open("plan");
  restart();
  fs::remove(files() / "plan");
  put("plan", "theirs");
  EXPECT_EQ(append(plan, "ours"), ESTALE);
  EXPECT_EQ(get("plan"), "theirs");
}

TEST_F(Storage, AHandleFollowsAFileThatAnotherProgramMoves) {
  put("old/log", "a");
  const Handle log = open("old/log");
  fs::rename(files() / "old", files() / "new");
  append(log, "b");
  restart();
  fs::rename(files() / "new/log", files() / "new/log.1");
  put("new/log", "fresh");
  append(log, "c");
  EXPECT_EQ(get("new/log.1"), "abc");
}

TEST_F(Storage, TheLinkThatKeepsAnOpenFileIsNotCountedUnderItsOtherNames) {
  open("first");
  fs::create_hard_link(files() / "first", files() / "second");
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"first"}), 0);

  EXPECT_EQ(call(root_, PERDURE_OP_STAT, {1}, {"second"}).numbers(2), 1);
}

TEST_F(Storage, AnUnlinkedFileOnAnotherFileSystemLastsUntilItsLastHandleCloses) {
  const Path elsewhere = "/dev/shm" / scratch_.path().filename();
  ASSERT_TRUE(fs::create_directory(elsewhere));
  const Hold clean_up([&] { fs::remove_all(elsewhere); });
  serve(elsewhere);
  const Handle one = open("scratch");
  const Handle other = open("scratch");
  append(one, "before ");
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"scratch"}), 0);
  EXPECT_THAT(describe_tree(elsewhere), IsEmpty());
  append(one, "after");
  close(one);
  restart_forgetting_what_was_applied();
  settle();
  EXPECT_EQ(read(other), "before after");
  EXPECT_EQ(call(other, PERDURE_OP_STAT, {1}, {""}).numbers(2), 0);
  close(other);
  EXPECT_THAT(describe_tree(folder() / "kept"), IsEmpty());
}

TEST_F(Storage, AnUnlinkedFileOnAnotherFileSystemIsFoundUnderANameThatNoCallerHasUsed) {
  const Path elsewhere = "/dev/shm" / scratch_.path().filename();
  ASSERT_TRUE(fs::create_directories(elsewhere / "backup/monday"));
  const Hold clean_up([&] { fs::remove_all(elsewhere); });
  serve(elsewhere);
  const Handle plan = open("plan");
  fs::create_hard_link(elsewhere / "plan", elsewhere / "backup/monday/plan");
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"plan"}), 0);
  stop();
  restart();

  EXPECT_EQ(append(plan, "still one file"), 0);
  EXPECT_EQ(get("backup/monday/plan"), "still one file");
}

TEST_F(Storage, AFileOnAnotherFileSystemHasOneNumberWhetherListedOrUnlinked) {
  const Path elsewhere = "/dev/shm" / scratch_.path().filename();
  ASSERT_TRUE(fs::create_directory(elsewhere));
  const Hold clean_up([&] { fs::remove_all(elsewhere); });
  serve(elsewhere);
  const kit::Outcome made = call(root_, PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0644}, {"scratch"});
  const std::int64_t number = made.numbers(0);
  EXPECT_EQ(call(root_, PERDURE_OP_STAT, {1}, {"scratch"}).numbers(0), number);
  EXPECT_EQ(call(root_, PERDURE_OP_LIST, {}, {""}).strings(0).substr(1, sizeof number),
            std::string_view(reinterpret_cast<const char*>(&number), sizeof number));

  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"scratch"}), 0);

  EXPECT_EQ(call(handle_of(made), PERDURE_OP_STAT, {1}, {""}).numbers(0), number);
  restart();
  EXPECT_EQ(call(handle_of(made), PERDURE_OP_STAT, {1}, {""}).numbers(0), number);
}

TEST_F(Storage, FilesOfTwoFileSystemsNeverShareANumber) {
  if (::unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "it needs the right to mount";
  ASSERT_EQ(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  fs::create_directory(scratch_.path() / "disks");
  serve(scratch_.path() / "disks");
  const Hold unmount([&] {
    for (const char* disk : {"a", "b"}) ::umount2((files() / disk).c_str(), MNT_DETACH);
  });
  for (const Path disk : {"a", "b"}) {
    fs::create_directory(files() / disk);
    ASSERT_EQ(::mount("disk", (files() / disk).c_str(), "tmpfs", 0, nullptr), 0);
    put(disk / "plan", disk.native());
  }

  EXPECT_NE(call(root_, PERDURE_OP_STAT, {1}, {"a/plan"}).numbers(0),
            call(root_, PERDURE_OP_STAT, {1}, {"b/plan"}).numbers(0));
}

TEST_F(Storage, AProgramCanBeRunOnceItIsClosedEvenInTheBatchOfItsLastWrite) {
  const Handle script =
      handle_of(call(root_, PERDURE_OP_OPEN, {O_WRONLY | O_CREAT, 0755}, {"run"}));
  perform(script, PERDURE_OP_APPEND, {}, {"#!/bin/sh\n"});
  close(script);
  EXPECT_TRUE(shell("server/files/run"));
}

TEST_F(Storage, ATouchTakesItsTimeFromTheClockOfTheWrites) {
  const Handle data = open("data");
  close(open("stamp"));
  const auto time_of = [&](const char* name) {
    return std::filesystem::last_write_time(files() / name);
  };

  for (const std::int64_t callers_time : {std::int64_t{1}, INT64_MAX / 2}) {
    append(data, "x");
    ASSERT_EQ(ask(PERDURE_OP_SET_TIMES, {1, callers_time, callers_time, 1}, {"stamp"}), 0);
    EXPECT_LE(time_of("data"), time_of("stamp"));
    append(data, "x");
    EXPECT_GE(time_of("data"), time_of("stamp"));
  }
}

TEST_F(Storage, NothingCanBeMadeInARemovedFolder) {
  serve("/");
  const std::string gone = (scratch_.path() / "gone").relative_path();
  ASSERT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0755}, {gone}), 0);
  const Handle handle = open(gone, O_RDONLY | O_DIRECTORY);
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {1}, {gone}), 0);
  restart();
  EXPECT_EQ(call(handle, PERDURE_OP_MAKE_FOLDER, {0755}, {"inner"}).error(), ENOENT);
}

TEST_P(AnyVolume, RightsFollowTheOpenFlags) {
  put("plan", "text");
  const Handle reader = open("plan", O_RDONLY);
  EXPECT_EQ(append(reader, "x"), EBADF);
  EXPECT_EQ(call(reader, PERDURE_OP_TRUNCATE, {0}, {""}).error(), EINVAL);
  EXPECT_EQ(call(reader, PERDURE_OP_OPEN, {O_RDWR}, {""}).error(), EACCES);
  EXPECT_EQ(read(open("plan", O_WRONLY)), "EBADF");
  EXPECT_EQ(read(open("plan", O_PATH)), "EBADF");
  EXPECT_EQ(read(reader), "text");
}

TEST_P(AnyVolume, AHandleKeepsItsRightsWhenTheModeForbidsThem) {
  const Handle plan = handle_of(call(root_, PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 04400}, {"plan"}));
  restart();
  EXPECT_EQ(append(plan, "text"), 0);
  EXPECT_EQ(tree().at("plan"), "mode 100400, 1 links: text");
}

TEST_P(AnyVolume, NoPathLeavesTheHandlesFolder) {
  put("secret", "outside");
  put("mine/plan", "inside");
  ASSERT_EQ(ask(PERDURE_OP_SYMLINK, {}, {"mine/up", ".."}), 0);
  const Handle mine = attach("/mine").value();
  for (const std::string& path : {std::string("../secret"), std::string("plan/../../secret"),
                                  (files() / "secret").string(), std::string("plan\0x", 6)}) {
    EXPECT_EQ(call(mine, PERDURE_OP_OPEN, {O_RDONLY}, {path}).error(), EINVAL) << path;
  }
  EXPECT_EQ(call(mine, PERDURE_OP_OPEN, {O_RDONLY}, {"up/secret"}).error(), ELOOP);
  EXPECT_FALSE(attach("mine/up"));
  EXPECT_FALSE(attach(".."));
}

TEST_P(AnyVolume, ALinkIsHandedBackForTheCallerToFollow) {
  put("plan", "text");
  ASSERT_EQ(ask(PERDURE_OP_SYMLINK, {}, {"link", "target"}), 0);
  const kit::Outcome detour = call(root_, PERDURE_OP_RENAME, {0}, {"plan", "./link/plan"});
  EXPECT_EQ(detour.error(), ELOOP);
  EXPECT_THAT(detour.numbers(), ElementsAre(6, 1));
  EXPECT_THAT(detour.strings(), ElementsAre("target"));
  EXPECT_EQ(call(root_, PERDURE_OP_READ_LINK, {}, {"link"}).strings(0), "target");
  EXPECT_TRUE(S_ISLNK(call(root_, PERDURE_OP_STAT, {0}, {"link"}).numbers(1)));
  EXPECT_THAT(call(root_, PERDURE_OP_OPEN, {O_NOFOLLOW}, {"link"}).numbers(), IsEmpty());
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_CREAT | O_EXCL}, {"link"}), EEXIST);
}

TEST_F(Storage, TheSitesOwnFilesAreOutOfReach) {
  fs::create_directory(scratch_.path() / "etc");
  std::ofstream(scratch_.path() / "etc/key") << "old";
  serve(scratch_.path(), {scratch_.path() / "etc/key", scratch_.path() / "later"});
  ASSERT_TRUE(replace_file(scratch_.path() / "etc/key", "rotated"));
  put("decoy", "");
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_RDONLY}, {"etc/key"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_RDONLY}, {"server/server.db"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_LINK, {}, {"etc/key", "copy"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_RENAME, {0}, {"decoy", "etc/key"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_RENAME, {0}, {"etc", "moved"}), EBUSY);
  EXPECT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0755}, {"later"}), EACCES);
  EXPECT_FALSE(attach("server"));
}

TEST_F(Storage, TheKernelsFileSystemsAreNotServed) {
  serve("/");
  EXPECT_EQ(ask(PERDURE_OP_STAT, {1}, {"proc/version"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_RDONLY}, {"dev/null"}), ENXIO);
}

TEST_P(AnyVolume, ImpossibleSizesAreRefusedBeforeTheCommit) {
  const Handle plan = open("plan");
  EXPECT_EQ(call(plan, PERDURE_OP_WRITE, {-1}, {"x"}).error(), EINVAL);
  EXPECT_EQ(call(plan, PERDURE_OP_WRITE, {INT64_MAX}, {"x"}).error(), EINVAL);
  EXPECT_EQ(call(plan, PERDURE_OP_TRUNCATE, {-1}, {""}).error(), EINVAL);
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_CREAT}, {std::string(256, 'n')}), ENAMETOOLONG);
  EXPECT_THAT(tree(), ElementsAre(Key("plan")));
}

TEST_F(Storage, AFolderDoesNotMoveWhereItsOpenFileWouldBeLost) {
  const std::string name(250, 'n');
  std::string deep = name;
  for (; (files() / deep).native().size() + name.size() < PATH_MAX - 10; deep += "/" + name)
    ASSERT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0755}, {deep}), 0);
  ASSERT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0755}, {"top"}), 0);
  ASSERT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0755}, {"top/" + name}), 0);
  const Handle log = open("top/" + name + "/" + name);

  EXPECT_EQ(ask(PERDURE_OP_RENAME, {0}, {"top", deep}), ENAMETOOLONG);
  restart();
  EXPECT_EQ(append(log, "line"), 0);
}

TEST_F(Storage, ASteadyReadIsOfOneVersion) {
  constexpr std::int64_t size = 1 << 20;
  put("table", std::string(size, '-'));
  const Handle table = open("table");
  const std::jthread mover(
      [fd = open_file(files() / "table", O_WRONLY).value()](const std::stop_token& stop) {
        for (std::int64_t place = 0; !stop.stop_requested(); place = size - 1 - place) {
          EXPECT_TRUE(write_at(fd.get(), place, "x"));
          std::this_thread::sleep_for(1ms);
          EXPECT_TRUE(write_at(fd.get(), place, "-"));
        }
      });

  for (int answers = 0; answers < 300;) {
    const kit::Outcome read = call(table, PERDURE_OP_READ, {0, size, 1}, {});
    if (read.error() == EAGAIN) continue;
    ASSERT_EQ(read.error(), 0);
    ++answers;
    ASSERT_FALSE(read.strings(0).starts_with('x') && read.strings(0).ends_with('x'));
  }
}

TEST_F(Storage, AFullDiskRefusesAChangeWhole) {
  const Path small = scratch_.path() / "small";
  fs::create_directory(small);
  if (::unshare(CLONE_NEWNS) != 0 || ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, "") != 0 ||
      ::mount("tmpfs", small.c_str(), "tmpfs", 0, "size=1m") != 0) {
    GTEST_SKIP() << "a small disk needs the right to mount";
  }
  const Hold unmount([&] { ::umount2(small.c_str(), MNT_DETACH); });
  serve(small);
  const Handle log = open("log");
  const std::string most(900 << 10, 'x');
  EXPECT_EQ(perform(log, PERDURE_OP_APPEND, {}, {most}).error(), 0);
  EXPECT_EQ(append(log, most), ENOSPC);
  EXPECT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0755}, {"new"}), ENOSPC);
  EXPECT_EQ(get("log").size(), most.size());
  perform(log, PERDURE_OP_WRITE, {std::ssize(most) - 1}, {'y' + most});
  EXPECT_THAT(call(log, PERDURE_OP_WRITE, {0}, {"x"}).numbers(), ElementsAre(most.size()));
  EXPECT_TRUE(get("log") == most);
  EXPECT_EQ(call(log, PERDURE_OP_TRUNCATE, {0}, {""}).error(), 0);
  EXPECT_EQ(append(log, most), 0);
}

TEST_F(Storage, ALongFolderIsListedInPagesInNameOrder) {
  std::vector<std::string> names;
  for (int index = 0; index < 3000; ++index)
    put(names.emplace_back(fmt::format("{:0250}", index)), "");
  std::vector<std::string> listed;
  int pages = 0;
  for (bool more = true; more; ++pages) {
    const auto page = call(root_, PERDURE_OP_LIST, {}, {listed.empty() ? "" : listed.back()});
    more = page.numbers(0) == 1;
    for (std::size_t at = 0; at < page.strings(0).size(); at += 10 + listed.back().size()) {
      listed.emplace_back(page.strings(0).c_str() + at + 9);
    }
  }
  EXPECT_EQ(listed, names);
  EXPECT_EQ(pages, 2);
}

TEST_F(Storage, ManyHandlesNeedFewDescriptors) {
  std::vector<Handle> handles;
  for (int index = 0; index < 2500; ++index) {
    put(std::to_string(index), "");
    handles.push_back(
        handle_of(perform(root_, PERDURE_OP_OPEN, {O_RDWR}, {std::to_string(index)})));
  }
  for (const Handle& handle : handles) perform(handle, PERDURE_OP_APPEND, {}, {"x"});
  EXPECT_EQ(read(handles.front()), "x");
  EXPECT_LT(std::distance(fs::directory_iterator("/proc/self/fd"), {}), 2100);
}

}  // namespace
}  // namespace perdure::testing
