#include "servers/proxy/backend.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>

namespace perdure::servers::proxy {
namespace {

/// At least a TLS record, so that OpenSSL holds nothing back that `poll` cannot see.
constexpr std::size_t chunk_bytes = 64 << 10;
constexpr const char* own_name = "perdure:";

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
/// must go at once gives only a warning.
Result<> check_for_farewell(std::string_view message) {
  const std::string_view severity = field_of(message, Field::severity);
  const std::string_view code = field_of(message, Field::code);
  const bool is_break = code == "57P01" || code == "57P02" || code == "57P05" ||
                        (code == sqlstate::connection_failure && severity == "FATAL");
  if (severity == "PANIC" || (is_break && (severity == "FATAL" || severity == "WARNING"))) {
    return fail(broken, "{}", field_of(message, Field::message));
  }
  return severity == "FATAL" ? end_with(message) : Result<>{};
}

Row row_of(Message message) {
  Fields fields(message.body());
  Row row(fields.int16());
  for (std::string& column : row) column = fields.value().value_or("");
  return row;
}

}  // namespace

Backend::Backend(const kit::postgres::Library& pq, PGconn* connection, Mailbox& mailbox)
    : pq_(pq),
      connection_(connection),
      mailbox_(mailbox),
      socket_(pq.PQsocket(connection)),
      tls_(static_cast<SSL*>(pq.PQsslStruct(connection, "OpenSSL"))) {
  for (const char* name : reported) {
    if (const char* value = pq.PQparameterStatus(connection, name)) parameters_[name] = value;
  }
}

Backend::~Backend() {
  if (running_ != Running::own && mailbox_.stop_order() != Mailbox::Stop::none) cancel();
  // libpq's Terminate must not become the rest of a message.
  if (written_ > 0) ::shutdown(socket_, SHUT_RDWR);
  pq_.PQfinish(connection_);
}

void Backend::cancel() const {
  PGcancel* const request = pq_.PQgetCancel(connection_);
  std::array<char, 256> ignored{};
  if (request != nullptr) pq_.PQcancel(request, ignored.data(), ignored.size());
  pq_.PQfreeCancel(request);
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
  if (::poll(ready.data(), ready.size(), patience ? *patience / 1ms : -1) == 0) return false;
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
    if (is_ready_) status_ = static_cast<Status>(message.whole.back());
    if (message.type() == reply::error || message.type() == reply::notice) {
      TRY(check_for_farewell(message.whole));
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

}  // namespace perdure::servers::proxy
