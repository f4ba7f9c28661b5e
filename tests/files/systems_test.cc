// The host's files, the made-up ones, the standard streams and the journals.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/stat.h>

#include "perdure/perdure.h"
#include "tests/files/process.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

/// A folder that a process sees as the host's. The usual scratch folders lie under its own /tmp.
class HostFiles : public ::testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(folder);
    if (!process.stat(folder)) GTEST_SKIP() << "the build folder is hidden by a private one";
  }
  void TearDown() override { std::filesystem::remove_all(folder); }

  const Path folder = std::filesystem::canonical("/proc/self/exe").parent_path() /
                      ("host-" + to_hex(random_bytes(6)));
  Process process{{"/data"}};
};

TEST_F(HostFiles, AnOpenFileKeepsItsContentWhenTheHostsChanges) {
  ASSERT_TRUE(replace_file(folder / "f", "before"));
  const int file = process.open(folder / "f", O_RDONLY).value();

  ASSERT_TRUE(write_all(open_file(folder / "f", O_WRONLY)->get(), "afterwards"));

  EXPECT_EQ(process.read(file, 100).value(), "before");
  EXPECT_EQ(process.stat(file)->size, 6);
  EXPECT_EQ(process.read_whole(folder / "f").value(), "afterwards");
}

TEST_F(HostFiles, CannotBeChanged) {
  ASSERT_TRUE(replace_file(folder / "f", "text"));

  EXPECT_EQ(error_of(process.open(folder / "f", O_WRONLY)), EROFS);
  EXPECT_EQ(error_of(process.open(folder / "f", O_RDONLY | O_TRUNC)), EROFS);
  EXPECT_EQ(error_of(process.open(folder / "g", O_RDONLY | O_CREAT)), EROFS);
  EXPECT_EQ(error_of(process.remove(folder / "f")), EROFS);
  EXPECT_EQ(error_of(process.rename(folder / "f", folder / "g")), EROFS);
  EXPECT_EQ(error_of(process.make_folder(folder / "g")), EROFS);
  EXPECT_EQ(error_of(process.make_folder(folder)), EEXIST);
}

TEST_F(HostFiles, APathTakesOneCallWhateverItsLinks) {
  std::filesystem::create_directory(folder / "real");
  ASSERT_TRUE(replace_file(folder / "real/f", "text"));
  std::filesystem::create_symlink("../real/f", folder / "real/g");
  std::filesystem::create_symlink("real", folder / "way");
  const std::size_t before = process.outside.calls_started();

  ASSERT_TRUE(process.open(folder / "way/g", O_RDONLY));

  EXPECT_EQ(process.outside.calls_started(), before + 1);
  EXPECT_EQ(process.read_link("/proc/self/fd/3").value(), folder / "real/f");
}

TEST_F(HostFiles, TheirLinksLeadIntoOurOwnFileSystems) {
  std::filesystem::create_symlink("/tmp", folder / "private");
  std::filesystem::create_symlink("/data", folder / "mounted");
  std::filesystem::create_symlink("/proc/self/maps", folder / "made-up");

  ASSERT_TRUE(process.write_whole(folder / "private/f", "1"));
  ASSERT_TRUE(process.write_whole(folder / "mounted/g", "2"));

  EXPECT_EQ(process.read_whole("/tmp/f").value(), "1");
  EXPECT_EQ(read_file(process.shared() / "g").value(), "2");
  EXPECT_EQ(process.read_whole(folder / "made-up").value(), "a map\n");
  EXPECT_THAT(process.list(folder).value(), ElementsAre("made-up", "mounted", "private"));
}

TEST(Executable, IsAtItsOwnPathThoughTheHostLacksIt) {
  Process process;

  EXPECT_EQ(process.read_link("/proc/self/exe").value(), "/no/such/folder/program");
  EXPECT_EQ(process.read_whole("/proc/self/exe").value(), "the uploaded program");
  EXPECT_THAT(process.list("/no/such/folder").value(), ElementsAre("program"));
  EXPECT_EQ(error_of(process.open("/proc/self/exe", O_WRONLY)), ETXTBSY);
}

TEST(MadeUpFiles, ShowOneCpuAndTheProcesssOwnMemory) {
  Process process;

  EXPECT_EQ(process.read_whole("/sys/devices/system/cpu/online").value(), "0\n");
  EXPECT_THAT(process.read_whole("/proc/meminfo").value(),
              HasSubstr("MemTotal:          65536 kB"));
  EXPECT_THAT(process.read_whole("/proc/7/status").value(), HasSubstr("Name:\tprogram\n"));
  EXPECT_EQ(error_of(process.stat("/proc/1")), ENOENT);
  EXPECT_THAT(process.list("/proc/self/fd").value(), ElementsAre("0", "1", "2"));
  EXPECT_THAT(process.list("/dev").value(),
              ElementsAre("fd", "full", "null", "random", "shm", "stderr", "stdin", "stdout",
                          "urandom", "zero"));
}

TEST(MadeUpFiles, DevicesBehaveAsOnLinux) {
  Process process;

  EXPECT_TRUE(process.write_whole("/dev/null", "gone"));
  EXPECT_EQ(process.read_whole("/dev/null").value(), "");
  EXPECT_EQ(error_of(process.write_whole("/dev/full", "x")), ENOSPC);
  EXPECT_EQ(process.read(*process.open("/dev/zero", O_RDONLY), 2).value(), std::string(2, '\0'));
  EXPECT_TRUE(S_ISCHR(process.stat("/dev/null")->mode));
}

TEST(MadeUpFiles, RandomBytesComeOnlyFromOutside) {
  const auto draw = [](std::uint64_t seed) {
    Process process({}, seed);
    return process.read(*process.open("/dev/urandom", O_RDONLY), 1000).value();
  };

  EXPECT_EQ(draw(1), draw(1));
  EXPECT_NE(draw(1).substr(900), draw(2).substr(900));
}

TEST(MadeUpFiles, TheResumeDescriptorIsReadableOnceAfterEachResume) {
  Process process;
  const int file = process.open("/perdure/resumed", O_RDONLY | O_NONBLOCK).value();
  EXPECT_EQ(error_of(process.read(file, 100)), EAGAIN);

  process.outside.resumes_so_far = {1, 5s};

  perdure_status status{};
  process.read(file, 100).value().copy(reinterpret_cast<char*>(&status), sizeof status);
  EXPECT_EQ(status.resumes, 1);
  EXPECT_EQ(status.away_ns, 5'000'000'000);
  EXPECT_EQ(error_of(process.read(file, 100)), EAGAIN);
}

TEST(Streams, EachByteOfInputIsReadOnce) {
  Process process;
  process.outside.input = {"hello", " world"};

  EXPECT_EQ(process.read(0, 2).value(), "he");
  EXPECT_EQ(process.read(0, 100).value(), "llo");
  EXPECT_EQ(process.read_whole("/dev/stdin").value(), " world");
  EXPECT_EQ(process.read(0, 100).value(), "");
  EXPECT_EQ(process.caller().descriptors.get(0).value()->poll(), POLLHUP);
}

TEST(Streams, OutputAndErrorStayApart) {
  Process process;

  ASSERT_TRUE(process.write(1, std::string(3 << 20, 'x')));
  ASSERT_TRUE(process.write_whole("/dev/stderr", "trouble"));

  EXPECT_EQ(process.outside.streams["/stdout"].size(), 3 << 20);
  EXPECT_EQ(process.outside.streams["/stderr"], "trouble");
}

TEST(Journals, AreAppendOnlyFiles) {
  Process process;
  EXPECT_EQ(error_of(process.stat("/perdure/journal/plans")), ENOENT);
  ASSERT_TRUE(process.write_whole("/perdure/journal/plans", "one "));
  const int file = process.open("/perdure/journal/plans", O_WRONLY).value();

  EXPECT_EQ(error_of(process.write(file, "two", 0)), EPERM);
  ASSERT_TRUE(process.write(file, "two"));
  ASSERT_TRUE(process.sync(file));

  EXPECT_EQ(process.outside.syncs, 1);
  EXPECT_EQ(process.read_whole("/perdure/journal/plans").value(), "one two");
  EXPECT_EQ(process.stat("/perdure/journal/plans")->size, 7);
  EXPECT_THAT(process.list("/perdure/journal").value(), ElementsAre("plans"));
  EXPECT_EQ(error_of(process.write_whole("/perdure/journal/plans", "afresh")), EPERM);
  EXPECT_EQ(error_of(process.truncate(file, 0)), EPERM);
}

TEST(Journals, ASeekPastTheEndLeavesZerosAsInASparseFile) {
  Process process;
  const int file = process.open("/perdure/journal/image", O_WRONLY | O_CREAT).value();
  std::string expected;

  for (const int hole : {3, 5 << 19}) {
    ASSERT_TRUE(process.seek(file, hole, SEEK_CUR));
    ASSERT_TRUE(process.write(file, "data"));
    expected += std::string(hole, '\0') + "data";
  }

  EXPECT_TRUE(process.outside.streams["image"] == expected);
}

TEST(Descriptors, DuplicatesStillShareACursorAfterACrash) {
  Process process;
  const int file = process.open("/proc/self/exe", O_RDONLY).value();
  files::DescriptorTable& table = process.caller().descriptors;
  const int copy = table.add(*table.get(file), false, 10).value();
  process.crash();

  EXPECT_EQ(process.read(file, 4).value(), "the ");
  EXPECT_EQ(process.read(copy, 8).value(), "uploaded");
}

TEST(Descriptors, TheLowestFreeNumberIsUsedUpToTheLimit) {
  Process process;
  process.caller().descriptors.set_limit(4);
  ASSERT_TRUE(process.close(1));

  EXPECT_EQ(process.open("/dev/null", O_RDONLY).value(), 1);
  EXPECT_EQ(process.open("/dev/null", O_RDONLY).value(), 3);
  EXPECT_EQ(error_of(process.open("/dev/null", O_RDONLY)), EMFILE);
}

}  // namespace
}  // namespace perdure::testing
