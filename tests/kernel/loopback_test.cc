// An image's own addresses, and its own name.

#include <gmock/gmock.h>

#include "kernel/identity.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(Loopback, AddressesFamiliesAndOptionsActAsOnLinuxThroughCrashes) {
  const std::vector<std::string> command{"/usr/bin/python3", "-S", PROGRAM_SOURCES "/loopback.py"};
  const Outcome native = run_natively(command);
  if (native.status != 0 && !std::filesystem::exists("/proc/net/if_inet6"))
    GTEST_SKIP() << "no IPv6";
  ASSERT_EQ(native.status, 0) << native.output;
  testing::Run run({command[0], "-Sc", read_file(command[2]).value()});
  run.crash_every = 13;

  EXPECT_EQ(run.finish(), native);
}

TEST(Loopback, WhatCouldHaveNoEffectIsRefusedByName) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
import errno, fcntl
from socket import *
def show(action, *arguments):
    try: action(*arguments); print("accepted")
    except OSError as error: print(errno.errorcode[error.errno])
first = create_server(("127.0.0.1", 4000), reuse_port=True)
show(lambda: create_server(("127.0.0.1", 4000), reuse_port=True))
IP_RECVERR, SIOCETHTOOL, RNDGETENTCNT = 11, 0x8946, 0x80045200
udp = socket(type=SOCK_DGRAM)
udp.setsockopt(IPPROTO_IP, IP_RECVERR, 1)
show(udp.sendto, b"x", ("127.0.0.1", 9))
show(fcntl.ioctl, udp, SIOCETHTOOL, bytes(16))
show(fcntl.ioctl, open("/dev/urandom"), RNDGETENTCNT, bytes(4))
udp.setsockopt(SOL_SOCKET, SO_RCVBUF, 1 << 30)
print(udp.getsockopt(SOL_SOCKET, SO_RCVBUF))
)"});

  EXPECT_EQ(run.finish(), (Outcome{0, "EADDRINUSE\nENOTSUP\nENOTSUP\nENOTSUP\n131072\n"}));
  EXPECT_THAT(run.outside.reports, ElementsAre(HasSubstr("SO_REUSEPORT"), HasSubstr("IP_RECVERR"),
                                               HasSubstr("0x8946"), HasSubstr("RNDGETENTCNT")));
}

// The clock is virtual, so only a wait lets the 200 ms pass.
TEST(Loopback, CorkedBytesWaitForTheRestOrFor200MillisecondsThroughCrashes) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
import select, time
from socket import *
server = create_server(("127.0.0.1", 0))
client = create_connection(server.getsockname())
peer = server.accept()[0]
def after(*steps):
    for step in steps:
        step()
        print(len(peer.recv(1 << 20)) if select.select([peer], [], [], 0)[0] else "-", end=" ")
    print()
more = lambda size=4: client.send(bytes(size), MSG_MORE)
plain = lambda: client.send(b"x")
option = lambda name, value: lambda: client.setsockopt(IPPROTO_TCP, name, value)
after(more, more, plain)
after(option(TCP_CORK, 1), plain, plain, option(TCP_CORK, 0))
after(more, option(TCP_NODELAY, 1))
after(more, lambda: time.sleep(0.15), lambda: select.select([peer], [], []))
after(lambda: more(32770), lambda: client.shutdown(SHUT_WR))
client = create_connection(server.getsockname())
peer = server.accept()[0]
after(more, client.close)
)"});
  run.crash_every = 7;

  EXPECT_EQ(run.finish(), (Outcome{0, "- - 9 \n- - - 2 \n- 4 \n- - 4 \n32768 2 \n- 4 \n"}));
}

TEST(Loopback, AResetIsReportedOnceAndWithoutASignalThroughCrashes) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
import errno, os, signal, threading
from socket import *
signal.signal(signal.SIGPIPE, lambda *_: print("SIGPIPE", end=" "))
server = create_server(("127.0.0.1", 0))
def connect():
    global client, peer
    client = create_connection(server.getsockname())
    peer = server.accept()[0]
def show(*steps):
    for step in steps:
        try: print(step(), end=" ")
        except OSError as error: print(errno.errorcode[error.errno], end=" ")
    print()
read = lambda: client.recv(1)
for write in (lambda: client.send(b"x"), lambda: client.send(b"x", MSG_MORE),
              lambda: os.write(client.fileno(), b"x")):
    connect()
    client.send(b"unread")
    peer.close()
    show(write, read, write)
connect()
threading.Thread(target=lambda: (peer.recv(1), peer.close())).start()
show(lambda: 0 < client.send(bytes(16 << 20)) < 16 << 20, read)
)"});
  run.crash_every = 29;
  const std::string reset = "ECONNRESET b'' SIGPIPE EPIPE \n";

  EXPECT_EQ(run.finish(), (Outcome{0, reset + reset + reset + "True ECONNRESET \n"}));
}

TEST(Loopback, AProgramResolvesItsOwnHostNameAndServesAtIt) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
import os
from socket import *
server = create_server((gethostname(), 4000))
print(create_connection((gethostname(), 4000)).getpeername()[0], getfqdn(), gethostbyname("localhost"))
print(len(open("/etc/hosts", "rb").read()) == os.stat("/etc/hosts").st_size)
)"});
  run.crash_every = 13;
  const std::string host = kernel::Identity::of(run.id, run.spec.name()).host_name;

  EXPECT_EQ(run.finish(), (Outcome{0, fmt::format("127.0.1.1 {} 127.0.0.1\nTrue\n", host)}));
}

}  // namespace
}  // namespace perdure::testing
