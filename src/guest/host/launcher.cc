#include "guest/host/launcher.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/file.h"
#include "base/threads.h"
#include "guest/host/spawn.h"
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

/// Where no limit keeps a stub's registers from the collector of crashes, the stub must be
/// undumpable. A node that is not root can then read it only if it is root of a user namespace.
std::string choose_user_map() {
  rlimit core{};
  const bool limit_works =
      ::getrlimit(RLIMIT_CORE, &core) == 0 && core.rlim_max > 0 &&
      !read_file("/proc/sys/kernel/core_pattern").value_or("").starts_with('@');
  return limit_works || ::geteuid() == 0 ? "" : fmt::format("0 {} 1", ::geteuid());
}

}  // namespace

Result<std::unique_ptr<Launcher>> Launcher::create() {
  prepare_spawning();
  Fd stub = TRY(make_stub_file());
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  const Fd reading_end(ends[0]);
  return std::unique_ptr<Launcher>(new Launcher(std::move(stub), Fd(ends[1])));
}

Launcher::Launcher(Fd stub, Fd lifeline)
    : stub_(std::move(stub)),
      lifeline_(std::move(lifeline)),
      user_map_(choose_user_map()),
      reaper_([this](const std::stop_token& stop) { reap(stop); }) {}

Result<pid_t> Launcher::spawn(int channel, int sender, int trace, int shared_memory) {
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
  const pid_t pid = TRY(spawn_with(sources, "perdure-guest", user_map_));
  core_limit_.add(pid);
  return pid;
}

void Launcher::dispose(pid_t pid) {
  core_limit_.remove(pid);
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
