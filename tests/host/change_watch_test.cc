#include "host/change_watch.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <thread>

#include "tests/base/scratch_folder.h"

namespace perdure::host {
namespace {

namespace fs = std::filesystem;

calls::Operation query_for(Query code, const Path& path) {
  calls::Operation query;
  query.set_code(code);
  query.add_strings(path);
  query.add_strings();
  query.add_numbers(1);
  query.add_numbers(0);
  return query;
}

void store_through_mapping(const Path& file, const std::function<void()>& between) {
  const Fd fd(::open(file.c_str(), O_RDWR));
  auto* view = static_cast<char*>(::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, fd.get(), 0));
  *view = 'a';
  between();
  *view = 'b';
  ::munmap(view, 1);
}

/// Each change has a tree of its own, with top/lib/module, a link to its folder, and a second name.
TEST(ChangeWatch, EveryKindOfChangeEndsTheGroundsOfAnAnswer) {
  using Change = std::function<void(const Path&)>;
  const std::map<std::string, Change> changes{
      {"write", [](const Path& tree) { std::ofstream(tree / "top/lib/module") << "new"; }},
      {"other name", [](const Path& tree) { std::ofstream(tree / "other/name") << "new"; }},
      {"mode", [](const Path& tree) { fs::permissions(tree / "other/name", fs::perms::none); }},
      {"parent's mode",
       [](const Path& tree) { fs::permissions(tree / "top", fs::perms::owner_all); }},
      {"parent's name", [](const Path& tree) { fs::rename(tree / "top", tree / "other/top"); }},
      {"site's mark", [](const Path& tree) { std::ofstream(tree / "top/part.json") << "{}"; }},
      {"removal", [](const Path& tree) { fs::remove(tree / "top/lib/module"); }},
      {"link", [](const Path& tree) { fs::remove(tree / "link"); }}};
  const testing::ScratchFolder scratch;
  const auto plant = [&](const std::string& name) {
    const Path tree = scratch.path() / name;
    fs::create_directories(tree / "top/lib");
    fs::create_directories(tree / "other");
    std::ofstream(tree / "top/lib/module") << "old";
    fs::permissions(tree / "top/lib/module", fs::perms::others_read, fs::perm_options::add);
    fs::create_hard_link(tree / "top/lib/module", tree / "other/name");
    fs::create_symlink("top/lib", tree / "link");
  };
  for (const auto& [name, change] : changes) plant(name);
  plant("mapping");
  plant("absent");
  const auto watch = ChangeWatch::create();
  ASSERT_NE(watch, nullptr);
  const Viewer viewer{::getuid(), ::getgid()};
  const auto ask = [&](const Path& path) {
    return watch->answer(query_for(query_open, scratch.path() / path), viewer).grounds;
  };
  const auto holds = [&](const std::optional<ChangeWatch::Grounds>& grounds) {
    return watch->catch_up() && grounds && watch->still_hold(*grounds);
  };

  std::optional<ChangeWatch::Grounds> grounds;
  store_through_mapping(scratch.path() / "mapping/other/name", [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(3100));
    grounds = ask("mapping/link/module");
  });
  EXPECT_FALSE(holds(grounds));
  // Where the scratch folder's file system does not show every change, nothing has grounds.
  const bool is_watchable = grounds.has_value();

  for (const auto& [name, change] : changes) {
    grounds = ask(name + "/link/module");
    EXPECT_EQ(grounds.has_value(), is_watchable) << name;
    change(scratch.path() / name);
    EXPECT_FALSE(holds(grounds)) << name;
  }
  grounds = ask("absent/link/new");
  EXPECT_EQ(grounds.has_value(), is_watchable);
  std::ofstream(scratch.path() / "absent/top/lib/new") << "new";
  EXPECT_FALSE(holds(grounds));
}

TEST(ChangeWatch, ASecondWatchOfAFolderTakesNothingFromTheFirst) {
  const testing::ScratchFolder scratch;
  std::ofstream database(scratch.path() / "server.db");
  const auto watch = ChangeWatch::create();
  ASSERT_NE(watch, nullptr);
  const calls::Operation query = query_for(query_stat, scratch.path() / "absent");
  const auto grounds = watch->answer(query, {::getuid(), ::getgid()}).grounds;
  std::ignore = watch->watch_hidden(std::vector{scratch.path() / "key"});

  database << "CREATE TABLE kit_lineage" << std::flush;

  EXPECT_FALSE(watch->catch_up() && grounds && watch->still_hold(*grounds));
}

TEST(ChangeWatch, WhateverMayHideAnotherFileEndsTheGroundsOfTheHidden) {
  const testing::ScratchFolder scratch;
  const Path& top = scratch.path();
  for (const char* folder : {"site/.private", "etc/keys", "far/away"})
    fs::create_directories(top / folder);
  std::ofstream(top / "file") << "secret";
  const HiddenPaths hidden({top / "site/.private", top / "etc/keys/key"});
  const auto watch = ChangeWatch::create();
  ASSERT_NE(watch, nullptr);
  const auto link = [&](const Path& target, const char* name) {
    const auto grounds = watch->watch_hidden(hidden);
    fs::create_symlink(target, top / name);
    EXPECT_FALSE(watch->catch_up() && grounds && watch->still_hold(*grounds)) << name;
  };

  link(top / "file", "site/.private/new");
  link("../../far/away/key", "etc/keys/key");
  link(top / "file", "far/away/key");
}

TEST(ChangeWatch, AnAnswerAboutWhatStaysTheSameHolds) {
  const calls::Operation query = query_for(query_open, "/usr/lib/os-release");
  // A mount or a new file in "/" is another program's doing, and then nothing can be said.
  for (int disturbances = 0;; ++disturbances) {
    ASSERT_LT(disturbances, 1000);
    const auto watch = ChangeWatch::create();
    const ChangeWatch::WatchedReply reply = watch->answer(query, {::getuid(), ::getgid()});
    ASSERT_TRUE(reply.to_pin);
    if (!reply.grounds) break;
    EXPECT_EQ(reply.grounds->path, reply.outcome.strings(0));
    if (watch->catch_up() && watch->still_hold(*reply.grounds)) break;
  }
}

}  // namespace
}  // namespace perdure::host
