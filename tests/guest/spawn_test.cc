#include "guest/host/spawn.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <thread>
#include <vector>

#include "base/file.h"

namespace perdure::guest {
namespace {

/// A `cat` between two pipes, whose ends lie past some hundreds of other descriptors.
class Cat {
 public:
  Cat() {
    std::array<int, 2> in{};
    std::array<int, 2> out{};
    EXPECT_EQ(::pipe2(in.data(), O_CLOEXEC) + ::pipe2(out.data(), O_CLOEXEC), 0);
    const Fd reading(::fcntl(Fd(in[0]).get(), F_DUPFD_CLOEXEC, 600));
    const Fd writing(out[1]);
    const Fd program = open_file("/bin/cat", O_RDONLY).value();
    input_ = Fd(in[1]);
    output_ = Fd(out[0]);
    pid_ = spawn_with(std::array{reading.get(), writing.get(), program.get()}, "cat").value();
  }

  [[nodiscard]] Path folder() const { return fmt::format("/proc/{}", pid_); }

  /// It ends only if nobody else has kept an end of its pipes.
  std::string echo_and_end(std::string_view text) {
    EXPECT_TRUE(write_all(input_.get(), text));
    input_ = {};
    std::string echo = read_all(output_.get()).value();
    EXPECT_EQ(::waitpid(pid_, nullptr, 0), pid_);
    return echo;
  }

 private:
  Fd input_;
  Fd output_;
  pid_t pid_;
};

TEST(Spawn, AChildGetsOnlyItsOwnDescriptorsAndASmallTable) {
  prepare_spawning();
  const Fd inheritable(::fcntl(STDERR_FILENO, F_DUPFD, 40));
  Cat cat;

  EXPECT_THAT(read_file(cat.folder() / "status").value(),
              ::testing::ContainsRegex("FDSize:\t(64|128|256)\n"));
  EXPECT_FALSE(
      std::filesystem::is_symlink(cat.folder() / "fd" / std::to_string(inheritable.get())));
  EXPECT_EQ(cat.echo_and_end("word"), "word");
}

TEST(Spawn, ManyThreadsAtOnceEachGetTheirOwn) {
  std::vector<std::jthread> threads(12);
  for (std::size_t i = 0; i < threads.size(); ++i) {
    threads[i] = std::jthread([word = std::to_string(i)] {
      for (int round = 0; round < 10; ++round) EXPECT_EQ(Cat().echo_and_end(word), word);
    });
  }
}

TEST(Spawn, AFileThatCannotBeRunIsReported) {
  const Fd folder = open_file("/", O_RDONLY).value();
  EXPECT_EQ(spawn_with(std::array{folder.get()}, "folder").error().code, EACCES);
}

}  // namespace
}  // namespace perdure::guest
