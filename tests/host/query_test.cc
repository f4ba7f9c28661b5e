#include "host/query.h"

#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <set>
#include <thread>

#include "base/lifetime.h"
#include "host/entries.h"
#include "host/identity.h"
#include "tests/base/scratch_folder.h"

namespace perdure::host {
namespace {

namespace fs = std::filesystem;

class HostQuery : public ::testing::Test {
 protected:
  [[nodiscard]] Reply ask(Query code, const Path& path, const std::string& covered = "",
                          const std::string& after = "") const {
    calls::Operation query;
    query.set_code(code);
    for (const std::string& text : {path.string(), covered, after}) query.add_strings(text);
    query.add_numbers(1);
    query.add_numbers(R_OK);
    return answer(query, viewer);
  }
  [[nodiscard]] int error_of(Query code, const Path& path) const {
    return ask(code, path).outcome.error();
  }

  testing::ScratchFolder scratch;
  const Path folder = fs::canonical(scratch.path());
  Viewer viewer{::geteuid(), ::getegid()};
};

TEST_F(HostQuery, AnOpenGivesTheFileAndItsPathWithoutLinks) {
  ASSERT_TRUE(replace_file(folder / "f", "text"));
  fs::create_symlink(".", folder / "here");

  const Reply reply = ask(query_open, folder / "here/here/f");

  EXPECT_EQ(reply.outcome.strings(0), folder / "f");
  EXPECT_EQ(read_all(reply.to_pin.get()).value(), "text");
}

TEST_F(HostQuery, ALinkWhoseTargetEndsInASlashLeadsOnlyToAFolder) {
  ASSERT_TRUE(replace_file(folder / "f", "text"));
  fs::create_symlink("./", folder / "here");
  fs::create_symlink("f/", folder / "old");

  EXPECT_EQ(error_of(query_open, folder / "here"), 0);
  EXPECT_EQ(error_of(query_open, folder / "here/f"), 0);
  EXPECT_EQ(error_of(query_open, folder / "old"), ENOTDIR);
}

TEST_F(HostQuery, ALinkIntoAMountKeepsItsFinalSlash) {
  fs::create_symlink("/mounted/f/", folder / "old");

  const Reply reply = ask(query_open, folder / "old", std::string("/mounted") + '\0');

  EXPECT_EQ(reply.outcome.error(), EXDEV);
  EXPECT_EQ(reply.outcome.strings(0), "/mounted/f/");
}

TEST_F(HostQuery, AHiddenFolderOrFileCannotBeReachedByAnyName) {
  fs::create_directory(folder / "site");
  ASSERT_TRUE(replace_file(folder / "site/data", "secret"));
  ASSERT_TRUE(replace_file(folder / "key", "secret"));
  fs::create_symlink("site", folder / "way");
  fs::create_hard_link(folder / "key", folder / "twin");
  ASSERT_EQ(error_of(query_open, folder / "way/data"), 0);

  viewer.hidden = std::vector<Path>{folder / "way", folder / "key"};

  EXPECT_EQ(error_of(query_open, folder / "site/data"), EACCES);
  EXPECT_EQ(error_of(query_stat, folder / "way/data"), EACCES);
  EXPECT_EQ(error_of(query_list, folder / "site"), EACCES);
  EXPECT_EQ(error_of(query_open, folder / "twin"), EACCES);
}

TEST_F(HostQuery, WhatIsHiddenStaysSoWhenTheWayToItIsMoved) {
  fs::create_directory(folder / "disk");
  fs::create_symlink("disk", folder / "way");
  ASSERT_TRUE(replace_file(folder / "disk/key", "secret"));
  viewer.hidden = with_real_paths({folder / "way/key", private_links_in(folder / "way")});
  ASSERT_TRUE(make_private(folder / "way", folder / "way/later"));

  fs::rename(folder / "way", folder / "aside");
  ASSERT_TRUE(replace_file(folder / "disk/later", "secret"));

  EXPECT_EQ(error_of(query_open, folder / "disk/key"), EACCES);
  EXPECT_EQ(error_of(query_open, folder / "disk/later"), EACCES);
}

TEST_F(HostQuery, AFileThatTakesOverTheInodeOfAHiddenOneIsNotHidden) {
  ASSERT_TRUE(replace_file(folder / "key", "secret"));
  const Found found = look_up((folder / "key").native(), true, {}).value();
  FileId id = FileId::at(found.fd.get(), "").value();
  EXPECT_TRUE(Bounds{.hidden = {id}}.hides(found));

  --id.born;

  EXPECT_FALSE(Bounds{.hidden = {id}}.hides(found));
}

TEST_F(HostQuery, ALinkToACoveredPathIsHandedBack) {
  fs::create_symlink("absent/mounted", folder / "way");
  fs::create_symlink("/proc/self/status", folder / "status");

  const Reply mounted =
      ask(query_open, folder / "way/f", (folder / "absent/mounted").string() + '\0');
  const Reply status = ask(query_open, folder / "status");

  EXPECT_EQ(mounted.outcome.error(), EXDEV);
  EXPECT_EQ(mounted.outcome.strings(0), folder / "absent/mounted/f");
  EXPECT_EQ(status.outcome.error(), EXDEV);
  EXPECT_FALSE(status.to_pin);
}

TEST_F(HostQuery, APipeIsNotThere) {
  ASSERT_EQ(::mkfifo((folder / "pipe").c_str(), 0666), 0);

  EXPECT_EQ(error_of(query_open, folder / "pipe"), ENOENT);
  EXPECT_EQ(ask(query_list, folder).outcome.strings(1), "");
}

TEST_F(HostQuery, ALoopOfLinksEnds) {
  fs::create_symlink("loop", folder / "loop");

  EXPECT_EQ(error_of(query_stat, folder / "loop"), ELOOP);
}

TEST_F(HostQuery, RootLooksWithTheViewersRightsAndThenHasItsOwnBack) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can look as another user";
  ASSERT_TRUE(replace_file(folder / "roots", "secret", 0640));
  ASSERT_TRUE(replace_file(folder / "anyones", "text", 0644));
  viewer = {65534, 65534};

  EXPECT_EQ(error_of(query_open, folder / "roots"), EACCES);
  EXPECT_EQ(error_of(query_access, folder / "roots"), EACCES);
  EXPECT_EQ(error_of(query_open, folder / "anyones"), 0);
  EXPECT_TRUE(read_file(folder / "roots"));
}

TEST_F(HostQuery, RootsProgramDoesNotGetTheRightsOfAnOrdinaryUsersNode) {
  constexpr uid_t owner = 61234;
  const bool is_root = ::geteuid() == 0;
  ASSERT_TRUE(!is_root || (::chown(folder.c_str(), owner, 0) == 0 && ::seteuid(owner) == 0));
  const Hold restore([&] { EXPECT_TRUE(!is_root || ::seteuid(0) == 0); });
  ASSERT_TRUE(make_folders(folder / "closed"));
  ASSERT_TRUE(replace_file(folder / "closed/inner", "secret", 0644));
  ASSERT_TRUE(replace_file(folder / "owners", "secret", 0640));
  ASSERT_TRUE(replace_file(folder / "anyones", "text", 0644));
  viewer = {65534, 65534};

  EXPECT_EQ(error_of(query_open, folder / "owners"), EACCES);
  EXPECT_EQ(error_of(query_access, folder / "owners"), EACCES);
  EXPECT_EQ(error_of(query_list, folder / "closed"), EACCES);
  EXPECT_EQ(error_of(query_open, folder / "closed/inner"), EACCES);
  EXPECT_EQ(error_of(query_open, folder / "anyones"), 0);
}

TEST_F(HostQuery, AfterARebootNoOtherFolderStandsForAnOpenOne) {
  struct statfs system{};
  ASSERT_EQ(::statfs(folder.c_str(), &system), 0);
  const bool keeps_identities =
      std::set<long>{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC}.contains(system.f_type);
  const std::string path = folder / "maps";
  ASSERT_TRUE(make_folders(path) && make_folders(folder / "archive"));
  const std::uint64_t identity = identity_of(look_up(path, true, {}).value());
  fs::rename(path, folder / "archive/maps");
  fs::create_directory(path);

  EXPECT_NE(find_again(path, identity, own_machine() ^ 1, {}).has_value(), keeps_identities);
  EXPECT_EQ(find_again(path, identity, ~own_machine(), {}), path);
}

TEST_F(HostQuery, AFolderOfAnOverlaysImageStaysItselfThroughItsFirstChange) {
  ASSERT_TRUE(make_folders(folder / "image/maps"));
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // Times of birth are coarse.
  for (const char* name : {"upper", "work", "top"}) ASSERT_TRUE(make_folders(folder / name));
  const Path top = folder / "top";
  const std::string layers =
      fmt::format("lowerdir={0}/image,upperdir={0}/upper,workdir={0}/work", folder.string());
  if (::unshare(CLONE_NEWNS) != 0 || ::mount("", "/", "", MS_REC | MS_PRIVATE, "") != 0 ||
      ::mount("overlay", top.c_str(), "overlay", 0, layers.c_str()) != 0) {
    GTEST_SKIP() << "an overlay needs the right to mount";
  }
  const Hold unmount([&] { ::umount2(top.c_str(), MNT_DETACH); });
  const std::string path = top / "maps";
  const std::uint64_t identity = identity_of(look_up(path, true, {}).value());

  ASSERT_TRUE(replace_file(top / "maps/new", ""));
  EXPECT_EQ(find_again(path, identity, own_machine(), {}), path);

  fs::remove_all(path);
  fs::create_directory(path);
  EXPECT_FALSE(find_again(path, identity, own_machine(), {}));
}

TEST_F(HostQuery, ALargeFolderIsListedInPages) {
  std::vector<std::string> names;
  for (int number = 1000; number < 2000; ++number) {
    names.push_back(std::to_string(number) + std::string(200, 'x'));
    fs::create_symlink("target", folder / names.back());
  }

  std::vector<std::string> listed;
  int pages = 0;
  for (bool more = true; more; ++pages) {
    const Reply page = ask(query_list, folder, "", listed.empty() ? "" : listed.back());
    const std::vector<Entry> entries = parse_entries(page.outcome.strings(1)).value();
    for (const Entry& entry : entries) listed.push_back(entry.name);
    more = page.outcome.numbers(0) != 0;
  }

  EXPECT_EQ(listed, names);
  EXPECT_GT(pages, 1);
}

TEST_F(HostQuery, AMalformedQueryIsRefused) {
  EXPECT_EQ(answer({}, viewer).outcome.error(), EINVAL);
  EXPECT_EQ(error_of(query_stat, "relative"), EINVAL);
}

TEST_F(HostQuery, ItListsTheFolderOfLinksAgainOnlyAfterAChange) {
  const Path links = private_links_in(folder);
  const HiddenPaths hidden(std::vector{links});
  EXPECT_EQ(hidden.current(), hidden.current());

  ASSERT_TRUE(make_private(folder, folder / "first"));
  EXPECT_EQ(hidden.current()->size(), 2);
  ASSERT_TRUE(make_private(folder, folder / "second"));
  EXPECT_EQ(hidden.current()->size(), 3);
}

}  // namespace
}  // namespace perdure::host
