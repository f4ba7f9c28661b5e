#include "lab/rig/command.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <csignal>

#include "base/file.h"

namespace perdure::lab {
namespace {

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size());
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  return pointers;
}

/// A file in memory stands in for a pipe, so that neither side ever waits for the other.
Result<Fd> memory_file(std::string_view bytes = {}) {
  Fd fd(::memfd_create("lab", MFD_CLOEXEC));
  if (!fd) return fail_errno("cannot make a file in memory");
  TRY(write_at(fd.get(), 0, bytes));
  return fd;
}

Result<std::string> contents(const Fd& file) {
  ::lseek(file.get(), 0, SEEK_SET);
  return read_all(file.get());
}

}  // namespace

Result<pid_t> spawn(const Command& command, std::span<const int> descriptors) {
  std::vector<char*> words = pointers_to(command.words);
  words.push_back(nullptr);
  std::vector<char*> environment = pointers_to(command.environment);
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const int count = static_cast<int>(descriptors.size());
  std::vector<Fd> raised;
  int number = 0;
  for (int fd : descriptors) {
    // One that is below its place would be overwritten before its turn.
    if (fd < number) fd = raised.emplace_back(::fcntl(fd, F_DUPFD_CLOEXEC, count)).get();
    posix_spawn_file_actions_adddup2(&actions, fd, number++);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, number);
  pid_t child = 0;
  errno = ::posix_spawnp(&child, words[0], &actions, nullptr, words.data(), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  if (child == 0) return fail_errno("cannot run {}", command.words[0]);
  return child;
}

int exit_code_of(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
}

int reap(pid_t child) {
  int status = 0;
  TEMP_FAILURE_RETRY(::waitpid(child, &status, 0));
  return exit_code_of(status);
}

bool wait_readable(int fd, Duration limit) {
  pollfd wanted{.fd = fd, .events = POLLIN};
  const auto limit_ms = std::chrono::ceil<std::chrono::milliseconds>(std::max(limit, 0ns));
  return TEMP_FAILURE_RETRY(::poll(&wanted, 1, static_cast<int>(limit_ms.count()))) > 0;
}

Result<std::string> run_command(const Command& command, std::string_view input, Duration limit) {
  const Fd in = TRY(memory_file(input));
  const Fd out = TRY(memory_file());
  const Fd errors = TRY(memory_file());
  const pid_t child = TRY(spawn(command, std::array{in.get(), out.get(), errors.get()}));
  const Fd ended(static_cast<int>(::syscall(SYS_pidfd_open, child, 0)));
  const bool in_time = wait_readable(ended.get(), limit);
  if (!in_time) ::kill(child, SIGKILL);
  const int code = reap(child);
  if (code == 0) return contents(out);

  const std::string said = boost::trim_copy(TRY(contents(errors)));
  return fail(in_time ? EIO : ETIMEDOUT, "`{:.200}` {}: {}",
              fmt::to_string(fmt::join(command.words, " ")),
              in_time ? fmt::format("exited with {}", code) : "took too long", said);
}

}  // namespace perdure::lab
