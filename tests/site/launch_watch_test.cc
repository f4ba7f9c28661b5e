#include "site/lifecycle/launch_watch.h"

#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "site/lifecycle/launch.h"
#include "tests/base/scratch_folder.h"

namespace perdure::site {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Launches : public ::testing::Test {
 protected:
  Launches() {
    site.file = folder.path() / "site.toml";
    EXPECT_TRUE(replace_file(site.file, ""));
    std::filesystem::create_symlink("/bin/sh", program);
    for (const char* name : {"queue-0", "queue-1"})
      site.parts.push_back({.name = name, .kind = Kind::queue, .machine = machine});
  }
  ~Launches() override {
    for (const pid_t child : children) {
      ::kill(child, SIGKILL);
      ::waitpid(child, nullptr, 0);
    }
  }

  /// A process with the command line of a server, which stops itself.
  void launch(const std::vector<std::string>& options, std::vector<std::string> environment = {}) {
    std::vector<std::string> words{program, "-c", "kill -STOP $$", "serve", "queue"};
    words.insert(words.end(), options.begin(), options.end());
    pid_t& child = children.emplace_back();
    ASSERT_EQ(::posix_spawn(&child, program.c_str(), nullptr, nullptr, as_arguments(words).data(),
                            as_arguments(environment).data()),
              0);
    ::waitpid(child, nullptr, WUNTRACED);
  }

  testing::ScratchFolder folder;
  Path program = folder.path() / "perdure";
  std::shared_ptr<Machine> machine = std::make_shared<Machine>(Machine{.dir = folder.path()});
  Site site;
  std::vector<pid_t> children;
};

TEST_F(Launches, AreFoundHoweverTheirSiteIsNamedAndOnlyForATime) {
  LaunchWatch watch(site, *machine);
  EXPECT_THAT(watch.look(Instant{}), IsEmpty());

  launch({"--name", "queue-0", "--site", site.file});
  EXPECT_THAT(watch.look(Instant{1s}), ElementsAre("queue-0"));
  launch({"--name=queue-1"}, {"PERDURE_DIR=" + folder.path().string()});
  EXPECT_THAT(watch.look(Instant{2s}), ElementsAre("queue-0", "queue-1"));

  EXPECT_THAT(watch.look(Instant{1s} + LaunchWatch::launch_time_max), ElementsAre("queue-1"));
}

TEST_F(Launches, OfAnotherSiteAreNot) {
  const testing::ScratchFolder other;
  ASSERT_TRUE(replace_file(other.path() / "site.toml", ""));

  launch({"--name", "queue-0", "--dir", other.path()}, {"PERDURE_DIR=" + folder.path().string()});

  EXPECT_THAT(LaunchWatch(site, *machine).look(Instant{}), IsEmpty());
}

}  // namespace
}  // namespace perdure::site
