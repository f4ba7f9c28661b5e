// Each lookup, listing and read of an attribute that a start makes fails in turn. That start may
// fail, but it and the next must come to what an undisturbed one does.

#include <dirent.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include "tests/storage/death.h"
#include "tests/storage/fixture.h"
#include "tests/storage/loop_disk.h"

namespace {

/// The call of this thread that brings it to 0 fails.
thread_local int calls_until_failure = 0;

template <typename... Arguments>
long call_or_fail(long number, Arguments... arguments) {
  const bool fails = calls_until_failure == 1;
  calls_until_failure = std::max(calls_until_failure - 1, 0);
  if (!fails) return ::syscall(number, arguments...);
  errno = EIO;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int statx(int folder, const char* path, int flags, unsigned mask,
                     struct statx* status) noexcept {
  return static_cast<int>(call_or_fail(SYS_statx, folder, path, flags, mask, status));
}
extern "C" ssize_t getxattr(const char* path, const char* name, void* value, size_t size) noexcept {
  return call_or_fail(SYS_getxattr, path, name, value, size);
}
extern "C" ssize_t listxattr(const char* path, char* names, size_t size) noexcept {
  return call_or_fail(SYS_listxattr, path, names, size);
}
extern "C" ssize_t getdents64(int folder, void* entries, size_t size) noexcept {
  return call_or_fail(SYS_getdents64, folder, entries, size);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace perdure::testing {
namespace {

using ::testing::IsEmpty;

class FailedRead : public StorageTest {
 protected:
  /// `crash` leaves a server that is down. `check` learns whether a start has succeeded.
  void fail_each(const std::function<void()>& crash, const std::function<void(bool)>& check) {
    int failing = 1;
    for (bool has_failed = true; has_failed && !HasFailure(); ++failing) {
      SCOPED_TRACE(fmt::format("call {} fails", failing));
      crash();
      overruled_.clear();
      calls_until_failure = failing;
      const bool has_started = start_unadmitted(false) && admit();
      has_failed = std::exchange(calls_until_failure, 0) == 0;
      if (has_started) finish_start();
      check(has_started || try_restart());
    }
    EXPECT_GT(failing, 10);
  }

  /// The command copies "from" to "server".
  void move(std::string_view command) {
    kill();
    wait_for_file_clock();
    ASSERT_TRUE(shell(fmt::format("rm -rf from && mv server from && {}", command)));
  }
};

TEST_F(FailedRead, RepeatsNoAppend) {
  fail_each(
      [&] {
        serve();
        put("log", "one\n");
        perform(open("log"), PERDURE_OP_APPEND, {}, {"two\n"});
        commit();
        die_after({"pwritev2"}, {}, [&] { apply(); });
      },
      [&](bool has_started) {
        ASSERT_TRUE(has_started);
        EXPECT_EQ(get("log"), "one\ntwo\n");
        EXPECT_THAT(overruled_, IsEmpty());
      });
}

TEST_F(FailedRead, DropsNoRename) {
  fail_each(
      [&] {
        serve();
        put("new", "kept");
        perform(root_, PERDURE_OP_RENAME, {0}, {"new", "plan"});
        commit();
        kill();
      },
      [&](bool has_started) {
        ASSERT_TRUE(has_started);
        EXPECT_EQ(get("plan"), "kept");
        EXPECT_THAT(overruled_, IsEmpty());
      });
}

TEST_F(FailedRead, MakesNoHandleStaleInACopy) {
  Handle file;
  fail_each(
      [&] {
        serve();
        put("plan", "kept");
        file = open("plan");
        stop();
        move("cp -a from server");
      },
      [&](bool has_started) {
        ASSERT_TRUE(has_started);
        EXPECT_EQ(read(file), "kept");
      });
}

TEST_F(FailedRead, PassesNoUnfinishedCopy) {
  fail_each(
      [&] {
        serve();
        ASSERT_TRUE(shell("mkdir server/files/books && touch server/files/books/2026"));
        stop();
        move("cp -a from server && rm server/files/books/2026");
      },
      [&](bool has_started) { EXPECT_FALSE(has_started); });
}

TEST_F(FailedRead, AttachesNoMountToTheSuccessorOfItsFolder) {
  Handle mount;
  fail_each(
      [&] {
        serve();
        ASSERT_TRUE(shell("mkdir server/files/books && touch server/files/books/2026"));
        mount = attach("books").value();
        stop();
        move(
            "cd from/files && mv books old && mkdir books && touch books/2027 && "
            "touch -r old books && cd ../.. && cp -a from server");
      },
      [&](bool has_started) {
        ASSERT_TRUE(has_started);
        EXPECT_EQ(call(mount, PERDURE_OP_STAT, {1}, {"2027"}).error(), ESTALE);
      });
}

TEST_F(FailedRead, RepeatsNoAppendAfterAPowerCut) {
  LoopDisk disk(scratch_.path() / "disk");
  if (!enter_new_mount_namespace() || !disk.make()) GTEST_SKIP() << "mounting needs root";
  const Hold let_go([&] { kill(); });
  fail_each(
      [&] {
        kill();
        ASSERT_TRUE(shell("rm -rf disk/files disk/server && mkdir disk/files disk/server"));
        serve(disk.folder() / "files", {}, disk.folder() / "server");
        put("log", "one\n");
        perform(open("log"), PERDURE_OP_APPEND, {}, {"two\n"});
        commit();
        die_after({"pwritev2"}, [&] { disk.cut_power(Keeps::everything); }, [&] { apply(); });
        kill();
        ASSERT_TRUE(disk.remount());
      },
      [&](bool has_started) {
        ASSERT_TRUE(has_started);
        EXPECT_EQ(get("log"), "one\ntwo\n");
      });
}

}  // namespace
}  // namespace perdure::testing
