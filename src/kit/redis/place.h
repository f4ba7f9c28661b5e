#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace perdure::kit::redis {

/// What a URL says of a Redis.
struct Place {
  /// `text` is
  /// redis[s]://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE][?cacert=FILE&cert=FILE&key=FILE]. With no
  /// password in it, that in REDISCLI_AUTH is used, if any. It refuses a password that would leave
  /// this host in the clear. No error's message holds the password.
  static Result<Place> parse(const std::string& text);

  std::string host;
  std::uint16_t port = 0;
  std::string user;
  std::string password;
  std::string database;
  bool uses_tls = false;
  /// Whom to trust, in place of the system's authorities.
  std::string authorities_file;
  /// For a Redis that asks who its client is.
  std::string certificate_file;
  std::string key_file;
};

}  // namespace perdure::kit::redis
