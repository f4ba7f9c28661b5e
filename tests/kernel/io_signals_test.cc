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

constexpr const char* blocking_script = R"(
import fcntl, os, signal, socket, time
def watch(end):
    fcntl.fcntl(end, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(end, fcntl.F_SETFL, fcntl.fcntl(end, fcntl.F_GETFL) | os.O_ASYNC)
def show(what): print(what, signal.sigtimedwait({signal.SIGIO}, 0) is not None, flush=True)
def drain(end):
    try:
        while end.recv(1 << 20, socket.MSG_DONTWAIT): pass
    except BlockingIOError: pass
def await_sleep(pid):
    while open(f"/proc/{pid}/stat").read().rsplit(") ")[-1][0] != "S": time.sleep(0.01)

heard = []
signal.signal(signal.SIGIO, lambda *_: heard.append(True))
ours, theirs = socket.socketpair()
watch(ours)
if os.fork() == 0:
    left = 1000000
    while left: left -= len(theirs.recv(50000))
    os._exit(0)
print("a blocking write", os.write(ours.fileno(), bytes(1000000)), flush=True)
os.wait(); print(heard, flush=True)

signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGIO})
if os.fork() == 0: await_sleep(os.getppid()); theirs.send(b"x"); os._exit(0)
ours.recv(1); os.wait(); show("input for a blocked reader")
theirs.send(b"x"); show("input for nobody")
ours.send(bytes(170000)); drain(theirs); show("room, with no write refused")
for flags in socket.MSG_DONTWAIT, 0:
    ours.setblocking(flags != 0)
    try:
        while True: ours.send(bytes(70000), flags)
    except BlockingIOError: show("full")
    drain(theirs); show("room after a refusal")
)";

// Linux prints the same, but for a rare race between a waiter and its waker.
TEST(IoSignals, AStreamTellsOfNothingThatABlockedCallWaitsFor) {
  testing::Run run({"/usr/bin/python3", "-Sc", blocking_script});
  run.crash_every = 7;

  EXPECT_EQ(run.finish(), (Outcome{0, R"(a blocking write 1000000
[]
input for a blocked reader False
input for nobody True
room, with no write refused False
full False
room after a refusal True
full False
room after a refusal True
)"}));
}

}  // namespace
}  // namespace perdure::testing
