#include "servers/proxy/upstream.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/trim.hpp>

#include "base/back_off.h"
#include "kit/postgres/parameters.h"

namespace perdure::servers::proxy {
namespace {

using kit::postgres::Parameters;

/// A session that was let in before is turned away this long before it ends. After a crash, old
/// backends may hold all of PostgreSQL's connections until their keepalives fail.
constexpr Duration refusal_patience = 60s;

constexpr const char* client_watch = "client_connection_check_interval";

std::string escaped(std::string_view word) {
  std::string result;
  for (const unsigned char letter : word) {
    if (letter == '\\' || std::isspace(letter) != 0) result += '\\';
    result += static_cast<char>(letter);
  }
  return result;
}

Parameters::Values keywords_of(const Login& login, bool watches_client) {
  Parameters::Values keywords{{"tcp_user_timeout", "30000"}};
  std::map<std::string, std::string> given = parameters_of(login);
  // So that PostgreSQL lets go of a dead machine's locks, and a redo scans a large table in the
  // same order.
  std::string options =
      "-c tcp_keepalives_idle=10 -c tcp_keepalives_interval=5 -c tcp_keepalives_count=4 "
      "-c synchronize_seqscans=off " +
      given["options"];
  // A busy backend of a dead proxy would keep the slot that its rebuild needs to end it.
  if (watches_client) options.insert(0, fmt::format("-c {}=5s ", client_watch));
  keywords["dbname"] = given["database"].empty() ? given["user"] : given["database"];
  for (const auto& [name, value] : given) {
    if (name == "user") {
      keywords[name] = value;
    } else if (name != "database" && name != "options" && !name.starts_with("_pq_.")) {
      options += fmt::format(" -c {}={}", escaped(name), escaped(value));
    }
  }
  keywords["options"] = options;
  if (!login.password().empty()) keywords["password"] = login.password();
  return keywords;
}

/// libpq keeps only the text of PostgreSQL's error.
std::string_view code_of_refusal(std::string_view why) {
  if (why.contains("password authentication failed")) return sqlstate::invalid_password;
  if (why.contains("pg_hba.conf") || why.contains(":  role \"")) {
    return sqlstate::invalid_authorization;
  }
  if (kit::postgres::says_it_is_full(why)) return sqlstate::too_many_connections;
  return why.contains(":  database \"") && why.contains("does not exist")
             ? sqlstate::unknown_database
             : sqlstate::connection_rejected;
}

}  // namespace

std::map<std::string, std::string> parameters_of(const Login& login) {
  std::map<std::string, std::string> parameters;
  Fields fields(login.parameters());
  for (std::string name; !(name = fields.text()).empty();) parameters[name] = fields.text();
  return parameters;
}

Result<std::unique_ptr<Backend>> Upstream::try_to_connect(const Login& login, Mailbox& mailbox) {
  const Result<std::string> url = url_();
  if (!url) return fail(EAGAIN, "{}", url.error().message);
  const bool watches_client = can_watch_clients_;
  const Result<Parameters> parameters =
      Parameters::read_for_client(pq_, *url, keywords_of(login, watches_client));
  if (!parameters) {
    return end_with(make_error(sqlstate::connection_rejected, parameters.error().message));
  }
  std::unique_ptr<PGconn, decltype(pq_.PQfinish)> connection(parameters->connect("primary"),
                                                             pq_.PQfinish);
  if (pq_.PQstatus(connection.get()) == CONNECTION_OK) {
    if (login.session().empty() && parameters->lends_identity(connection.get())) {
      return end_with(make_error(sqlstate::invalid_authorization,
                                 "PostgreSQL asked for no password, and Perdure's proxy lends its "
                                 "own user ID or certificate only to a role that its URL names"));
    }
    return std::make_unique<Backend>(pq_, connection.release(), mailbox);
  }
  const auto why = [&] {
    return boost::trim_copy(std::string(pq_.PQerrorMessage(connection.get())));
  };
  if (pq_.PQconnectionNeedsPassword(connection.get()) != 0) return fail(ENOKEY, "{}", why());
  if (watches_client && why().contains(client_watch) &&
      !login.parameters().contains(client_watch)) {
    can_watch_clients_ = false;
    return try_to_connect(login, mailbox);
  }

  // libpq gives no code. A server that is up before and after a failure, where a standby would have
  // done too, has turned this client away.
  const auto away = fail(EAGAIN, "{}", why());
  if (!parameters->is_up()) return away;
  connection.reset(parameters->connect("any"));
  if (pq_.PQstatus(connection.get()) == CONNECTION_OK || !parameters->is_up()) return away;
  return end_with(make_error(code_of_refusal(why()), why()));
}

Result<std::unique_ptr<Backend>> Upstream::connect(const Login& login, Mailbox& mailbox) {
  const bool is_new = login.session().empty();
  Duration waited{};
  Duration refused{};
  const Instant began = std::chrono::steady_clock::now();
  Hold counted;
  while (true) {
    Result<std::unique_ptr<Backend>> backend = try_to_connect(login, mailbox);
    if (backend) {
      complain({});
      outages_.note_connected();
      return backend;
    }
    const Error& error = backend.error();
    const Duration pause = back_off(waited, 20ms, 1s);
    refused = error.code == EAGAIN ? Duration{} : refused + pause;
    if (error.code != EAGAIN && (is_new || refused > refusal_patience)) return backend;
    counted = note_wait(
        mailbox,
        error.code == fatal ? std::string(field_of(error.message, Field::message)) : error.message,
        std::chrono::steady_clock::now() - began);
    TRY(mailbox.sleep(pause));
    waited += pause;
  }
}

Hold Upstream::note_wait(const Mailbox& session, const std::string& why, Duration waited) {
  complain(why);
  return outages_.note_wait(session.process(), why, std::chrono::steady_clock::now() - waited);
}

bool Upstream::ping() const {
  const Result<std::string> url = url_();
  if (!url) return false;
  // A proxy that is stopping waits for this.
  const Result<Parameters> parameters =
      Parameters::read_for_client(pq_, *url, {{"connect_timeout", "2"}});
  return parameters && parameters->is_up();
}

void Upstream::complain(const std::string& why) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(complaint_, why) == why || why.empty()) return;
  spdlog::warn("sessions wait for PostgreSQL: {}", why.substr(0, why.find('\n')));
}

Hold Upstream::enrol(const std::string& cancel_key, Mailbox& mailbox) {
  const std::scoped_lock lock(mutex_);
  return Hold([this, entry = by_cancel_key_.emplace(cancel_key, &mailbox)] {
    const std::scoped_lock again(mutex_);
    by_cancel_key_.erase(entry);
  });
}

void Upstream::cancel(const std::string& cancel_key) {
  const std::scoped_lock lock(mutex_);
  for (auto [next, end] = by_cancel_key_.equal_range(cancel_key); next != end; ++next) {
    next->second->cancel_statement();
  }
}

}  // namespace perdure::servers::proxy
