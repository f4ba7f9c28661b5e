// The image's side of its sockets on the host. tests/e2e/test_cut_connections.py has the real ones.

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sysexits.h>

#include "kernel/bytes.h"
#include "outside/network.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using Process = testing::Run;

std::vector<std::string> python(const std::string& text) {
  return {"/usr/bin/python3", "-Suc",
          "import _socket, os\n"
          "def connect(): line = _socket.socket(); line.connect(('127.0.0.1', 9)); return line\n" +
              text};
}

/// A peer that takes everything and says nothing.
calls::Outcome take_all(const calls::Operation&) {
  calls::Outcome outcome;
  const sockaddr_in own{.sin_family = AF_INET};
  outcome.add_strings(kernel::to_bytes(own));
  outcome.add_strings();
  return outcome;
}

TEST(OutsideSockets, AnsweredSendsOnIdleSocketsDoNotFillTheTableOfCalls) {
  Process run(
      python("lines = [connect() for _ in range(10)]\n"
             "print(sum(line.send(b'x') for line in lines for _ in range(60)))\n"
             "os.read(os.pipe()[0], 1)"));
  run.outside.network = take_all;

  ASSERT_EQ(run.advance(), kernel::Kernel::State::blocked);

  EXPECT_EQ(run.stream(outside::standard_output), "600\n");
  // What opened each socket, and a receive on it.
  EXPECT_LE(run.outside.calls_remembered(), 20);
}

TEST(OutsideSockets, BytesThatAPeerNeverTookFailTheProcess) {
  Process run(python("line = connect(); line.send(b'tour'); line.close()"));
  run.outside.network = [](const calls::Operation& operation) {
    calls::Outcome outcome = take_all(operation);
    if (operation.code() == outside::network_close) outcome.set_error(ETIMEDOUT);
    return outcome;
  };
  run.crash_every = 7;

  EXPECT_EQ(run.finish().status, EX_IOERR);
  EXPECT_THAT(run.outside.reports, Contains(HasSubstr("bytes unsent")));
}

TEST(OutsideSockets, BytesThatAResumeCutsOffAfterTheirCloseFailTheProcess) {
  for (const bool resumes : {false, true}) {
    Process run(python("line = connect(); line.send(b'tour'); line.close()"));
    run.outside.network = [&](const calls::Operation& operation) {
      calls::Outcome outcome = take_all(operation);
      if (operation.code() == outside::network_close) {
        run.outside.resumes_so_far.count += resumes ? 1 : 0;
        outcome.set_error(ECONNRESET);
      }
      return outcome;
    };

    EXPECT_EQ(run.finish().status, resumes ? EX_IOERR : 0);
  }
}

TEST(OutsideSockets, AConnectionThatTimedOutUnderASendDoesNotLookEnded) {
  Process run(python(R"(
import time
line = connect(); line.send(b'tour'); time.sleep(1)
try: line.recv(1)
except OSError as error: print(error.errno))"));
  run.outside.network = [](const calls::Operation& operation) {
    calls::Outcome outcome = take_all(operation);
    if (operation.code() == outside::network_receive) outcome.mutable_strings(0)->clear();
    if (operation.code() == outside::network_send) outcome.set_error(ETIMEDOUT);
    return outcome;
  };

  EXPECT_EQ(run.finish().output, fmt::format("{}\n", ETIMEDOUT));
}

TEST(OutsideSockets, TheFirstConnectToFindItConnectedSucceeds) {
  Process run(python(R"(
import select
line = _socket.socket(); line.setblocking(False)
print(line.connect_ex(('127.0.0.1', 9)), select.select([], [line], []) and 'ready',
      line.connect_ex(('127.0.0.1', 9)), line.connect_ex(('127.0.0.1', 9))))"));
  run.outside.network = take_all;
  run.crash_every = 7;

  EXPECT_EQ(run.finish().output, fmt::format("{} ready 0 {}\n", EINPROGRESS, EISCONN));
}

}  // namespace
}  // namespace perdure::testing
