// A shared folder becomes an owned volume. two_kinds_test.cc does that amid random calls.

#include <sys/mman.h>
#include <sys/stat.h>

#include "servers/storage/storage.h"
#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using Conversion = StorageTest;

TEST_F(Conversion, KeepsEveryFileWithItsNumberAndTimesAndLeavesTheOldOnes) {
  put("plans/monday", random_bytes(3 << 20));
  ASSERT_TRUE(
      shell("cd server/files && ln plans/monday twin && ln -s plans link && truncate -s 9M holes "
            "&& echo end >> holes"));
  const auto statuses = [&] {
    std::vector<std::string> all;
    for (const char* path : {"plans/monday", "twin", "link", "holes"}) {
      all.push_back(call(root_, PERDURE_OP_STAT, {0}, {path}).ShortDebugString());
    }
    return all;
  };
  const auto files = tree();
  const auto before = statuses();

  ASSERT_TRUE(convert());

  EXPECT_EQ(statuses(), before);
  EXPECT_TRUE(tree() == files);
  EXPECT_TRUE(describe_tree(scratch_.path() / "old/files") == files);
  EXPECT_TRUE(shell("test $(du -sm server/objects | cut -f1) -lt 5"));
  const std::int64_t old_number = call(root_, PERDURE_OP_STAT, {0}, {"holes"}).numbers(0);
  EXPECT_GT(call(root_, PERDURE_OP_OPEN, {O_CREAT}, {"new"}).numbers(0), old_number);
}

TEST_F(Conversion, KeepsARemovedOpenFileAndFinishesACrashedServersWrite) {
  const Handle scratch = open("scratch");
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"scratch"}), 0);
  append(scratch, "answered, ");
  perform(scratch, PERDURE_OP_APPEND, {}, {"only logged"});
  commit();

  ASSERT_TRUE(convert());

  EXPECT_EQ(read(scratch), "answered, only logged");
  EXPECT_THAT(tree(), ::testing::IsEmpty());
}

TEST_F(Conversion, AHandleNeverReachesAnotherProgramsLaterFile) {
  const Handle plan = open("plan");
  stop();
  fs::remove(files() / "plan");
  put("plan", "theirs");

  ASSERT_TRUE(convert());

  EXPECT_EQ(append(plan, "ours"), ESTALE);
  EXPECT_EQ(get("plan"), "theirs");
}

TEST_F(Conversion, AFailureOrAnInterruptionLeavesAFolderThatServesAndConverts) {
  const Handle log = open("log");
  ASSERT_EQ(::mkfifo((files() / "pipe").c_str(), 0600), 0);
  EXPECT_THAT(convert().error().message, ::testing::HasSubstr("files/pipe is no file"));
  EXPECT_FALSE(fs::exists(scratch_.path() / "converted"));
  restart();
  EXPECT_EQ(append(log, "later"), 0);
  ASSERT_TRUE(
      shell("rm server/files/pipe && mkdir converted.unfinished && echo torn > "
            "converted.unfinished/server.db"));

  ASSERT_TRUE(convert());

  EXPECT_EQ(read(log), "later");
}

TEST_F(Conversion, ALaterChangeIsNoticedThoughItKeepsTheSizeAndTheTime) {
  put("prices", "old price");
  ASSERT_TRUE(shell("cd server/files && echo closed > shut && ln shut twin && chmod 0 shut"));
  kill();
  auto check = servers::convert_storage(folder(), {}, scratch_.path() / "converted").value();
  ASSERT_TRUE(check());

  lose_bytes("prices", "new price");

  ASSERT_FALSE(check());
  EXPECT_EQ(check().error().code, EBUSY);
}

TEST_F(Conversion, SoIsAStoreThroughAMappingThoughItMovesNoTime) {
  const Path root = "/dev/shm" / scratch_.path().filename();
  ASSERT_TRUE(fs::create_directory(root));
  const Hold clean_up([&] { fs::remove_all(root); });
  serve(root);
  const Fd file = open_file(root / "prices", O_RDWR | O_CREAT).value();
  constexpr std::size_t size = 3 << 20;
  ASSERT_EQ(::ftruncate(file.get(), size), 0);
  auto* view = static_cast<volatile char*>(
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  view[size - 1] = 'o';
  kill();
  auto check = servers::convert_storage(folder(), root, scratch_.path() / "converted").value();
  ASSERT_EQ(view[0], 0);
  ASSERT_TRUE(check());

  view[size - 1] = 'n';

  EXPECT_FALSE(check());
  ::munmap(const_cast<char*>(view), size);
}

TEST_F(Conversion, AFileThatItsModeAloneDoesNotProtectIsRefused) {
  put("rates", "sound");
  if (!shell("chattr +a server/files/rates")) GTEST_SKIP() << "chattr needs root";
  const Result<> converted = convert();
  ASSERT_TRUE(shell("chattr -a */files/rates"));

  ASSERT_FALSE(converted);
  EXPECT_THAT(converted.error().message, ::testing::HasSubstr("files/rates is another user's"));
}

}  // namespace
}  // namespace perdure::testing
