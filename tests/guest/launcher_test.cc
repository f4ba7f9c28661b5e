#include "guest/host/launcher.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "guest/host/host_thread.h"

namespace perdure::guest {
namespace {

/// The stop catches most stubs before their first instruction, and the rest at any later one.
TEST(Launcher, AStubEndsWithItsNodeHoweverEarlyThatGoes) {
  for (int round = 0; round < 100; ++round) {
    auto launcher = Launcher::create().value();
    const Fd memory = HostThread::make_file().value();
    const auto thread = HostThread::map(memory.get()).value();
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), 0);
    const Fd ours(ends[0]);
    const Fd theirs(ends[1]);
    const pid_t stub = launcher->spawn(theirs.get(), ours.get(), -1, memory.get()).value();
    ::kill(stub, SIGSTOP);
    const Fd process(static_cast<int>(::syscall(SYS_pidfd_open, stub, 0)));

    launcher.reset();
    ::kill(stub, SIGCONT);

    pollfd ending{.fd = process.get(), .events = POLLIN};
    const int ended = ::poll(&ending, 1, 60'000);
    ::kill(stub, SIGKILL);
    ::waitpid(stub, nullptr, 0);
    ASSERT_EQ(ended, 1) << "in round " << round;
  }
}

}  // namespace
}  // namespace perdure::guest
