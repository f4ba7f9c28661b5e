#include "servers/proxy/backend.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>

namespace perdure::servers::proxy {
namespace {

/// At least a TLS record, so that OpenSSL holds nothing back that `poll` cannot see.
constexpr std::size_t chunk_bytes = 64 << 10;
/// PostgreSQL's machine is taken for dead once it has acknowledged nothing for this long.
constexpr Duration silence_max = 30s;
constexpr Duration silence_check_every = 2s;

/// libpq has taken the first report of each, and cannot list them.
constexpr std::array reported{"application_name",
                              "client_encoding",
                              "DateStyle",
                              "default_transaction_read_only",
                              "in_hot_standby",
                              "integer_datetimes",
                              "IntervalStyle",
                              "is_superuser",
                              "scram_iterations",
                              "search_path",
                              "server_encoding",
                              "server_version",
                              "session_authorization",
                              "standard_conforming_strings",
                              "TimeZone"};

/// A shutdown, a crash, pg_terminate_backend or idle_session_timeout is a break. A backend that
/// must go at once gives only a warning. idle_in_transaction_session_timeout is a break unless the
/// program chose to idle.
Result<> check_for_farewell(std::string_view message, bool was_held_up) {
  const std::string_view severity = field_of(message, Field::severity);
  const std::string_view code = field_of(message, Field::code);
  const bool is_break = code == "57P01" || code == "57P02" || code == "57P05" ||
                        (code == "25P03" && was_held_up) ||
                        (code == sqlstate::connection_failure && severity == "FATAL");
  if (severity == "PANIC" || (is_break && (severity == "FATAL" || severity == "WARNING"))) {
    return fail(broken, "{}", field_of(message, Field::message));
  }
  return severity == "FATAL" ? end_with(message) : Result<>{};
}

/// A cancel has the same code.
bool is_statement_timeout(std::string_view error) {
  return field_of(error, Field::code) == sqlstate::query_canceled &&
         field_of(error, Field::message).ends_with("statement timeout");
}

Row row_of(Message message) {
  Fields fields(message.body());
  Row row(fields.int16());
  for (std::string& column : row) column = fields.value().value_or("");
  return row;
}

}  // namespace

std::uint64_t number_in(const std::string& column) {
  return std::strtoull(column.c_str(), nullptr, 10);
}

Backend::Backend(const kit::postgres::Library& pq, PGconn* connection, Mailbox& mailbox)
    : pq_(pq),
      connection_(connection),
      mailbox_(mailbox),
      socket_(pq.PQsocket(connection)),
      tls_(static_cast<SSL*>(pq.PQsslStruct(connection, "OpenSSL"))) {
  for (const char* name : reported) {
    if (const char* value = pq.PQparameterStatus(connection, name)) parameters_[name] = value;
  }
  // Linux would also cut off a live backend that reads nothing while it waits for a lock.
  const int never = 0;
  ::setsockopt(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, &never, sizeof never);
}

Backend::~Backend() {
  if (running_ != Running::own && mailbox_.stop_order() != Mailbox::Stop::none) cancel();
  // libpq's Terminate must not become the rest of a message.
  if (written_ > 0) ::shutdown(socket_, SHUT_RDWR);
  pq_.PQfinish(connection_);
}

void Backend::set_running(Running running) {
  if (running_ == Running::own) earlier_hold_ups_ = mailbox_.hold_ups();
  running_ = running;
}

Hold Backend::on_stalled_redo(std::function<Result<>()> check) {
  check_stalled_redo_ = std::move(check);
  return Hold([this] { check_stalled_redo_ = nullptr; });
}

void Backend::cancel() const {
  PGcancel* const request = pq_.PQgetCancel(connection_);
  std::array<char, 256> ignored{};
  if (request != nullptr) pq_.PQcancel(request, ignored.data(), ignored.size());
  pq_.PQfreeCancel(request);
}

// Keepalives cover only a connection with nothing left to send.
bool Backend::has_gone_silent() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(socket_, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_last_ack_recv * 1ms > silence_max &&
         (info.tcpi_probes > 1 ||
          (info.tcpi_retransmits > 0 && info.tcpi_last_data_sent < info.tcpi_last_ack_recv));
}

Result<std::size_t> Backend::moved(ssize_t result) const {
  if (result > 0) return result;
  if (tls_ == nullptr) {
    if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  } else if (const int cause = pq_.SSL_get_error(tls_, result);
             cause == SSL_ERROR_WANT_READ || cause == SSL_ERROR_WANT_WRITE) {
    return 0;
  }
  return fail(broken, "the connection to PostgreSQL was lost");
}

void Backend::write_some() {
  while (written_ < output_.size()) {
    is_ready_ = false;
    const std::string_view next = std::string_view(output_).substr(written_, chunk_bytes);
    const Result<std::size_t> size =
        moved(tls_ != nullptr ? pq_.SSL_write(tls_, next.data(), next.size())
                              : ::send(socket_, next.data(), next.size(), MSG_NOSIGNAL));
    // PostgreSQL may have said why it has gone, so the failure is left to a read.
    if (!size) {
      ::shutdown(socket_, SHUT_RDWR);
      break;
    }
    if (*size == 0) return;
    written_ += *size;
  }
  output_.clear();
  if (output_.capacity() > 4 * chunk_bytes) output_.shrink_to_fit();
  written_ = 0;
}

Result<> Backend::read_some() {
  input_.erase(0, std::exchange(read_, 0));
  if (input_.empty() && input_.capacity() > 4 * chunk_bytes) input_.shrink_to_fit();
  if (std::max(input_.size(), claimed_size(input_).value_or(0)) > reply_bytes_max) {
    return end_with(
        make_error(sqlstate::limit_exceeded,
                   fmt::format("Perdure passes on no row of over {} MiB", reply_bytes_max >> 20)));
  }
  std::array<char, chunk_bytes> chunk;
  const std::size_t size =
      TRY(moved(tls_ != nullptr ? pq_.SSL_read(tls_, chunk.data(), chunk.size())
                                : ::recv(socket_, chunk.data(), chunk.size(), 0)));
  input_.append(chunk.data(), size);
  return {};
}

Result<bool> Backend::pump(std::optional<Duration> patience) {
  if (mailbox_.stop_order() != Mailbox::Stop::none) return fail(ECANCELED);
  if (running_ == Running::clients && mailbox_.take_cancel()) cancel();
  std::array<pollfd, 2> ready{
      {{socket_, static_cast<short>(output_.empty() ? POLLIN : POLLIN | POLLOUT)},
       {mailbox_.alert(), POLLIN}}};
  if (::poll(ready.data(), ready.size(), patience.value_or(silence_check_every) / 1ms) == 0) {
    if (has_gone_silent()) return fail(broken, "PostgreSQL's machine does not answer");
    if (!patience && running_ == Running::redo && check_stalled_redo_) TRY(check_stalled_redo_());
    return !patience;
  }
  if (eventfd_t ignored = 0; ready[1].revents != 0) ::eventfd_read(mailbox_.alert(), &ignored);
  if ((ready[0].revents & ~POLLOUT) != 0) TRY(read_some());
  write_some();
  return true;
}

Result<> Backend::drain() {
  if (output_.size() < chunk_bytes) return {};
  write_some();
  while (!output_.empty()) TRY(pump({}));
  return {};
}

Result<bool> Backend::await_message(std::optional<Duration> patience) {
  while (claimed_size(unread()).value_or(SIZE_MAX) > unread().size()) {
    write_some();
    if (!TRY(pump(patience))) return false;
  }
  return true;
}

Result<Message> Backend::receive() {
  while (true) {
    TRY(await_message({}));
    const Message message{unread().substr(0, *claimed_size(unread()))};
    if (message.whole.size() < header_bytes)
      return fail(broken, "PostgreSQL's answer is malformed");
    read_ += message.whole.size();
    Fields fields(message.body());
    is_ready_ = message.type() == reply::ready;
    if (is_ready_) {
      status_ = static_cast<Status>(message.whole.back());
      mailbox_.on_backend_ready();
    }
    if (message.type() == reply::error || message.type() == reply::notice) {
      TRY(check_for_farewell(message.whole, mailbox_.was_held_up()));
      // It also counts the time for which PostgreSQL could not hand over rows, or be given any.
      if (running_ != Running::own && mailbox_.hold_ups() != earlier_hold_ups_ &&
          is_statement_timeout(message.whole)) {
        return fail(broken, "a statement timed out while its program was away");
      }
    }
    if (message.type() != reply::parameter_status) return message;
    const std::string name(fields.text());
    parameters_[name] = fields.text();
  }
}

std::string Backend::add(const Command& command) {
  std::string types;
  const auto put = [&](char type, const std::string& body) {
    types += type;
    output_ += frame(type, body);
  };
  const std::string name = text(own_name + command.label);
  const std::string portal = text(own_name);
  // A failure may have left either behind.
  if (command.label.empty() || prepared_[command.label] != command.sql) {
    put(request::close, 'S' + name);
    put(request::parse, name + text(command.sql) + int16(0));
    prepared_[command.label] = command.sql;
  }
  put(request::close, 'P' + portal);
  std::string bind = portal + name + int16(0) + int16(command.arguments.size());
  for (const std::string& argument : command.arguments) bind += int32(argument.size()) + argument;
  put(request::bind, bind + int16(0));
  put(request::execute, portal + int32(0));
  put(request::close, 'P' + portal);
  if (command.label.empty()) put(request::close, 'S' + name);
  return types;
}

Result<std::vector<Rows>> Backend::run_all(const std::vector<Command>& commands) {
  for (const Command& command : commands) add(command);
  send(frame(request::sync));
  Result<std::vector<Rows>> results(commands.size());
  completed_ = 0;
  notices_.clear();
  while (true) {
    const Message message = TRY(receive());
    if (message.type() == reply::ready) return results;
    if (message.type() == reply::data_row) results->at(completed_).push_back(row_of(message));
    if (message.type() == reply::command_complete) ++completed_;
    if (message.type() == reply::notice) notices_.emplace_back(message.whole);
    if (message.type() != reply::error) continue;
    results = std::unexpected(Error{rejected, std::string(message.whole)});
    forget_commands();
  }
}

Result<Rows> Backend::run(Command command) {
  return std::move(TRY(run_all({std::move(command)})).front());
}

Result<> Backend::run_aside(const Parameters& settings, const std::function<Result<>()>& work) {
  if (!is_ready()) TRY(run_all({}));
  const bool is_idle = status_ == Status::idle;
  std::vector<Command> opening{
      {is_idle ? "BEGIN ISOLATION LEVEL READ COMMITTED" : R"(SAVEPOINT "perdure:")"}};
  for (const auto& [name, value] : settings) {
    opening.push_back({"SELECT pg_catalog.set_config($1, $2, true)", {name, value}});
  }
  const Result<std::vector<Rows>> opened = run_all(opening);
  Result<> done = opened ? work() : std::unexpected(opened.error());
  if (!done && done.error().code != rejected) return done;
  const Result<std::vector<Rows>> closed =
      is_idle ? run_all({{"ROLLBACK"}})
              : run_all({{R"(ROLLBACK TO "perdure:")"}, {R"(RELEASE "perdure:")"}});
  if (closed) return done;
  return closed.error().code == rejected ? fail(broken, "a check could not be undone")
                                         : std::unexpected(closed.error());
}

Result<> Backend::read_catalog(const std::function<Result<>()>& work) {
  return run_aside({{"client_encoding", "SQL_ASCII"},
                    {"jit", "off"},
                    {"search_path", "pg_catalog"},
                    {"standard_conforming_strings", "on"},
                    {"statement_timeout", "0"}},
                   work);
}

Result<std::vector<Rows>> Backend::read_catalog(const std::vector<Command>& commands) {
  std::vector<Rows> found;
  TRY(read_catalog([&]() -> Result<> {
    found = TRY(run_all(commands));
    return {};
  }));
  return found;
}

}  // namespace perdure::servers::proxy
