#include "kit/postgres/parameters.h"

#include <openssl/x509.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <ranges>
#include <vector>

#include "kit/external/database.h"
#include "kit/postgres/url.h"
#include "web/subnet.h"

namespace perdure::kit::postgres {
namespace {

using Values = Parameters::Values;

constexpr const char* no_file = "/dev/null/none";

/// Frees `options`. With `with_built_in` false, it leaves out what is only libpq's own default.
Values values_of(const Library& pq, PQconninfoOption* options, bool with_built_in) {
  Values values;
  for (const auto* option = options; option != nullptr && option->keyword != nullptr; ++option) {
    if (option->val == nullptr || *option->val == '\0') continue;
    const bool is_built_in =
        option->compiled != nullptr && std::string_view(option->val) == option->compiled;
    if (with_built_in || !is_built_in) values[option->keyword] = option->val;
  }
  pq.PQconninfoFree(options);
  return values;
}

/// libpq's own messages would quote a URL that it cannot parse, or a password that it has misread.
Result<Values> parse_url(const Library& pq, const std::string& url) {
  PQconninfoOption* options = pq.PQconninfoParse(url.c_str(), nullptr);
  const bool is_parsed = options != nullptr;
  Values values = values_of(pq, options, true);
  const auto is_misread = [&](const char* key) {
    return values.contains(key) && values.at(key).contains('@');
  };
  if (is_parsed && std::ranges::none_of(std::array{"host", "port", "dbname"}, is_misread)) {
    return values;
  }
  return fail(EINVAL,
              "PostgreSQL's URL is not of the form postgresql://USER:PASSWORD@HOST:PORT/DATABASE; "
              "in a password, write @ as %40, / as %2F and % as %25");
}

bool are_all_local(const std::string& hosts) {
  return std::ranges::all_of(std::views::split(hosts, ','), [](const auto& piece) {
    const std::string host(piece.begin(), piece.end());
    return host.empty() || host.starts_with('/') || host.starts_with('@') || web::is_loopback(host);
  });
}

/// libpq looks at them only as it connects. An empty one stands for the default.
bool are_all_ports(const std::string& ports) {
  return std::ranges::all_of(std::views::split(ports, ','), [](const auto& piece) {
    const std::string text(piece.begin(), piece.end());
    char* rest = nullptr;
    const long port = std::strtol(text.c_str(), &rest, 10);
    return text.empty() ||
           (port >= 1 && port <= UINT16_MAX && rest[std::strspn(rest, " ")] == '\0');
  });
}

bool is_in_home(const char* file) {
  const char* home = std::getenv("HOME");
  const passwd* user = home == nullptr ? ::getpwuid(::geteuid()) : nullptr;
  if (user != nullptr) home = user->pw_dir;
  return home != nullptr && ::access((std::filesystem::path(home) / file).c_str(), F_OK) == 0;
}

/// `chosen` has the URL's values, and then the environment's.
Result<> protect(Values& values, Values chosen) {
  // A service's entry may name any host, password and authority.
  const bool has_service = values.contains("service");
  const bool names_place = values.contains("hostaddr");
  if (are_all_local(chosen["host"]) && are_all_local(chosen["hostaddr"]) &&
      (!has_service || names_place)) {
    return {};
  }
  const bool has_authority = chosen.contains("sslrootcert") || is_in_home(".postgresql/root.crt");
  const bool may_have_password = chosen.contains("password") || chosen.contains("passfile") ||
                                 has_service || is_in_home(".pgpass");
  const char* usual_mode = may_have_password || has_authority ? "verify-full" : "prefer";
  const std::string& mode = chosen.try_emplace("sslmode", usual_mode).first->second;
  values["sslmode"] = mode;
  if (mode == "verify-full") {
    if (!has_authority && !has_service) {
      const char* file = std::getenv(X509_get_default_cert_file_env());
      values["sslrootcert"] = file != nullptr ? file : X509_get_default_cert_file();
    }
    return {};
  }
  if (mode == "verify-ca") return {};
  if (chosen.contains("password") || has_service) {
    return fail(EINVAL,
                "with sslmode={}, anyone on the way to PostgreSQL could learn its password; leave "
                "that out, and add sslrootcert=FILE if the system does not trust its certificate",
                mode);
  }
  // Nor is one to come from ~/.pgpass.
  values["passfile"] = no_file;
  return {};
}

Result<Values> complete(const Library& pq, Values values) {
  Values chosen = values;
  chosen.merge(values_of(pq, pq.PQconndefaults(), false));
  if (!are_all_ports(chosen["port"])) {
    return fail(EINVAL, "PostgreSQL's port must be a number from 1 to 65535");
  }
  TRY(protect(values, std::move(chosen)));
  values.try_emplace("connect_timeout", std::to_string(external::connect_time_max.count()));
  values.insert(
      {{"keepalives_idle", "10"}, {"keepalives_interval", "5"}, {"keepalives_count", "4"}});
  values.erase("target_session_attrs");
  return values;
}

}  // namespace

Result<Parameters> Parameters::read(const Library& pq, const std::string& url,
                                    const std::string& application) {
  Values values = TRY(parse_url(pq, url));
  values["application_name"] = application;
  values["client_encoding"] = "UTF8";
  return Parameters(pq, TRY(complete(pq, std::move(values))));
}

Result<Parameters> Parameters::read_for_client(const Library& pq, const std::string& url,
                                               Values client) {
  Values values = TRY(parse_url(pq, url));
  for (const char* key : {"password", "passfile", "service"}) {
    if (!values.contains(key)) continue;
    return fail(EINVAL, "a proxy's URL takes no {}, since each program gives its own password",
                key);
  }
  for (const char* key : {"user", "dbname"}) {
    if (!values.contains(key) || !client.contains(key) || values[key] == client[key]) continue;
    return fail(EACCES, "this proxy's URL allows only the {} {}", key, values[key]);
  }
  const bool names_role = values.contains("user");
  // Of two values for one setting, the later holds.
  if (values.contains("options")) client["options"].insert(0, values["options"] + ' ');
  client.merge(values);
  client["passfile"] = no_file;
  client.try_emplace("sslcert", no_file);
  client["gssencmode"] = "disable";
  Parameters parameters(pq, TRY(complete(pq, std::move(client))));
  parameters.names_role_ = names_role;
  return parameters;
}

bool Parameters::lends_identity(const PGconn* connection) const {
  if (names_role_ || pq_.PQconnectionUsedPassword(connection) != 0) return false;
  if (*pq_.PQhostaddr(connection) != '\0') return values_.at("sslcert") != no_file;
  // On a Unix socket, `peer` lets in the role that has this user's name.
  static const std::string own_name = [] {
    const passwd* user = ::getpwuid(::geteuid());
    return user != nullptr ? user->pw_name : "";
  }();
  return values_.at("user") == own_name;
}

Result<> check_url(const std::string& url) {
  const Library* pq = TRY(Library::load());
  TRY(Parameters::read(*pq, url, {}));
  return {};
}

auto Parameters::pass_to(const auto& function, const char* wanted) const {
  std::vector<const char*> keys{"target_session_attrs"};
  std::vector<const char*> values{wanted};
  for (const auto& [key, value] : values_) {
    keys.push_back(key.c_str());
    values.push_back(value.c_str());
  }
  keys.push_back(nullptr);
  values.push_back(nullptr);
  return function(keys.data(), values.data(), 0);
}

PGconn* Parameters::connect(const char* wanted) const {
  return pass_to(pq_.PQconnectdbParams, wanted);
}

Parameters Parameters::as_stranger(const std::string& host, const io::Address& at) const {
  Values values = values_;
  values["host"] = host;
  values["hostaddr"] = at.host;
  values["port"] = std::to_string(at.port);
  // With none, libpq would send the environment's or a service's, to whoever listens there.
  values["password"] = "none";
  values["passfile"] = values["sslcert"] = no_file;
  values["gssencmode"] = "disable";
  return {pq_, std::move(values)};
}

bool Parameters::is_up() const { return pass_to(pq_.PQpingParams, "any") == PQPING_OK; }

}  // namespace perdure::kit::postgres
