#include "site/config/ports.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <charconv>
#include <cstring>

#include "base/file.h"
#include "base/hash.h"
#include "base/random.h"
#include "net/socket.h"

namespace perdure::site {
namespace {

constexpr int range_start = 12'000;
constexpr int range_end = 32'768;

/// Locked. Empty if it cannot be had, which only makes a clash likelier.
Fd open_cursor() {
  auto file = open_file(fmt::format("/tmp/perdure-{}.next-port", ::getuid()),
                        O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK);
  struct stat status{};
  if (!file || ::fstat(file->get(), &status) != 0 || status.st_uid != ::getuid()) return {};
  TEMP_FAILURE_RETRY(::flock(file->get(), LOCK_EX));
  return std::move(*file);
}

int first_to_try(const Fd& cursor) {
  const std::string text = read_all(cursor.get()).value_or("");
  int port = 0;
  std::from_chars(text.data(), text.data() + text.size(), port);
  if (port >= range_start && port <= range_end) return port;
  return range_start + hash64(random_bytes(8)) % (range_end - range_start);
}

}  // namespace

Result<std::uint16_t> find_free_ports(const std::string& host, int count) {
  const Fd cursor = open_cursor();
  int port = first_to_try(cursor);
  int free_run = 0;
  for (int tried = 0; tried < range_end - range_start + count; ++tried) {
    if (port == range_end) {
      port = range_start;
      free_run = 0;
    }
    free_run = net::open_listener({host, static_cast<std::uint16_t>(port++)}) ? free_run + 1 : 0;
    if (free_run < count) continue;
    std::ignore = write_at(cursor.get(), 0, std::to_string(port));
    return port - count;
  }
  return fail(EADDRINUSE, "{} has no {} free ports in a row from {} to {}; write site.toml by hand",
              host, count, range_start, range_end);
}

bool is_local(const std::string& host) { return net::open_listener({host, 0}).has_value(); }

bool is_same_host(const std::string& one, const std::string& other) {
  if (one == other) return true;
  const Result<net::Endpoint> first = net::resolve(one);
  const Result<net::Endpoint> second = net::resolve(other);
  return first && second && first->size == second->size &&
         std::memcmp(&first->address, &second->address, first->size) == 0;
}

bool LocalHosts::contains(const std::string& host) {
  const auto [known, is_new] = known_.try_emplace(host);
  if (is_new) known->second = is_local(host);
  return known->second;
}

}  // namespace perdure::site
