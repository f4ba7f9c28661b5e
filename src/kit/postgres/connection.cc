#include "kit/postgres/connection.h"

#include <poll.h>

#include <algorithm>
#include <bit>
#include <csignal>

#include "kit/external/database.h"
#include "kit/postgres/parameters.h"

namespace perdure::kit::postgres {
namespace {

constexpr int binary_format = 1;
constexpr std::uint16_t default_port = 5432;
constexpr Duration stop_check_every = 200ms;
constexpr std::string_view insufficient_privilege = "42501";

/// A server blocks these signals and reads them on its loop, which a wait here holds up.
bool is_stop_pending() {
  sigset_t pending{};
  return ::sigpending(&pending) == 0 &&
         (::sigismember(&pending, SIGTERM) == 1 || ::sigismember(&pending, SIGINT) == 1);
}

std::string one_line(std::string text) {
  std::erase(text, '\t');
  text.erase(text.find_last_not_of('\n') + 1);
  std::ranges::replace(text, '\n', ' ');
  return text;
}

/// libpq gives no code for a failed connection. A server that is up before and after one, which
/// would have settled for a standby too, has refused our password, role or database.
bool is_refused(const Library& pq, const Parameters& parameters) {
  if (!parameters.is_up()) return false;
  PGconn* connection = parameters.connect("any");
  const bool has_failed =
      pq.PQstatus(connection) != CONNECTION_OK && !says_it_is_full(pq.PQerrorMessage(connection));
  pq.PQfinish(connection);
  return has_failed && parameters.is_up();
}

bool admits(const Library& pq, const Parameters& stranger) {
  PGconn* connection = stranger.connect("any");
  const bool got_in =
      pq.PQstatus(connection) == CONNECTION_OK && pq.PQconnectionUsedPassword(connection) == 0;
  pq.PQfinish(connection);
  return got_in;
}

std::optional<io::Address> find_open_address(const Library& pq, const Parameters& parameters,
                                             PGconn* connection) {
  const auto port = static_cast<std::uint16_t>(std::strtol(pq.PQport(connection), nullptr, 10));
  const io::Address used{pq.PQhostaddr(connection), port == 0 ? default_port : port};
  if (used.host.empty()) {
    // That was a Unix socket, which no program reaches.
    for (const char* host : {"127.0.0.1", "::1"}) {
      io::Address loopback{host, used.port};
      if (admits(pq, parameters.as_stranger(host, loopback))) return loopback;
    }
    return std::nullopt;
  }
  if (pq.PQconnectionUsedPassword(connection) != 0) return std::nullopt;
  const bool is_open = pq.PQsslInUse(connection) == 0 ||
                       admits(pq, parameters.as_stranger(pq.PQhost(connection), used));
  return is_open ? std::optional(used) : std::nullopt;
}

}  // namespace

std::int64_t Row::number(int column) const {
  std::int64_t big_endian = 0;
  columns.at(column).copy(reinterpret_cast<char*>(&big_endian), sizeof big_endian);
  return std::byteswap(big_endian);
}

Result<std::unique_ptr<Connection>> Connection::open(const std::string& url,
                                                     const std::string& application) {
  const Library& pq = *TRY(Library::load());
  const Parameters parameters = TRY(Parameters::read(pq, url, application));
  std::unique_ptr<Connection> self(new Connection(pq, parameters.connect("read-write")));
  PGconn* connection = self->connection_;
  if (pq.PQstatus(connection) != CONNECTION_OK) {
    auto error = self->failure();
    if (is_refused(pq, parameters)) error.error().code = external::refusal;
    return error;
  }
  self->open_at_ = find_open_address(pq, parameters, connection);
  if (pq.PQsetnonblocking(connection, 1) != 0 || pq.PQenterPipelineMode(connection) != 1) {
    return self->failure();
  }
  // A commit whose wait for the synchronous standby is cancelled succeeds, with only a warning.
  const auto on_notice = [](void* context, const PGresult* notice) {
    auto& it = *static_cast<Connection*>(context);
    const char* severity = it.pq_.PQresultErrorField(notice, PG_DIAG_SEVERITY_NONLOCALIZED);
    if (it.notices_ && severity != nullptr && std::string_view(severity) == "WARNING") {
      it.notices_ = it.failure(notice);
    }
  };
  pq.PQsetNoticeReceiver(connection, on_notice, self.get());
  // A pooler makes up the process ID that it greets with, since it takes the requests to cancel.
  const auto session = TRY(self->run({"SELECT pg_backend_pid()::bigint"}));
  self->is_pooled_ = session.at(0).number(0) != pq.PQbackendPID(connection);
  return self;
}

Result<> Connection::apply_settings(Statement settings) {
  settings.arguments.push_back(Value::number(is_pooled_ ? 1 : 0));
  if (is_pooled_) {
    prologue_.push_back(std::move(settings));
  } else {
    TRY(run(settings));
  }
  return {};
}

Connection::~Connection() { pq_.PQfinish(connection_); }

std::unexpected<Error> Connection::failure(const PGresult* result) const {
  const char* state = pq_.PQresultErrorField(result, PG_DIAG_SQLSTATE);
  const char* message = pq_.PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY);
  return fail(
      state != nullptr && state == insufficient_privilege ? external::refusal : external::outage,
      "PostgreSQL: {}", one_line(message != nullptr ? message : pq_.PQerrorMessage(connection_)));
}

Result<std::vector<Row>> Connection::run(std::span<const Statement> statements, Patience patience) {
  if (is_pooled_) {
    for (const Statement& statement : prologue_) TRY(send(statement));
  }
  for (const Statement& statement : statements) TRY(send(statement));
  if (is_pooled_) TRY(send({"COMMIT"}));
  if (pq_.PQpipelineSync(connection_) != 1) return failure();
  auto rows = TRY(receive(patience));
  TRY(notices_);
  return rows;
}

Result<> Connection::send(const Statement& statement) {
  const int count = static_cast<int>(statement.arguments.size());
  std::vector<Oid> types;
  std::vector<const char*> values;
  std::vector<int> sizes;
  for (const Value& argument : statement.arguments) {
    types.push_back(argument.type);
    values.push_back(argument.bytes.data());
    sizes.push_back(static_cast<int>(argument.bytes.size()));
  }
  const std::vector<int> formats(count, binary_format);
  if (is_pooled_) {
    if (pq_.PQsendQueryParams(connection_, statement.sql.c_str(), count, types.data(),
                              values.data(), sizes.data(), formats.data(), binary_format) != 1) {
      return failure();
    }
    return {};
  }
  const auto [entry, is_new] =
      prepared_.try_emplace(statement.sql, "s" + std::to_string(prepared_.size()));
  const char* name = entry->second.c_str();
  if (is_new &&
      pq_.PQsendPrepare(connection_, name, statement.sql.c_str(), count, types.data()) != 1) {
    return failure();
  }
  if (pq_.PQsendQueryPrepared(connection_, name, count, values.data(), sizes.data(), formats.data(),
                              binary_format) != 1) {
    return failure();
  }
  return {};
}

// Each statement's result is followed by a null. The commit comes last, and its failure too.
Result<std::vector<Row>> Connection::receive(Patience patience) {
  std::vector<Row> rows;
  for (bool was_null = false;;) {
    TRY(await_result(patience));
    const std::unique_ptr<PGresult, decltype(pq_.PQclear)> result(pq_.PQgetResult(connection_),
                                                                  pq_.PQclear);
    if (std::exchange(was_null, !result) && !result) return failure();
    if (!result) continue;
    switch (pq_.PQresultStatus(result.get())) {
      case PGRES_PIPELINE_SYNC:
        return rows;
      case PGRES_COMMAND_OK:
      case PGRES_TUPLES_OK:
        add_rows(result.get(), rows);
        break;
      default:
        return failure(result.get());
    }
  }
}

Result<> Connection::await_result(Patience patience) {
  const bool is_endless = patience == Patience::endless;
  const int wait_ms = is_endless ? stop_check_every / 1ms : external::silence_max / 1ms;
  while (pq_.PQisBusy(connection_) != 0) {
    const int unsent = pq_.PQflush(connection_);
    if (unsent < 0) return failure();
    // A flush may read too.
    if (pq_.PQisBusy(connection_) == 0) break;
    pollfd socket{.fd = pq_.PQsocket(connection_),
                  .events = static_cast<short>(unsent > 0 ? POLLIN | POLLOUT : POLLIN)};
    if (TEMP_FAILURE_RETRY(::poll(&socket, 1, wait_ms)) <= 0) {
      if (is_endless && !is_stop_pending()) continue;
      if (is_endless) return fail(external::outage, "the server was told to stop");
      return fail(external::outage,
                  "PostgreSQL has not answered for {} s; is it, or its synchronous standby, down?",
                  external::silence_max.count());
    }
    if (pq_.PQconsumeInput(connection_) != 1) return failure();
  }
  return {};
}

void Connection::add_rows(const PGresult* result, std::vector<Row>& rows) const {
  for (int row = 0; row < pq_.PQntuples(result); ++row) {
    auto& columns = rows.emplace_back().columns;
    for (int column = 0; column < pq_.PQnfields(result); ++column) {
      columns.emplace_back(pq_.PQgetvalue(result, row, column),
                           pq_.PQgetlength(result, row, column));
    }
  }
}

}  // namespace perdure::kit::postgres
