#include <gmock/gmock.h>
#include <sys/file.h>

#include "tests/files/process.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;

TEST(PrivateFiles, ACheckpointSavesOnlyWhatChanged) {
  Process process;
  std::string bytes = process.outside.read_random(4 << 20);
  ASSERT_TRUE(process.write_whole("/tmp/big", bytes));
  const int file = process.open("/tmp/big", O_RDWR).value();
  process.crashes_at_each_step = false;

  EXPECT_EQ(process.checkpoint(), 0);
  ASSERT_TRUE(process.write(file, "changed", 100'000));
  EXPECT_EQ(process.checkpoint(), 64 << 10);

  process.crash();
  EXPECT_TRUE(process.read_whole("/tmp/big").value() == bytes.replace(100'000, 7, "changed"));
}

TEST(PrivateFiles, WhatHasRottedIsStoredAgain) {
  Process process;
  process.crashes_at_each_step = false;
  // So many that their description takes a blob too.
  for (int number = 0; number < 300; ++number) {
    ASSERT_TRUE(process.write_whole(fmt::format("/tmp/{}", number), std::to_string(number)));
  }
  process.checkpoint();

  process.rot();
  process.crash();

  EXPECT_EQ(process.read_whole("/tmp/299").value(), "299");
}

TEST(PrivateFiles, RewritingAFileDoesNotGrowWhatIsStored) {
  Process process;
  process.crashes_at_each_step = false;
  const int file = process.open("/tmp/f", O_RDWR | O_CREAT).value();
  constexpr std::size_t size = 2 << 20;

  // Each round rewrites a little less, and so leaves a live chunk in every old blob.
  for (std::size_t kept = 0; kept < size; kept += 64 << 10) {
    ASSERT_TRUE(process.write(file, std::string(size - kept, 'x'), kept));
    process.checkpoint();
    ASSERT_LE(process.stored_bytes(), 2 * size);
  }
}

TEST(PrivateFiles, ManyFilesSurviveACrash) {
  Process process;
  process.crashes_at_each_step = false;
  for (int number = 0; number < 1000; ++number) {
    ASSERT_TRUE(process.write_whole(fmt::format("/var/tmp/{}", number), std::to_string(number)));
  }

  process.crash();
  process.crash();

  EXPECT_EQ(process.list("/var/tmp")->size(), 1000);
  EXPECT_EQ(process.read_whole("/var/tmp/567").value(), "567");
}

TEST(PrivateFiles, ARemovedFileLastsUntilItIsClosed) {
  Process process;
  const int file = process.open("/tmp/f", O_RDWR | O_CREAT).value();
  ASSERT_TRUE(process.write(file, "still here"));

  ASSERT_TRUE(process.remove("/tmp/f"));

  EXPECT_EQ(process.read_link("/proc/self/fd/3").value(), "/tmp/f (deleted)");
  EXPECT_EQ(process.read_whole("/dev/fd/3").value(), "still here");
  EXPECT_EQ(error_of(process.link("/dev/fd/3", "/tmp/g", true)), ENOENT);
  ASSERT_TRUE(process.close(file));
  EXPECT_EQ(process.vfs().private_bytes(), 0);
}

TEST(PrivateFiles, AnUnnamedFileCanBeGivenAName) {
  Process process;
  const int file = process.open("/tmp", O_RDWR | O_TMPFILE).value();
  ASSERT_TRUE(process.write(file, "text"));
  EXPECT_THAT(process.list("/tmp").value(), ElementsAre());

  ASSERT_TRUE(process.link("/proc/self/fd/3", "/tmp/named", true));
  ASSERT_TRUE(process.close(file));

  EXPECT_EQ(process.read_whole("/tmp/named").value(), "text");
}

TEST(PrivateFiles, ShareTheMemoryLimitAndHolesAreFree) {
  Process process;
  process.spec.set_memory_bytes_max(3 << 20);
  const int file = process.open("/dev/shm/f", O_RDWR | O_CREAT).value();

  ASSERT_TRUE(process.truncate(file, 1ULL << 40));
  ASSERT_TRUE(process.write(file, std::string(2 << 20, 'x')));
  EXPECT_EQ(error_of(process.write(file, "y")), ENOSPC);
  EXPECT_TRUE(process.write(file, "y", 0));

  ASSERT_TRUE(process.truncate(file, 0));
  EXPECT_TRUE(process.write(file, "y"));
}

TEST(PrivateFiles, ModesAreEnforced) {
  Process process;
  ASSERT_TRUE(process.make_folder("/tmp/d"));
  ASSERT_TRUE(process.write_whole("/tmp/d/f", "text"));
  const auto set_mode = [&](std::string_view path, std::uint32_t mode) {
    return process.run(
        [&](const auto& caller) { return process.vfs().change(caller, {path}, {.mode = mode}); });
  };

  ASSERT_TRUE(set_mode("/tmp/d/f", 0400));
  EXPECT_EQ(error_of(process.open("/tmp/d/f", O_WRONLY)), EACCES);
  ASSERT_TRUE(set_mode("/tmp/d", 0500));
  EXPECT_EQ(error_of(process.remove("/tmp/d/f")), EACCES);
  ASSERT_TRUE(set_mode("/tmp/d", 0600));
  EXPECT_EQ(error_of(process.stat("/tmp/d/f")), EACCES);
}

TEST(PrivateFiles, ALockHoldsAcrossACrashUntilItsFileIsClosed) {
  Process process;
  const int first = process.open("/tmp/f", O_RDWR | O_CREAT).value();
  const int second = process.open("/tmp/f", O_RDWR).value();
  const auto lock = [&](int file, int kind) {
    return process.run([&](const auto& caller) {
      return (*caller.file(file))->lock(caller.memo, kind | LOCK_NB);
    });
  };

  ASSERT_TRUE(lock(first, LOCK_EX));
  EXPECT_EQ(error_of(lock(second, LOCK_SH)), EWOULDBLOCK);
  ASSERT_TRUE(process.close(first));
  EXPECT_TRUE(lock(second, LOCK_SH));
}

TEST(PrivateFiles, TheWorkingFolderFollowsARenameAndEndsWithARemoval) {
  Process process;
  ASSERT_TRUE(process.make_folder("/tmp/old"));
  ASSERT_TRUE(process.enter("/tmp/old"));

  ASSERT_TRUE(process.rename("/tmp/old", "/tmp/new"));
  EXPECT_EQ(process.read_link("/proc/self/cwd").value(), "/tmp/new");

  ASSERT_TRUE(process.remove("/tmp/new", true));
  ASSERT_TRUE(process.make_folder("/tmp/new"));
  EXPECT_EQ(error_of(process.write_whole("f", "")), ENOENT);
}

}  // namespace
}  // namespace perdure::testing
