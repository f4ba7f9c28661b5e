#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "kit/postgres/library.h"
#include "servers/proxy/mailbox.h"
#include "servers/proxy/wire.h"

namespace perdure::servers::proxy {

/// For a row, and for all that PostgreSQL says while the client copies data in.
inline constexpr std::size_t reply_bytes_max = 256 << 20;

/// The start of the names of the proxy's own statements and portals.
inline constexpr const char* own_name = "perdure:";

/// A statement of the proxy's own. It leaves the client's unnamed statement and portal alone.
struct Command {
  std::string sql;
  std::vector<std::string> arguments;
  /// With one, it stays prepared.
  std::string label;
};

/// In text. NULL is empty.
using Row = std::vector<std::string>;
using Rows = std::vector<Row>;
/// 0 for NULL.
[[nodiscard]] std::uint64_t number_in(const std::string& column);

/// A connection to PostgreSQL. libpq makes it, and from then on this speaks the protocol itself.
class Backend {
 public:
  using Parameters = std::map<std::string, std::string>;

  Backend(const kit::postgres::Library& pq, PGconn* connection, Mailbox& mailbox);
  Backend(const Backend&) = delete;
  Backend& operator=(const Backend&) = delete;
  /// It cancels a statement of the client's that is running.
  ~Backend();

  /// It leaves at the next wait.
  void send(std::string_view message) { output_ += message; }
  /// Waits until little is left to send.
  Result<> drain();
  /// False if no message has come in that time.
  Result<bool> await_message(std::optional<Duration> patience);
  /// It lasts until the next wait. A message by which PostgreSQL ends the session is a failure.
  Result<Message> receive();
  /// Whose statement is waited for. A CancelRequest waits until it is the client's.
  enum class Running : std::uint8_t { own, redo, clients };
  void set_running(Running running);
  /// While the result lasts, this is called every two seconds of a redo's silence, and may fail
  /// the wait.
  [[nodiscard]] Hold on_stalled_redo(std::function<Result<>()> check);
  /// Sends its messages, and gives their types.
  std::string add(const Command& command);

  /// In one round trip, with nothing else under way. It gives the rows of each.
  Result<std::vector<Rows>> run_all(const std::vector<Command>& commands);
  Result<Rows> run(Command command);
  /// Rolls back all that `work` does, even an error, and leaves the client's transaction as it was.
  /// That must not have failed. `work` runs under these settings.
  Result<> run_aside(const Parameters& settings, const std::function<Result<>()>& work);
  /// The same, under none of the client's settings that could matter. Text is in the database's
  /// encoding.
  Result<> read_catalog(const std::function<Result<>()>& work);
  Result<std::vector<Rows>> read_catalog(const std::vector<Command>& commands);
  /// Of the latest of those: how many commands succeeded, and their NoticeResponses.
  [[nodiscard]] std::size_t completed() const { return completed_; }
  [[nodiscard]] const std::vector<std::string>& notices() const { return notices_; }
  /// The client has dropped all prepared statements.
  void forget_commands() { prepared_.clear(); }

  /// As of the latest ReadyForQuery.
  [[nodiscard]] Status status() const { return status_; }
  /// That was the last message either way.
  [[nodiscard]] bool is_ready() const { return is_ready_ && output_.empty(); }
  /// As ParameterStatus has given them. `receive` keeps those messages to itself.
  [[nodiscard]] const Parameters& parameters() const { return parameters_; }
  /// As it was greeted with.
  [[nodiscard]] int pid() const { return pq_.PQbackendPID(connection_); }

 private:
  [[nodiscard]] std::string_view unread() const { return std::string_view(input_).substr(read_); }
  /// Moves bytes both ways. False if none came in that time.
  Result<bool> pump(std::optional<Duration> patience);
  void write_some();
  Result<> read_some();
  /// For what a read or a write has returned: its bytes, or 0 if it would block.
  Result<std::size_t> moved(ssize_t result) const;
  void cancel() const;
  [[nodiscard]] bool has_gone_silent() const;

  const kit::postgres::Library& pq_;
  PGconn* connection_;
  Mailbox& mailbox_;
  int socket_;
  /// Null without TLS.
  SSL* tls_;
  std::string input_;
  std::size_t read_ = 0;
  std::string output_;
  std::size_t written_ = 0;
  Status status_ = Status::idle;
  bool is_ready_ = true;
  Running running_ = Running::own;
  /// Mailbox::hold_ups, when the client's statements began to run.
  std::uint64_t earlier_hold_ups_ = 0;
  std::function<Result<>()> check_stalled_redo_;
  Parameters parameters_;
  /// The SQL under each label.
  std::map<std::string, std::string> prepared_;
  std::size_t completed_ = 0;
  std::vector<std::string> notices_;
};

}  // namespace perdure::servers::proxy
