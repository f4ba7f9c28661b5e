#include "guest/host/launcher.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <span>
#include <vector>

#include "base/file.h"
#include "base/lifetime.h"
#include "base/threads.h"
#include "stub/abi.h"
#include "stub/executable.h"

namespace perdure::guest {
namespace {

/// MFD_EXEC, from Linux 6.3. Before that every memfd is executable.
constexpr unsigned memfd_executable = 0x10;
/// Where the child finds the stub's file. The stub closes it.
constexpr int executable_fd = stub::shared_fd + 1;

Path path_of(int fd) { return fmt::format("/proc/self/fd/{}", fd); }

Result<Fd> make_stub_file() {
  constexpr unsigned flags = MFD_CLOEXEC | MFD_ALLOW_SEALING;
  Fd file(::memfd_create("perdure-stub", flags | memfd_executable));
  if (!file && errno == EINVAL) file = Fd(::memfd_create("perdure-stub", flags));
  if (!file) {
    return fail_errno("cannot make an executable memfd, which takes vm.memfd_noexec below 2");
  }
  TRY(write_all(file.get(), stub::executable()));
  if (::fcntl(file.get(), F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    return fail_errno("cannot seal the stub's file");
  }
  return file;
}

/// Runs the stub in a process group of its own, with every signal blocked and `sources` as its
/// descriptors from 0 up. posix_spawn shares the node's memory until the exec, so it takes no
/// longer in a big node.
Result<pid_t> spawn_with(std::span<const int> sources) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  const Hold free_actions([&] { ::posix_spawn_file_actions_destroy(&actions); });
  const int count = static_cast<int>(sources.size());
  std::vector<Fd> raised;
  int error = 0;
  for (int target = 0; target < count && error == 0; ++target) {
    int source = sources[target];
    // A low one might be overwritten before its turn.
    if (source < count) source = raised.emplace_back(::fcntl(source, F_DUPFD_CLOEXEC, count)).get();
    error = ::posix_spawn_file_actions_adddup2(&actions, source, target);
  }
  if (error == 0) error = ::posix_spawn_file_actions_addclosefrom_np(&actions, count);

  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  const Hold free_attributes([&] { ::posix_spawnattr_destroy(&attributes); });
  sigset_t all_signals;
  ::sigfillset(&all_signals);
  ::posix_spawnattr_setsigmask(&attributes, &all_signals);
  // A session would be a scheduler group, in which one program weighs as much as the whole node.
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);

  std::string name = "perdure-guest";
  const std::array<char*, 2> arguments{name.data(), nullptr};
  const std::array<char*, 1> no_environment{};
  pid_t pid = 0;
  if (error == 0) {
    error = ::posix_spawn(&pid, path_of(executable_fd).c_str(), &actions, &attributes,
                          arguments.data(), no_environment.data());
  }
  if (error == 0) return pid;
  errno = error;
  return fail_errno("cannot start a host process");
}

}  // namespace

Result<std::unique_ptr<Launcher>> Launcher::create() {
  Fd stub = TRY(make_stub_file());
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  const Fd reading_end(ends[0]);
  return std::unique_ptr<Launcher>(new Launcher(std::move(stub), Fd(ends[1])));
}

Launcher::Launcher(Fd stub, Fd lifeline)
    : stub_(std::move(stub)),
      lifeline_(std::move(lifeline)),
      reaper_([this](const std::stop_token& stop) { reap(stop); }) {}

Result<pid_t> Launcher::spawn(int channel, int sender, int trace, int shared_memory) const {
  // An open file signals only one process, so each stub needs a reading end of its own.
  const Fd lifeline = TRY(open_file(path_of(lifeline_.get()), O_RDONLY | O_NONBLOCK));
  std::array<int, executable_fd + 1> sources{};
  sources[stub::channel_fd] = channel;
  sources[stub::lifeline_fd] = lifeline.get();
  // Without a trace socket, anything on which a send fails keeps its place.
  sources[stub::trace_fd] = trace >= 0 ? trace : lifeline.get();
  sources[stub::sender_fd] = sender;
  sources[stub::shared_fd] = shared_memory;
  sources[executable_fd] = stub_.get();
  return spawn_with(sources);
}

void Launcher::dispose(pid_t pid) {
  ::kill(pid, SIGKILL);
  const std::scoped_lock lock(mutex_);
  killed_.push_back(pid);
  killed_changed_.notify_one();
}

void Launcher::reap(const std::stop_token& stop) {
  block_signals();

  std::unique_lock lock(mutex_);
  while (killed_changed_.wait(lock, stop, [this] { return !killed_.empty(); })) {
    const pid_t pid = killed_.front();
    killed_.pop_front();
    lock.unlock();
    ::waitpid(pid, nullptr, 0);
    lock.lock();
  }
}

}  // namespace perdure::guest
