#include "kit/redis/place.h"

#include <boost/url.hpp>
#include <map>

#include "web/subnet.h"

namespace perdure::kit::redis {
namespace {

constexpr std::uint16_t usual_port = 6379;

Result<> read_tls_options(const boost::urls::url_view& url, Place& place) {
  const std::map<std::string, std::string*> files{{"cacert", &place.authorities_file},
                                                  {"cert", &place.certificate_file},
                                                  {"key", &place.key_file}};
  for (const auto& option : url.params()) {
    const auto file = files.find(option.key);
    if (!place.uses_tls || file == files.end() || option.value.empty()) {
      return fail(EINVAL,
                  "the only options of Redis's URL are cacert=FILE, cert=FILE and key=FILE, after "
                  "rediss://; in a password, write ? as %3F");
    }
    *file->second = option.value;
  }
  if (place.certificate_file.empty() && !place.key_file.empty()) {
    return fail(EINVAL, "Redis's URL has key=FILE, and so needs cert=FILE");
  }
  if (place.key_file.empty()) place.key_file = place.certificate_file;
  return {};
}

}  // namespace

Result<Place> Place::parse(const std::string& text) {
  const std::map<std::string, bool> uses_tls{
      {"redis", false}, {"valkey", false}, {"rediss", true}, {"valkeys", true}};
  const auto url = boost::urls::parse_uri(text);
  const std::string path = url ? url->path() : "";
  if (!url || !uses_tls.contains(url->scheme()) || url->host().empty() || url->has_fragment() ||
      (url->has_port() && url->port_number() == 0) ||
      path.find_first_not_of("0123456789", 1) != std::string::npos) {
    return fail(EINVAL,
                "Redis's URL is not of the form redis://USER:PASSWORD@HOST:PORT/DATABASE, or "
                "rediss:// for TLS; in a password, write @ as %40, / as %2F and % as %25");
  }
  const char* from_environment = std::getenv("REDISCLI_AUTH");
  Place place{.host = url->host_address(),
              .port = url->has_port() ? url->port_number() : usual_port,
              .user = url->user().empty() ? "default" : url->user(),
              .password = url->has_password() || from_environment == nullptr ? url->password()
                                                                             : from_environment,
              .database = path.size() > 1 ? path.substr(1) : "0",
              .uses_tls = uses_tls.at(url->scheme())};
  TRY(read_tls_options(*url, place));
  if (!place.password.empty() && !place.uses_tls && !web::is_loopback(place.host)) {
    return fail(EINVAL,
                "the password of Redis at {} would cross the network in the clear; use rediss://, "
                "with ?cacert=FILE if the system does not trust its certificate",
                place.host);
  }
  return place;
}

}  // namespace perdure::kit::redis
