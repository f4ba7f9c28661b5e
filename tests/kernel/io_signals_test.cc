// O_ASYNC on pipes and Unix sockets.

#include <gmock/gmock.h>

#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

constexpr const char* script = R"(
import fcntl, os, signal, socket, struct, termios
OWN = signal.SIGRTMIN + 1
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGIO, OWN})
def show(what):
    info = signal.sigtimedwait({signal.SIGIO, OWN}, 0)
    print(what, info and (info.si_signo, info.si_code, info.si_band), flush=True)
def watch(end):
    fcntl.ioctl(end, termios.FIOASYNC, struct.pack("i", 1))
    fcntl.fcntl(end, fcntl.F_SETOWN, os.getpid())

ours, theirs = socket.socketpair()
theirs.send(b"before")
watch(ours)
print(fcntl.fcntl(ours, fcntl.F_GETFL) & os.O_ASYNC, fcntl.fcntl(ours, fcntl.F_GETOWN) == os.getpid())
show("old bytes")
theirs.send(b"more"); show("new bytes"); show("only once")
ours.recv(100); show("its own read")
ours.send(b"back"); show("its own write")
theirs.recv(100); show("room that it did not lack")
fcntl.fcntl(ours, fcntl.F_SETSIG, OWN)
theirs.send(b"more"); show("a signal of its choice")
fcntl.fcntl(ours, fcntl.F_SETFL, 0)
theirs.send(b"more"); show("turned off")
fcntl.fcntl(ours, fcntl.F_SETFL, os.O_ASYNC)
theirs.close(); show("closed")

reader, writer = os.pipe()
watch(reader)
if os.fork() == 0: os.write(writer, b"x"); os._exit(0)
print(signal.sigwait({signal.SIGIO})); os.wait()
os.close(writer); show("no writer is left")
try: fcntl.fcntl(reader, fcntl.F_SETOWN, 2**30)
except ProcessLookupError: print("no such owner")
)";

TEST(IoSignals, ComeAsOnLinuxThroughCrashes) {
  const std::vector<std::string> command{"/usr/bin/python3", "-Sc", script};
  const Outcome native = run_natively(command);
  ASSERT_EQ(native.status, 0) << native.output;
  testing::Run run(command);
  run.crash_every = 7;

  EXPECT_EQ(run.finish(), native);
  EXPECT_THAT(run.outside.reports, ::testing::IsEmpty());
}

}  // namespace
}  // namespace perdure::testing
