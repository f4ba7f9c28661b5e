// A caller has the rights of a file's owner, whoever runs the server.

#include <sys/stat.h>
#include <unistd.h>

#include "tests/storage/death.h"
#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;

class Rights : public StorageTest {
 protected:
  ~Rights() override {
    for (const char* name : {"shut", "frozen"}) ::chmod((files() / name).c_str(), 0700);
  }
  void set_mode(std::string_view path, int mode) {
    ASSERT_EQ(ask(PERDURE_OP_SET_MODE, {mode}, {path}), 0);
  }
  std::int64_t shown_mode(std::string_view path) {
    return call(root_, PERDURE_OP_STAT, {1}, {path}).numbers(1) & ALLPERMS;
  }
};

TEST_F(Rights, AFilesModeRefusesAnOpenOrATruncation) {
  put("plan", "final");
  set_mode("plan", 0466);
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_WRONLY}, {"plan"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_RDONLY | O_TRUNC}, {"plan"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_TRUNCATE, {0}, {"plan"}), EACCES);
  EXPECT_EQ(read(open("plan", O_RDONLY)), "final");
  set_mode("plan", 0266);
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_RDONLY}, {"plan"}), EACCES);
}

TEST_F(Rights, AReadOnlyFolderKeepsItsNames) {
  put("frozen/old", "");
  put("loose/new", "");
  set_mode("frozen", 0577);
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_WRONLY | O_CREAT, 0644}, {"frozen/new"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0755}, {"frozen/new"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_SYMLINK, {}, {"frozen/new", "old"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_LINK, {}, {"loose/new", "frozen/new"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"frozen/old"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_RENAME, {0}, {"frozen/old", "out"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_RENAME, {0}, {"loose/new", "frozen/old"}), EACCES);
  EXPECT_EQ(ask(PERDURE_OP_RENAME, {0}, {"frozen", "loose/frozen"}), EACCES);
  EXPECT_EQ(append(open("frozen/old"), "still"), 0);
}

TEST_F(Rights, NoPathPassesAFolderThatCannotBeSearched) {
  put("shut/inner/plan", "");
  const Handle shut = open("shut", O_RDONLY);
  set_mode("shut", 0677);
  EXPECT_EQ(ask(PERDURE_OP_STAT, {1}, {"shut/inner/plan"}), EACCES);
  EXPECT_EQ(call(shut, PERDURE_OP_OPEN, {O_RDONLY}, {"inner"}).error(), EACCES);
  EXPECT_EQ(attach("shut/inner").error().code, EACCES);
}

TEST_F(Rights, ASetIdBitIsShownToCallersButNeverGivenToTheRealFile) {
  put("shut/tool", "");
  for (const int mode : {04755, 02111, 01755, 07777, 0644, 06555}) {
    set_mode("shut/tool", mode);
    restart();
    EXPECT_EQ(shown_mode("shut/tool"), mode);
    const auto real = static_cast<int>(fs::status(files() / "shut/tool").permissions());
    EXPECT_EQ(real & ~S_ISVTX, mode & ACCESSPERMS);
  }
  set_mode("shut/tool", 06755);
  append(open("shut/tool"), "new code");
  EXPECT_EQ(shown_mode("shut/tool"), 0755);
  set_mode("shut", 07777);
  EXPECT_EQ(fs::status(files() / "shut").permissions(), fs::perms{07777});
}

TEST_F(Rights, ASetGroupIdBitThatAWriteLeavesIsOnlyShown) {
  put("tool", "");
  fs::permissions(files() / "tool", fs::perms{02745});
  append(open("tool"), "new code");
  EXPECT_EQ(shown_mode("tool"), 02745);
  set_mode("tool", 02755);
  EXPECT_EQ(fs::status(files() / "tool").permissions() & fs::perms::set_gid, fs::perms::none);
}

TEST_F(Rights, ARealSetIdFileIsNotOpenedToMoreUsers) {
  put("tool", "");
  fs::permissions(files() / "tool", fs::perms{06750});
  set_mode("tool", 06777);
  EXPECT_EQ(shown_mode("tool"), 06777);
  EXPECT_EQ(fs::status(files() / "tool").permissions() & fs::perms{06000}, fs::perms::none);
}

TEST_F(Rights, AWriteTakesAFilesSetIdBits) {
  put("tool", "");
  fs::permissions(files() / "tool", fs::perms{06755});
  append(open("tool"), "new code");
  EXPECT_EQ(fs::status(files() / "tool").permissions(), fs::perms{0755});
}

TEST_F(Rights, SoDoesAChangeOfItsSize) {
  for (const char* name : {"cut", "emptied"}) {
    put(name, "code");
    fs::permissions(files() / name, fs::perms{06755});
  }
  ASSERT_EQ(ask(PERDURE_OP_TRUNCATE, {1}, {"cut"}), 0);
  open("emptied", O_WRONLY | O_TRUNC);
  EXPECT_EQ(fs::status(files() / "cut").permissions(), fs::perms{0755});
  EXPECT_EQ(fs::status(files() / "emptied").permissions(), fs::perms{0755});
}

TEST_F(Rights, WhatTheServerKeepsIsClosedToOthersAgainAfterACarelessCopy) {
  for (const char* name : {"kept", "payloads"}) fs::permissions(folder() / name, fs::perms{0755});
  restart();
  EXPECT_EQ(fs::status(folder() / "kept").permissions(), fs::perms{0700});
  EXPECT_EQ(fs::status(folder() / "payloads").permissions(), fs::perms{0600});
}

/// If the test is root's, the server runs as another user.
class OrdinaryUser : public Rights {
 protected:
  static constexpr uid_t user = 65533;

  void SetUp() override {
    if (is_root_) {
      ASSERT_EQ(::chown(scratch_.path().c_str(), user, user), 0);
      ASSERT_EQ(::seteuid(user), 0);
    }
    serve();
  }
  void TearDown() override { ASSERT_TRUE(!is_root_ || ::seteuid(0) == 0); }

  const bool is_root_ = ::geteuid() == 0;
};

TEST_F(OrdinaryUser, HandlesOutliveTheModesOfTheFoldersAboveThem) {
  put("shut/inner/plan", "one ");
  const Handle plan = open("shut/inner/plan");
  const Handle inner = open("shut/inner", O_RDONLY);
  set_mode("shut/inner/plan", 0);
  set_mode("shut", 0);
  restart();

  EXPECT_EQ(append(plan, "two"), 0);
  EXPECT_EQ(read(plan), "one two");
  EXPECT_EQ(call(inner, PERDURE_OP_MAKE_FOLDER, {0755}, {"new"}).error(), 0);
  EXPECT_EQ(fs::status(files() / "shut").permissions(), fs::perms::none);
  set_mode("shut", 0700);
  EXPECT_TRUE(fs::is_directory(files() / "shut/inner/new"));
}

TEST_F(OrdinaryUser, AModeThatAStartLendsItselfPutsNoWriteInDoubt) {
  put("plan", "draft");
  const Handle plan = open("plan");
  set_mode("plan", 0);
  ASSERT_EQ(perform(plan, PERDURE_OP_WRITE, {0}, {"final"}).error(), 0);
  commit();
  die_before({"pwritev2"}, nullptr, [&] { apply(); });
  kill();
  wait_past_death();
  restart();

  EXPECT_THAT(overruled_, ::testing::Each(::testing::Property(&kit::Outcome::error, 0)));
  EXPECT_EQ(read(plan), "final");
}

TEST_F(OrdinaryUser, IsToldTheOwnerOfAnothersFileAndItsOwnRightsToIt) {
  if (!is_root_) GTEST_SKIP() << "it needs two users";
  put("plan", "theirs");
  ASSERT_EQ(::seteuid(0), 0);
  ASSERT_EQ(::chown((files() / "plan").c_str(), 1234, 4321), 0);
  fs::permissions(files() / "plan", fs::perms{0744});
  ASSERT_EQ(::seteuid(user), 0);

  const kit::Outcome told = call(root_, PERDURE_OP_STAT, {1}, {"plan"});

  EXPECT_THAT(std::vector(told.numbers().begin() + 7, told.numbers().end()),
              ElementsAre(1234, 4321, 0, EACCES, EACCES));
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_WRONLY}, {"plan"}), EACCES);
}

TEST_F(OrdinaryUser, MayTouchAnothersFileThatItMayWriteButGiveItNoOtherTime) {
  if (!is_root_) GTEST_SKIP() << "it needs two users";
  ASSERT_EQ(::seteuid(0), 0);
  ASSERT_TRUE(shell("cd server/files && touch -d 2020-01-01 shared own && chmod 666 shared"));
  fs::permissions(files() / "own", fs::perms{0644});
  ASSERT_EQ(::seteuid(user), 0);
  const auto before = fs::last_write_time(files() / "shared");

  EXPECT_EQ(ask(PERDURE_OP_SET_TIMES, {1, 5, 5}, {"shared"}), EPERM);
  EXPECT_EQ(ask(PERDURE_OP_SET_TIMES, {1, 5, 5, 1}, {"own"}), EACCES);
  ASSERT_EQ(perform(root_, PERDURE_OP_SET_TIMES, {1, 5, 5, 1}, {"shared"}).error(), 0);
  commit();
  restart();
  EXPECT_GT(fs::last_write_time(files() / "shared"), before);
  EXPECT_EQ(ask(PERDURE_OP_SET_TIMES, {1, 5, 5, 1}, {"shared"}), 0);
  EXPECT_THAT(overruled_, ::testing::IsEmpty());
}

}  // namespace
}  // namespace perdure::testing
