#pragma once

#include <map>
#include <string>

#include "io/network.h"
#include "kit/postgres/library.h"

namespace perdure::kit::postgres {

/// What libpq is to connect with. Beyond loopback that is TLS to a verified peer, unless the URL
/// asks for less and there is no password to give away.
class Parameters {
 public:
  using Values = std::map<std::string, std::string>;

  /// No error's message holds the password.
  static Result<Parameters> read(const Library& pq, const std::string& url,
                                 const std::string& application);
  /// For somebody else, who gives `user`, `dbname` and any other of libpq's keywords. They are lent
  /// no password file and no default certificate. EACCES if the URL names another role or database.
  static Result<Parameters> read_for_client(const Library& pq, const std::string& url,
                                            Values client);

  /// `wanted` is a value of target_session_attrs.
  [[nodiscard]] PGconn* connect(const char* wanted) const;
  [[nodiscard]] bool is_up() const;
  /// Of a client's connection: it may have got in by this process's user ID or certificate, and the
  /// URL names no role to which those are lent.
  [[nodiscard]] bool lends_identity(const PGconn* connection) const;
  /// The same role and database on `host`, whose numeric address is `at`. It shows no certificate,
  /// and if it is asked for a password, a wrong one.
  [[nodiscard]] Parameters as_stranger(const std::string& host, const io::Address& at) const;

 private:
  Parameters(const Library& pq, Values values) : pq_(pq), values_(std::move(values)) {}

  auto pass_to(const auto& function, const char* wanted) const;

  const Library& pq_;
  Values values_;
  bool names_role_ = false;
};

/// For the text of a failed login, which is all that libpq keeps: PostgreSQL has no free slot.
[[nodiscard]] inline bool says_it_is_full(std::string_view why) {
  return why.contains("too many c") || why.contains("connection slots");
}

}  // namespace perdure::kit::postgres
