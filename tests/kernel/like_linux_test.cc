// Each program prints what it observes. It must print the same as on the host's own kernel, and
// make exactly the same traps whether or not it is saved and restored along the way.

#include <gmock/gmock.h>

#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

struct Case {
  std::string name;
  std::vector<std::string> command;
  std::size_t crash_every = 1;

  friend std::ostream& operator<<(std::ostream& out, const Case& each) { return out << each.name; }
};

Case small(const std::string& name) { return {name, {program(name), "one", "two words"}}; }

class Program : public ::testing::TestWithParam<Case> {};

TEST_P(Program, BehavesAsOnLinuxThroughCrashes) {
  const Outcome native = run_natively(GetParam().command);
  ASSERT_NE(native.output, "");

  testing::Run calm(GetParam().command);
  ASSERT_EQ(calm.finish(), native) << calm.stream(outside::standard_error);
  EXPECT_THAT(calm.outside.reports, ::testing::IsEmpty());
  EXPECT_EQ(calm.outside.calls_remembered(), 0);

  testing::Run crashing(GetParam().command);
  crashing.crash_every = GetParam().crash_every;
  EXPECT_EQ(crashing.finish(), native);
  EXPECT_EQ(crashing.traps, calm.traps);
}

INSTANTIATE_TEST_SUITE_P(Small, Program,
                         ::testing::Values(small("hello"), small("hello_dynamic"), small("memory"),
                                           small("time"), small("signals"), small("polling"),
                                           small("threads"), small("children"), small("identity"),
                                           small("sockets"), small("timers"), small("sharing"),
                                           small("stopping"), small("stack"), small("limits"),
                                           small("advice"), small("rules"), small("inheritance"),
                                           small("faults"), small("wake_ups"),
                                           Case{"signal_queue", {program("signal_queue")}, 17}),
                         ::testing::PrintToStringParamName());

constexpr const char* pipeline = R"sh(
  seq 1 30000 | sort -r | awk '{ sum += $1 } END { print sum, NR }'
  echo "$(printf 'b\na\n' | sort | tr -d '\n')" > kept; cat kept
  /bin/readlink /proc/self/exe
  yes | head -n 2
  (exit 3); echo $?
  sleep 0.01 & wait
  fifo=/tmp/fifo-$$; mkfifo $fifo
  for word in first second; do echo $word > $fifo & cat $fifo; wait; done
  cat $fifo & sleep 0.01; echo third > $fifo; wait
  echo lost | dd of=$fifo oflag=nonblock 2>/dev/null || echo no reader
  exec 3<> $fifo; rm $fifo; echo fourth >&3; read word <&3; echo $word
  cp /bin/echo /tmp/copied-$$ && /tmp/copied-$$ from tmp; rm /tmp/copied-$$
  printf '#!/bin/sh\necho script "$@"\n' > script; chmod +x script; ./script a b
)sh";

constexpr const char* python = R"(
import asyncio, hashlib, subprocess, threading
sums = {}
def work(n): sums[n] = sum(range(n))
threads = [threading.Thread(target=work, args=(n,)) for n in (10, 1000)]
for thread in threads: thread.start()
for thread in threads: thread.join()
async def later(word): return await asyncio.sleep(0.01, word)
print(sorted(sums.items()), asyncio.run(later("async")), hashlib.sha256(b"x").hexdigest())
print(subprocess.run(["tr", "a", "b"], input="banana", text=True, capture_output=True).stdout)
)";

constexpr const char* interfaces = R"(
import fcntl, socket
print(socket.if_nameindex()[0], socket.if_nametoindex("lo"), socket.if_indextoname(1))
FLAGS, ADDRESS, MASK = 0x8913, 0x8915, 0x891b
for request in FLAGS, ADDRESS, MASK:
    print(fcntl.ioctl(socket.socket(), request, b"lo".ljust(40, b"\0")))
)";

TEST(Interfaces, LetGetaddrinfoGiveAddressesOfEitherFamily) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
from socket import *
for host, family in ("192.0.2.1", AF_INET), ("2001:db8::1", AF_INET6):
    print(getaddrinfo(host, 80, family, flags=AI_ADDRCONFIG | AI_NUMERICHOST)[0][4][0])
)"});

  EXPECT_EQ(run.finish(), (Outcome{0, "192.0.2.1\n2001:db8::1\n"}));
}

INSTANTIATE_TEST_SUITE_P(
    Debian, Program,
    ::testing::Values(Case{"sha256sum", {"/usr/bin/sha256sum", "/bin/sh"}},
                      Case{"awk", {"/usr/bin/awk", "BEGIN { print sqrt(2), length(\"four\") }"}},
                      Case{"shell", {"/bin/sh", "-c", pipeline}, 23},
                      Case{"bash", {"/bin/bash", "-c", pipeline}, 29},
                      Case{"interfaces", {"/usr/bin/python3", "-Sc", interfaces}, 7},
                      Case{"python", {"/usr/bin/python3", "-c", python}, 101}),
    ::testing::PrintToStringParamName());

}  // namespace
}  // namespace perdure::testing
