#pragma once

#include <gmock/gmock.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kit/sqlite/open.h"
#include "sim/loop.h"
#include "sim/network.h"
#include "tests/base/scratch_folder.h"
#include "tests/kit/support/fake_disk.h"
#include "tests/kit/support/fake_names.h"
#include "tests/kit/support/tap.h"

/// Real clients and servers, with real SQLite files, on a simulated clock and network.
namespace perdure::testing {

using calls::make_operation;
using calls::Outcome;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class World {
 public:
  World();

  io::Loop& loop() { return loop_; }
  io::Network& network() { return network_; }
  sim::Fabric& fabric() { return fabric_; }
  void run_for(Duration duration) { clock_.run_for(duration); }
  bool run_until(const std::function<bool()>& done) { return clock_.run_until(done, 1min); }
  void step_wall_time(Duration step) { loop_.step_wall_time(step); }
  void set_job_latency(sim::Latency latency) { job_latency_ = latency; }

  FakeNames names;

 private:
  sim::Chance chance_{1};
  sim::Clock clock_;
  sim::Latency job_latency_{100us, 500us};
  sim::Fabric fabric_{clock_, chance_};
  sim::Loop loop_{clock_, chance_, job_latency_};
  sim::Network network_{fabric_, loop_, "host"};
};

/// `SELECT count(*) FROM what`, in a server's folder.
std::int64_t count_rows(const Path& folder, const std::string& what);

/// As the `sqlite3` command would.
void run_in_plain_sqlite(const Path& file, const std::string& sql);

/// Damage that the page's seal does not show, as if it had been done before there was one.
void flip_under_seal(const Path& file, std::size_t at, char bits);

/// Starts at once, with auditing on, and takes a new address at each start.
class TestServer {
  ScratchFolder scratch_;

 public:
  using Open = std::function<Result<kit::Program>(const Path&)>;

  TestServer(World& world, std::string name, Open open);

  Result<> try_start();
  void stop();
  void restart();
  /// Stops the server, as an operator would before rebinding it.
  void rebind();

  [[nodiscard]] io::Address address() const { return port_->address(); }
  [[nodiscard]] std::unique_ptr<kit::sqlite::Database> database() const;
  [[nodiscard]] std::int64_t count(const std::string& what) const {
    return count_rows(folder, what);
  }
  [[nodiscard]] std::vector<kit::AuditRow> audit(std::uint64_t after = 0) const;

  const Path folder = scratch_.path();
  std::string name;
  Open open;
  /// For the next start.
  bool audits = true;
  std::optional<Error> fatal;

 private:
  World& world_;
  std::unique_ptr<io::Port> port_;
  std::unique_ptr<kit::Server> server_;
};

struct Node {
  explicit Node(World& world) : world(world) {}

  World& world;
  Tap tap{world.network()};
  std::unique_ptr<calls::Client> client =
      calls::make_client(world.loop(), tap, world.names.subscribe());
};

/// A handle as an image holds it, so a copy is a checkpoint from which calls repeat their IDs.
struct Handle {
  std::string server;
  HandleId id;
  calls::Capability capability;
  std::uint64_t sequence = 0;
};

/// One life of a process.
class Life {
 public:
  /// A new process, in a shard of its own.
  explicit Life(Node& node);
  Life(Node& node, calls::Caller caller);

  /// The same process under the next ballot.
  [[nodiscard]] calls::Caller next_life() const;

  CallId start(Handle& handle, calls::Operation operation);
  CallId start_attach(const std::string& server);
  CallId end(const std::string& server);
  [[nodiscard]] bool answered(CallId call) const { return outcomes_.contains(call); }
  /// Fails the test if no outcome comes within a simulated minute.
  Outcome wait(CallId call);

  Outcome call(Handle& handle, calls::Operation operation);
  Handle attach(const std::string& server);
  Handle open(Handle& handle, calls::Operation operation);
  void settle(const Handle& handle, bool closed = false) const;

  const calls::Caller caller;
  std::unique_ptr<calls::Session> session;
  std::vector<CallId> answer_order;
  std::vector<CallId> mismatches;
  bool fenced = false;

 private:
  CallId send(const Handle& handle, calls::Operation operation);
  Handle adopt(const std::string& server, CallId opening);

  World& world_;
  CallId last_call_;
  HandleId last_handle_;
  std::map<CallId, Outcome> outcomes_;
};

template <typename... Numbers>
auto HasNumbers(Numbers... numbers) {
  const auto numbers_of = [](const auto& message) {
    return std::vector<std::int64_t>(message.numbers().begin(), message.numbers().end());
  };
  return ::testing::ResultOf(numbers_of, ElementsAre(numbers...));
}

MATCHER_P(FailsWith, code, "") {
  *result_listener << "has error " << arg.error() << ": " << arg.message();
  return arg.error() == code;
}

inline auto Succeeds() { return FailsWith(0); }

MATCHER_P(HasString, text, "") {
  *result_listener << "has error " << arg.error() << " and strings "
                   << ::testing::PrintToString(arg.strings());
  return arg.strings_size() == 1 && arg.strings(0) == text;
}

struct WorldTest : ::testing::Test {
  World world;
  Node node{world};
  Life life{node};
};

/// Account "a" holds 100 cents, and "b" none.
struct LedgerTest : WorldTest {
  LedgerTest();

  /// From "a" to "b".
  static calls::Operation transfer(std::int64_t cents);
  static calls::Operation balance(std::string_view account);
  [[nodiscard]] std::int64_t balance_on_disk(std::string_view account) const;

  TestServer ledger;
  Handle root = life.attach(ledger.name);
};

/// Two processes with a handle each to one empty queue.
struct QueueTest : WorldTest {
  QueueTest();

  static calls::Operation enqueue(std::string_view body);
  Handle open_jobs(Life& who) const;

  TestServer queue;
  Life producer{node};
  Handle jobs = open_jobs(life);
  Handle feed = open_jobs(producer);
};

}  // namespace perdure::testing
