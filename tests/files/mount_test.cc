#include <gmock/gmock.h>
#include <sys/stat.h>

#include "tests/files/process.h"

namespace perdure::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;

TEST(Mount, AWriteReturnsOnceItsBytesAreThere) {
  Process process({"/data"});
  const int file = process.open("/data/f", O_WRONLY | O_CREAT).value();

  ASSERT_TRUE(process.write(file, "route"));

  EXPECT_EQ(read_file(process.shared() / "f").value(), "route");
}

TEST(Mount, AFailedWriteGivesItsOwnErrorAndLeavesNoTrace) {
  Process process({"/data"});
  const int file = process.open("/data/f", O_WRONLY | O_CREAT).value();
  process.outside.storage.fail_writes_with(ENOSPC);

  EXPECT_EQ(error_of(process.write(file, "lost")), ENOSPC);

  process.outside.storage.fail_writes_with(0);
  EXPECT_EQ(error_of(process.sync(file)), 0);
  EXPECT_EQ(error_of(process.write(file, "kept")), 0);
  EXPECT_EQ(error_of(process.close(file)), 0);
  EXPECT_EQ(read_file(process.shared() / "f").value(), "kept");
  EXPECT_THAT(process.outside.reports, ElementsAre());
}

TEST(Mount, BigTransfersAreSplitAndJoined) {
  Process process({"/data"});
  const std::string bytes = process.outside.read_random((3 << 20) + 5);

  ASSERT_TRUE(process.write_whole("/data/f", bytes));

  EXPECT_TRUE(process.read_whole("/data/f").value() == bytes);
}

TEST(Mount, AnAppendLandsAfterAnotherWritersBytes) {
  Process process({"/data"});
  const int file = process.open("/data/f", O_WRONLY | O_CREAT | O_APPEND).value();
  ASSERT_TRUE(write_all(open_file(process.shared() / "f", O_WRONLY)->get(), "theirs "));

  ASSERT_TRUE(process.write(file, "ours"));

  EXPECT_EQ(process.seek(file, 0, SEEK_CUR).value(), 11);
  EXPECT_EQ(read_file(process.shared() / "f").value(), "theirs ours");
}

TEST(Mount, AStaleFileStaysStaleButCanBeOpenedAgain) {
  Process process({"/data"});
  ASSERT_TRUE(process.write_whole("/data/f", "kept"));
  const int old = process.open("/data/f", O_RDONLY).value();

  process.outside.storage.make_handles_stale();

  EXPECT_EQ(error_of(process.read(old, 4)), ESTALE);
  EXPECT_EQ(process.read_whole("/data/f").value(), "kept");
  EXPECT_EQ(error_of(process.read(old, 4)), ESTALE);
}

TEST(Mount, AnotherFolderOfItsNameDoesNotBecomeTheMount) {
  Process process({"/data"});
  ASSERT_TRUE(process.enter("/data"));
  const Path archive = process.shared().parent_path() / "archive";
  std::filesystem::rename(process.shared(), archive);
  std::filesystem::create_directory(process.shared());

  process.outside.storage.make_handles_stale();

  EXPECT_EQ(error_of(process.write_whole("result", "first")), ESTALE);
  EXPECT_EQ(error_of(process.write_whole("/data/result", "first")), ESTALE);
  EXPECT_TRUE(std::filesystem::is_empty(process.shared()));
  std::filesystem::rename(archive, process.shared());
  EXPECT_TRUE(process.write_whole("result", "first"));
}

TEST(Mount, NothingIsLeftOpenOrRememberedOnceFilesAreClosed) {
  Process process({"/data"});
  ASSERT_TRUE(process.write_whole("/data/f", "text"));
  ASSERT_TRUE(process.list("/data"));
  ASSERT_FALSE(process.open("/data/missing", O_RDONLY));

  process.answer_all();

  EXPECT_EQ(process.outside.storage.open_handles(), 1) << "the root";
  EXPECT_EQ(process.outside.calls_remembered(), 0);
}

TEST(Mount, APathWithoutLinksTakesOneCall) {
  Process process({"/data"});
  std::filesystem::create_directories(process.shared() / "a/b/c");
  ASSERT_TRUE(process.stat("/data"));
  const std::size_t before = process.outside.calls_started();

  ASSERT_TRUE(process.open("/data/a/b/c/f", O_WRONLY | O_CREAT));

  EXPECT_EQ(process.outside.calls_started(), before + 1);
}

TEST(Mount, ACallInFlightIsNotRepeatedWhenAnotherThreadChangesTheWorkingFolder) {
  Process process({"/data"});
  ASSERT_TRUE(process.make_folder("/data/other"));
  ASSERT_TRUE(process.enter("/data"));
  const auto make = [&](const auto& caller) {
    return process.vfs().make_folder(caller, {"new"}, 0777);
  };
  ASSERT_EQ(error_of(process.try_on_other_thread(make)), files::blocked_code);

  ASSERT_TRUE(process.enter("other"));
  process.answer_all();

  EXPECT_TRUE(process.try_on_other_thread(make));
  EXPECT_THAT(process.list("/data").value(), ElementsAre("new", "other"));
  EXPECT_THAT(process.list("/data/other").value(), ElementsAre());
}

TEST(Mount, AnOpenFolderIsStillItselfAfterSomeoneElseRenamesIt) {
  Process process({"/data"});
  ASSERT_TRUE(process.make_folder("/data/in"));
  const int folder = process.open("/data/in", O_RDONLY | O_DIRECTORY).value();
  std::filesystem::rename(process.shared() / "in", process.shared() / "out");
  std::filesystem::create_directory(process.shared() / "in");

  ASSERT_TRUE(process.open("f", O_WRONLY | O_CREAT, folder));

  EXPECT_TRUE(std::filesystem::exists(process.shared() / "out/f"));
}

TEST(Mount, AWorkingFolderServesWhileItsServerIsOfTheFirstRelease) {
  Process process({"/data"});
  process.outside.storage.knows_only_names = true;
  ASSERT_TRUE(process.make_folder("/data/inner"));
  ASSERT_TRUE(process.enter("/data/inner"));
  ASSERT_TRUE(process.write_whole("f", "text"));

  EXPECT_EQ(error_of(process.rename("f", "/data/g")), 0);
  EXPECT_EQ(error_of(process.rename("/data/g", "h")), 0);
  EXPECT_EQ(process.read_whole("../inner/h").value_or(""), "text");
  EXPECT_EQ(process.read_link("/proc/self/cwd").value_or(""), "/data/inner");
}

TEST(Mount, SuchAServerOpensNoOtherFileInPlaceOfAnOpenOne) {
  Process process({"/data"});
  process.outside.storage.knows_only_names = true;
  const int file = process.open("/data/f", O_RDWR | O_CREAT).value();
  const std::string again = fmt::format("/proc/self/fd/{}", file);
  ASSERT_TRUE(process.write_whole(again, "own"));
  ASSERT_TRUE(replace_file(process.shared() / "f", "another's"));

  EXPECT_EQ(error_of(process.write_whole(again, "scratch")), ENOENT);

  EXPECT_EQ(read_file(process.shared() / "f").value(), "another's");
}

TEST(Mount, NeitherDotsNorLinksReachTheServersFilesAboveIt) {
  Process process({"/tmp/data"});
  ASSERT_TRUE(replace_file(process.scratch.path() / "note", "the server's"));
  ASSERT_TRUE(process.write_whole("/tmp/note", "the process's"));
  ASSERT_TRUE(process.make_symlink("/tmp/data/relative", "../note"));
  ASSERT_TRUE(process.make_symlink("/tmp/data/absolute", process.scratch.path() / "note"));

  EXPECT_EQ(process.read_whole("/tmp/data/../note").value(), "the process's");
  EXPECT_EQ(process.read_whole("/tmp/data/relative").value(), "the process's");
  EXPECT_EQ(error_of(process.read_whole("/tmp/data/absolute")), ENOENT);
}

TEST(Mount, ARenameWorksThroughALinkInAnotherFileSystemButNotIntoOne) {
  Process process({"/data"});
  ASSERT_TRUE(process.write_whole("/data/f", "text"));
  ASSERT_TRUE(process.make_symlink("/tmp/way", "/data"));

  EXPECT_EQ(error_of(process.rename("/data/f", "/tmp/g")), EXDEV);
  EXPECT_EQ(error_of(process.rename("/data/f", "/tmp/way/g")), 0);
  EXPECT_THAT(process.list("/data").value(), ElementsAre("g"));
}

TEST(Mount, TheFoldersAboveItExistThoughTheHostLacksThem) {
  Process process({"/absent/on/host"});
  ASSERT_TRUE(process.write_whole("/absent/on/host/f", "text"));

  EXPECT_TRUE(S_ISDIR(process.stat("/absent/on")->mode));
  EXPECT_THAT(process.list("/").value(), Contains("absent").Times(1));
  EXPECT_THAT(process.list("/absent").value(), ElementsAre("on"));
  EXPECT_EQ(error_of(process.make_folder("/absent/on")), EEXIST);
  EXPECT_EQ(error_of(process.remove("/absent/on/host", true)), EBUSY);
  EXPECT_EQ(error_of(process.read_link("/absent")), EINVAL);
  ASSERT_TRUE(process.enter("/absent/on"));
  EXPECT_EQ(process.read_whole("../on/host/f").value(), "text");
}

TEST(Mount, UnderTmpItLeavesTheRestOfTmpPrivate) {
  Process process({"/tmp/a/b"});

  ASSERT_TRUE(process.write_whole("/tmp/a/private", "1"));
  ASSERT_TRUE(process.write_whole("/tmp/a/b/mounted", "2"));

  EXPECT_THAT(process.list("/tmp/a").value(), ElementsAre("b", "private"));
  EXPECT_EQ(read_file(process.shared() / "mounted").value(), "2");
  EXPECT_EQ(error_of(process.rename("/tmp/a", "/tmp/c")), EBUSY);
}

TEST(Mount, AtTheRootItLeavesOurOwnFoldersInPlace) {
  Process process({"/"});

  ASSERT_TRUE(process.write_whole("/f", "mounted"));
  ASSERT_TRUE(process.write_whole("/tmp/g", "private"));

  EXPECT_EQ(process.read_whole("/tmp/../f").value(), "mounted");
  EXPECT_FALSE(std::filesystem::exists(process.shared() / "tmp"));
  EXPECT_THAT(process.list("/").value(),
              ElementsAre("dev", "f", "no", "perdure", "proc", "sys", "tmp", "var"));
}

TEST(Mount, ALinkWhoseTargetEndsInASlashLeadsOnlyToAFolder) {
  Process process({"/data"});
  ASSERT_TRUE(process.enter("/data"));
  ASSERT_TRUE(process.make_folder("folder"));
  ASSERT_TRUE(process.write_whole("folder/f", "text"));
  ASSERT_TRUE(process.make_symlink("way", "folder/"));
  ASSERT_TRUE(process.make_symlink("old", "way/f/."));
  ASSERT_TRUE(process.make_symlink("fresh", "new/"));

  EXPECT_EQ(process.read_whole("way/f").value_or(""), "text");
  EXPECT_EQ(error_of(process.open("way", O_RDONLY)), 0);
  EXPECT_EQ(error_of(process.open("old", O_RDONLY)), ENOTDIR);
  EXPECT_EQ(error_of(process.open("fresh", O_WRONLY | O_CREAT)), EISDIR);
}

}  // namespace
}  // namespace perdure::testing
