#include "tests/kit/support/world.h"

#include <spdlog/spdlog.h>
#include <sqlite3.h>

#include <utility>

#include "kit/sqlite/seal_vfs.h"
#include "servers/ledger/ledger.h"
#include "servers/queue/queue.h"

namespace perdure::testing {
namespace {

using kit::sqlite::Database;

std::unique_ptr<Database> open_database(const Path& folder, Database::Mode mode) {
  return Database::open(kit::sqlite::database_file(folder), mode).value();
}

calls::Caller new_caller(io::Loop& loop) {
  const ProcessId process{loop.random(), loop.random()};
  return {process, "process-" + process.hex(), ShardId{process.low / 2}, Ballot{1}};
}

}  // namespace

World::World() {
  fake_disk() = {};
  spdlog::set_level(spdlog::level::err);
}

std::int64_t count_rows(const Path& folder, const std::string& what) {
  const auto database = open_database(folder, Database::Mode::read_only);
  return database->value<std::int64_t>("SELECT count(*) FROM " + what).value();
}

void run_in_plain_sqlite(const Path& file, const std::string& sql) {
  sqlite3* connection = nullptr;
  sqlite3_open(file.c_str(), &connection);
  EXPECT_EQ(sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr), SQLITE_OK)
      << sqlite3_errmsg(connection);
  sqlite3_close(connection);
}

void flip_under_seal(const Path& file, std::size_t at, char bits) {
  constexpr int size = kit::sqlite::sealed_page_bytes;
  const std::size_t start = at - at % size;
  std::string page = read_file(file).value().substr(start, size);
  page[at - start] = static_cast<char>(page[at - start] ^ bits);
  sqlite3* connection = nullptr;
  sqlite3_open_v2(file.c_str(), &connection, SQLITE_OPEN_READWRITE, kit::sqlite::seal_vfs());
  sqlite3_file* main = nullptr;
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&main));
  EXPECT_EQ(main->pMethods->xWrite(main, page.data(), size, static_cast<std::int64_t>(start)),
            SQLITE_OK);
  sqlite3_close(connection);
  std::filesystem::remove(Path(file) += "-seals");
}

TestServer::TestServer(World& world, std::string name, Open open)
    : name(std::move(name)), open(std::move(open)), world_(world) {
  restart();
}

Result<> TestServer::try_start() {
  fatal.reset();
  port_ = TRY(world_.network().listen({"host", 0}));
  server_ = TRY(kit::serve(world_.loop(), *port_, TRY(open(folder)),
                           {.name = name,
                            .audit = audits,
                            .register_server = world_.names.registrar(),
                            .on_fatal = [this](const Error& error) { fatal = error; }}));
  return {};
}

void TestServer::stop() {
  server_.reset();
  port_.reset();
}

void TestServer::restart() {
  stop();
  const auto started = try_start();
  ASSERT_TRUE(started) << started.error().message;
}

void TestServer::rebind() {
  stop();
  world_.names.rebind(name, kit::sqlite::renew_volume(folder).value().bytes());
}

std::unique_ptr<Database> TestServer::database() const {
  return open_database(folder, Database::Mode::read_write);
}

std::vector<kit::AuditRow> TestServer::audit(std::uint64_t after) const {
  std::vector<kit::AuditRow> rows;
  EXPECT_TRUE(
      kit::sqlite::read_audit(folder, after, [&](const auto& row) { rows.push_back(row); }));
  return rows;
}

Life::Life(Node& node) : Life(node, new_caller(node.world.loop())) {}

Life::Life(Node& node, calls::Caller caller) : caller(std::move(caller)), world_(node.world) {
  const auto on_outcome = [this](CallId call, Outcome outcome) {
    EXPECT_TRUE(outcomes_.emplace(call, std::move(outcome)).second) << "answered twice";
    answer_order.push_back(call);
  };
  session = node.client->open_session(
      this->caller, {.on_outcome = on_outcome,
                     .on_mismatch = [this](CallId call) { mismatches.push_back(call); },
                     .on_fenced = [this] { fenced = true; }});
}

calls::Caller Life::next_life() const {
  calls::Caller next = caller;
  next.ballot = caller.ballot.next();
  return next;
}

CallId Life::send(const Handle& handle, calls::Operation operation) {
  auto request = std::make_shared<calls::Request>();
  request->set_process(caller.process.bytes());
  request->set_handle(handle.id.value());
  request->set_sequence(handle.sequence);
  *request->mutable_capability() = handle.capability;
  *request->mutable_operation() = std::move(operation);
  last_call_ = last_call_.next();
  session->send(last_call_, handle.server, std::move(request));
  return last_call_;
}

CallId Life::start(Handle& handle, calls::Operation operation) {
  if (!calls::is_read(operation)) ++handle.sequence;
  return send(handle, std::move(operation));
}

CallId Life::start_attach(const std::string& server) {
  return send({server}, make_operation(PERDURE_OP_ATTACH));
}

CallId Life::end(const std::string& server) {
  return send({server}, make_operation(PERDURE_OP_END_PROCESS));
}

Outcome Life::wait(CallId call) {
  if (world_.run_until([&] { return answered(call); })) return outcomes_.at(call);
  ADD_FAILURE() << "call " << call.value() << " was never answered";
  return calls::refusal(ETIMEDOUT);
}

Outcome Life::call(Handle& handle, calls::Operation operation) {
  return wait(start(handle, std::move(operation)));
}

Handle Life::adopt(const std::string& server, CallId opening) {
  const Outcome outcome = wait(opening);
  EXPECT_THAT(outcome, Succeeds());
  last_handle_ = last_handle_.next();
  return {server, last_handle_, outcome.opened()};
}

Handle Life::attach(const std::string& server) { return adopt(server, start_attach(server)); }

Handle Life::open(Handle& handle, calls::Operation operation) {
  return adopt(handle.server, start(handle, std::move(operation)));
}

void Life::settle(const Handle& handle, bool closed) const {
  session->settle(handle.server, handle.id, handle.sequence, closed);
}

LedgerTest::LedgerTest() : ledger(world, "ledger-0", servers::open_ledger) {
  life.call(root, make_operation(PERDURE_OP_OPEN_ACCOUNT, {100}, {"a"}));
  life.call(root, make_operation(PERDURE_OP_OPEN_ACCOUNT, {0}, {"b"}));
}

calls::Operation LedgerTest::transfer(std::int64_t cents) {
  return make_operation(PERDURE_OP_TRANSFER, {cents}, {"a", "b"});
}

calls::Operation LedgerTest::balance(std::string_view account) {
  return make_operation(PERDURE_OP_BALANCE, {}, {account});
}

std::int64_t LedgerTest::balance_on_disk(std::string_view account) const {
  return open_database(ledger.folder, Database::Mode::read_only)
      ->value<std::int64_t>("SELECT balance FROM accounts WHERE name = ?", account)
      .value();
}

QueueTest::QueueTest() : queue(world, "queue-0", servers::open_queue) {}

calls::Operation QueueTest::enqueue(std::string_view body) {
  return make_operation(PERDURE_OP_ENQUEUE, {}, {body});
}

Handle QueueTest::open_jobs(Life& who) const {
  Handle root = who.attach(queue.name);
  return who.open(root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"jobs"}));
}

}  // namespace perdure::testing
