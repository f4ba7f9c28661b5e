// An open thing is its object, never its path.

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>

#include "base/file.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;

void expect_as_on_linux(const std::string& folder, const std::string& its_other_name) {
  std::vector<std::string> command{"/usr/bin/python3", "-c",
                                   read_file(Path(PROGRAM_SOURCES) / "open_objects.py").value()};
  const Outcome native = run_natively(command);
  ASSERT_EQ(native.status, 0) << native.output;

  command.push_back(its_other_name);
  Run run(command);
  run.spec.set_working_folder(folder);
  outside::Mount& again = *run.spec.add_mounts();
  again.set_path("/mnt/again");
  again.set_server("storage-0");
  run.crash_every = 19;

  EXPECT_EQ(run.finish(), native) << run.stream(outside::standard_error);
  EXPECT_EQ(run.outside.calls_remembered(), 0);
}

TEST(OpenObjects, OnAMountStayThemselvesWhateverOthersRename) {
  expect_as_on_linux("/mnt/work", "/mnt/again");
}

TEST(OpenObjects, InTmpStayThemselves) { expect_as_on_linux("/tmp/work", "/tmp/work"); }

TEST(OpenObjects, TheFirstWorkingFolderIsHeldBeforeTheProgramUsesIt) {
  testing::Run run(
      {"/bin/sh", "-c", "mv /mnt/again/job /mnt/again/old; mkdir /mnt/again/job; cat in"});
  fs::create_directory(run.folder.path() / "job");
  replace_file(run.folder.path() / "job/in", "mine", 0644).value();
  run.spec.set_working_folder(run.spec.mounts(0).path() + "/job");
  outside::Mount& again = *run.spec.add_mounts();
  again.set_path("/mnt/again");
  again.set_server("storage-0");

  EXPECT_EQ(run.finish(), (Outcome{0, "mine"}));
}

TEST(OpenObjects, AFolderOfTheHostIsFollowedOrIsGoneButIsNeverAnother) {
  // Outside /tmp, which the process would not see.
  const Path top = Path(PROGRAMS) / fmt::format("host-{}", ::getpid());
  const Hold tidy([&] { fs::remove_all(top); });
  const auto make_job = [&](std::string_view text) {
    fs::create_directories(top / "job");
    replace_file(top / "job/in", text, 0644).value();
  };
  make_job("monday\n");
  testing::Run run({"/bin/sh", "-c", "for i in 1 2 3; do cat in ../old/in; kill -STOP $$; done"});
  run.spec.set_working_folder(top / "job");
  run.outside.viewer = {::geteuid(), ::getegid()};
  const auto go_on = [&] {
    run.crash();
    run.kernel().signal(SIGCONT);
    run.advance();
  };
  run.advance();

  fs::rename(top / "job", top / "old");
  make_job("tuesday\n");
  go_on();
  fs::remove_all(top / "old");
  go_on();

  EXPECT_EQ(run.stream(outside::standard_output), "monday\nmonday\nmonday\n");
}

TEST(HostsParent, IsNeverAnotherThoughItIsRenamedBetweenAnyTwoQueries) {
  const Path top = Path(PROGRAMS) / fmt::format("parents-{}", ::getpid());
  std::string said;
  for (int swapped_at = 1; swapped_at <= 8; ++swapped_at) {
    const Hold tidy([&] { fs::remove_all(top); });
    const Path monday = top / "monday";
    const Path tuesday = top / "tuesday";
    for (const Path& day : {monday, tuesday})
      ASSERT_TRUE(make_folders(day / "run") && replace_file(day / "day", day.filename().native()));
    testing::Run run({"/bin/sh", "-c", "kill -STOP $$; read day < ../day; echo $day"});
    run.spec.set_working_folder(monday / "run");
    run.outside.viewer = {::geteuid(), ::getegid()};
    run.advance();
    run.outside.before_host_query = [&, count = 0]() mutable {
      if (++count == swapped_at)
        ::renameat2(AT_FDCWD, monday.c_str(), AT_FDCWD, tuesday.c_str(), RENAME_EXCHANGE);
    };
    run.kernel().signal(SIGCONT);
    run.advance();

    said = run.stream(outside::standard_output);
    EXPECT_NE(said, "tuesday\n") << swapped_at;
  }
  EXPECT_EQ(said, "monday\n");
}

TEST(MountedParent, IsItsFoldersOwnThoughThatIsRenamedBetweenAnyTwoCalls) {
  for (int swapped_at = 1; swapped_at <= 8; ++swapped_at) {
    testing::Run run({"/bin/sh", "-c", "cd monday/run; : > begun; read day < ../day; echo $day"});
    const Path monday = run.folder.path() / "monday";
    const Path tuesday = run.folder.path() / "tuesday";
    for (const Path& day : {monday, tuesday})
      ASSERT_TRUE(make_folders(day / "run") && replace_file(day / "day", day.filename().native()));
    run.outside.storage.before_call = [&, count = 0](const calls::Operation&) mutable {
      if (exists(monday / "run/begun") && ++count == swapped_at)
        ::renameat2(AT_FDCWD, monday.c_str(), AT_FDCWD, tuesday.c_str(), RENAME_EXCHANGE);
    };
    run.crash_every = 3;

    EXPECT_EQ(run.finish(), (Outcome{0, "monday\n"})) << swapped_at;
  }
}

}  // namespace
}  // namespace perdure::testing
