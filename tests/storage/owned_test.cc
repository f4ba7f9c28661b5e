// What is particular to an owned volume. two_kinds_test.cc compares the rest with a shared folder.

#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>

#include "kit/sqlite/open.h"
#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class Owned : public StorageTest {
 protected:
  Owned() { is_owned_ = true; }

  [[nodiscard]] std::vector<Path> object_files() const {
    std::vector<Path> found;
    std::error_code missing;
    for (const auto& entry : fs::recursive_directory_iterator(folder() / "objects", missing)) {
      if (entry.is_regular_file()) found.push_back(entry.path());
    }
    return found;
  }
  [[nodiscard]] int count_rows(std::string_view table) const {
    using kit::sqlite::Database;
    const auto database =
        Database::open(kit::sqlite::database_file(folder()), Database::Mode::read_only);
    return database.value()->value<int>(fmt::format("SELECT count(*) FROM {}", table)).value_or(-1);
  }
  kit::Outcome status(std::string_view path) { return call(root_, PERDURE_OP_STAT, {0}, {path}); }

  const std::string large_ = random_bytes(100'000);
};

TEST_F(Owned, OnlyALargeFileTakesAnInode) {
  put("small", large_.substr(0, 30'000));
  put("large", large_);
  restart();
  EXPECT_EQ(object_files().size(), 1);
  EXPECT_FALSE(fs::exists(folder() / "files"));
}

TEST_F(Owned, ARemovedFileLastsUntilItsLastHandleClosesAndThenLeavesNothing) {
  put("large", large_);
  put("small", "text");
  const Handle large = open("large");
  const Handle small = open("small");
  close(open("large"));
  ASSERT_EQ(ask(PERDURE_OP_RENAME, {0}, {"small", "large"}), 0);
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"large"}), 0);
  restart();
  EXPECT_TRUE(read(large) == large_);
  EXPECT_EQ(read(small), "text");

  close(large);
  end_process();
  restart();

  EXPECT_THAT(object_files(), ::testing::IsEmpty());
  EXPECT_EQ(count_rows("nodes"), 1);
  EXPECT_EQ(count_rows("pieces") + count_rows("holds") + count_rows("entries"), 0);
}

TEST_F(Owned, ANumberIsNeverUsedAgain) {
  const Handle first = open("plan");
  close(first);
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"plan"}), 0);
  restart();
  put("plan", "another");
  EXPECT_EQ(read(first), "ESTALE");
}

TEST_F(Owned, AHoleTakesNoRoom) {
  constexpr std::int64_t far = 1LL << 40;
  const Handle sparse = open("sparse");
  ASSERT_EQ(call(sparse, PERDURE_OP_WRITE, {far}, {"end"}).error(), 0);
  restart();
  EXPECT_EQ(call(sparse, PERDURE_OP_READ, {far - 2, 9}, {}).strings(0), std::string("\0\0end", 5));
  EXPECT_TRUE(shell("test $(du -sk server/objects | cut -f1) -lt 100"));
  EXPECT_EQ(call(sparse, PERDURE_OP_TRUNCATE, {far << 4}, {""}).error(), EFBIG);
}

TEST_F(Owned, RottenBytesFailOnlyTheCallsThatNeedThem) {
  put("large", large_);
  const Handle file = open("large");
  restart();
  std::fstream(object_files().at(0), std::ios::in | std::ios::out).seekp(50'000)
      << static_cast<char>(~large_[50'000]);
  restart();

  EXPECT_EQ(read(file), "EIO");
  EXPECT_EQ(call(file, PERDURE_OP_WRITE, {50'001}, {"x"}).error(), EIO);
  EXPECT_TRUE(call(file, PERDURE_OP_READ, {0, 40'000}, {}).strings(0) == large_.substr(0, 40'000));
  put("large", "anew");
  EXPECT_EQ(read(file), "anew");
}

TEST_F(Owned, TimesMoveAsOnLinux) {
  constexpr int accessed = 4;
  constexpr int modified = 5;
  constexpr int changed = 6;
  const Handle file = open("plan");
  for (const char* path : {"", "plan"}) ASSERT_EQ(ask(PERDURE_OP_SET_TIMES, {0, 1, 2}, {path}), 0);
  const std::int64_t before = status("plan").numbers(changed);

  ASSERT_EQ(ask(PERDURE_OP_RENAME, {0}, {"plan", "done"}), 0);
  EXPECT_GT(status("").numbers(modified), before);
  EXPECT_GT(status("done").numbers(changed), before);
  EXPECT_EQ(status("done").numbers(modified), 2);

  append(file, "x");
  EXPECT_GT(status("done").numbers(modified), before);
  EXPECT_EQ(status("done").numbers(accessed), 1);

  read(file);
  const std::int64_t first_read = status("done").numbers(accessed);
  EXPECT_GT(first_read, before);
  read(file);
  settle();
  restart();
  EXPECT_EQ(status("done").numbers(accessed), first_read);
}

TEST_F(Owned, ALongFolderIsListedInPagesInNameOrder) {
  std::vector<std::string> names;
  for (int index = 0; index < 8192; ++index) {
    perform(root_, PERDURE_OP_MAKE_FOLDER, {0755},
            {names.emplace_back(fmt::format("{:05}", index))});
  }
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

TEST_F(Owned, AFullDiskRefusesAWriteWhole) {
  const Path small = scratch_.path() / "small";
  fs::create_directory(small);
  if (!enter_new_mount_namespace() ||
      ::mount("tmpfs", small.c_str(), "tmpfs", 0, "size=32m") != 0) {
    GTEST_SKIP() << "a small disk needs the right to mount";
  }
  const Hold unmount([&] { ::umount2(small.c_str(), MNT_DETACH); });
  serve({}, {}, small);
  const Handle log = open("log");
  EXPECT_EQ(call(log, PERDURE_OP_ALLOCATE, {0, 1 << 30}, {}).error(), ENOSPC);
  std::int64_t size = 0;
  int error = 0;
  while ((error = append(log, large_)) == 0) size += std::ssize(large_);
  EXPECT_EQ(error, ENOSPC);
  restart();

  EXPECT_EQ(status("log").numbers(3), size);
  EXPECT_TRUE(call(log, PERDURE_OP_READ, {size - std::ssize(large_), 1 << 20}, {}).strings(0) ==
              large_);
  EXPECT_EQ(call(log, PERDURE_OP_TRUNCATE, {0}, {""}).error(), 0);
  EXPECT_EQ(append(log, large_), 0);
}

TEST_F(Owned, NeitherKindOfServerTakesTheOthersFolderForAnEmptyOne) {
  put("plan", "text");
  is_owned_ = false;
  restart();
  EXPECT_EQ(read(open("plan")), "text");
  fs::create_directory(folder() / "files");
  EXPECT_THAT(try_restart().error().message, HasSubstr("holds an owned volume"));

  serve();
  is_owned_ = true;
  EXPECT_THAT(try_restart().error().message, HasSubstr("serves plain files"));
}

}  // namespace
}  // namespace perdure::testing
