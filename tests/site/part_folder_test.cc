#include "site/identity/part_folder.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

namespace perdure::site {
namespace {

TEST(PartFolder, IsTakenOnceTheChildOfAnEndedHolderHasLetGo) {
  std::string folder = ::testing::TempDir() + "part-XXXXXX";
  ASSERT_NE(::mkdtemp(folder.data()), nullptr);
  const Part part{.name = "node-0", .machine = std::make_shared<Machine>(Machine{.dir = folder})};
  const pid_t holder = ::fork();
  if (holder == 0) {
    const Result<Fd> lock = lock_folder(part);
    if (::fork() == 0) std::this_thread::sleep_for(200ms);
    ::_exit(lock ? 0 : 1);
  }
  int status = -1;
  ::waitpid(holder, &status, 0);
  ASSERT_EQ(status, 0);

  EXPECT_TRUE(lock_folder(part));
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace perdure::site
