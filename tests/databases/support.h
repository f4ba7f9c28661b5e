#pragma once

#include <gmock/gmock.h>

#include <list>

#include "conformance/driver.h"
#include "kit/postgres/connection.h"
#include "kit/redis/connection.h"
#include "lab/databases/databases.h"
#include "servers/ledger/ledger.h"
#include "servers/queue/queue.h"
#include "tests/base/scratch_folder.h"

namespace perdure::testing {

using calls::make_operation;
using conformance::Driver;
using conformance::Handle;
using ::testing::HasSubstr;

/// The value of a result that must have one.
template <typename T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return take_value(result);
}

template <typename T>
std::string complaint(const Result<T>& result) {
  return result ? "(no error)" : result.error().message;
}

enum class Kind { postgres, redis };

/// A running PostgreSQL with a ledger in it, or a Redis with queues.
class ScratchDatabase {
 public:
  explicit ScratchDatabase(Kind kind, const std::vector<std::string>& options = {}) : kind_(kind) {
    start(options);
  }
  ~ScratchDatabase() { std::ignore = database_.stop(); }

  void start(const std::vector<std::string>& options = {}) {
    lab::Command command =
        database_.start(kind_ == Kind::postgres ? "ledger-0" : "queue-0", "127.0.0.1");
    command.words.insert(command.words.end(), options.begin(), options.end());
    must(lab::run_command(command));
  }
  void kill() { must(database_.kill()); }
  void stop() { must(database_.stop()); }
  [[nodiscard]] std::string url() const { return must(database_.url()); }
  [[nodiscard]] Path data() const { return folder_.path() / "database/data"; }

  Result<kit::Program> open(kit::external::Claim& claim) const {
    return (kind_ == Kind::postgres ? servers::open_postgres_ledger : servers::open_redis_queue)(
        url(), claim);
  }

  /// Each opening is that of a new server process.
  conformance::Open new_data(const std::string& server = "s-" + to_hex(random_bytes(4))) {
    return [this, server] { return open(claims_.emplace_back(server)); };
  }

  /// As an operator would, with psql or redis-cli.
  std::vector<kit::postgres::Row> sql(const std::string& statement) const {
    return must(must(kit::postgres::Connection::open(url(), "test"))->run({statement}));
  }
  kit::redis::Reply command(const std::vector<std::string_view>& words) const {
    return must(must(kit::redis::Connection::open(url())).run(words));
  }

 private:
  Kind kind_;
  ScratchFolder folder_;
  lab::Database database_{PROGRAMS, folder_.path()};
  std::list<kit::external::Claim> claims_;
};

inline calls::Operation transfer(std::int64_t cents, std::string_view from = "a",
                                 std::string_view to = "b", std::string_view memo = "") {
  return make_operation(PERDURE_OP_TRANSFER, {cents}, {from, to, memo});
}

inline conformance::Subject ledger_subject(std::function<conformance::Open()> make_data) {
  return {.make_data = std::move(make_data),
          .preparation = {make_operation(PERDURE_OP_OPEN_ACCOUNT, {1000}, {"a"}),
                          make_operation(PERDURE_OP_OPEN_ACCOUNT, {0}, {"b"})},
          .write = [](int n) { return transfer(1, "a", "b", std::to_string(n)); },
          .count = make_operation(PERDURE_OP_BALANCE, {}, {"b"}),
          .refused = transfer(1, "b", "nobody")};
}

inline conformance::Subject queue_subject(std::function<conformance::Open()> make_data) {
  return {
      .make_data = std::move(make_data),
      .preparation = {make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"jobs"})},
      .write = [](int n) { return make_operation(PERDURE_OP_ENQUEUE, {}, {std::to_string(n)}); },
      .count = make_operation(PERDURE_OP_QUEUE_LENGTH),
      .refused = make_operation(PERDURE_OP_ACK, {1})};
}

/// One server process, whose every restart is a new connection under the same claim.
class Served : public ::testing::Test {
 protected:
  explicit Served(Kind kind) : kind(kind), database(kind) {
    must(server.restart());
    handle = must(server.attach());
    for (const calls::Operation& operation : subject.preparation) {
      const kit::Outcome outcome = must(server.call(handle, operation));
      if (outcome.has_opened()) handle = server.adopt(handle, outcome);
    }
  }

  std::int64_t count() { return must(server.call(handle, subject.count)).numbers(0); }

  const Kind kind;
  ScratchDatabase database;
  const conformance::Subject subject =
      kind == Kind::postgres ? ledger_subject({}) : queue_subject({});
  kit::external::Claim claim{Driver::server_name};
  Driver server{[this] { return database.open(claim); }};
  Handle handle;
};

}  // namespace perdure::testing
