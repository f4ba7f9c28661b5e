#include "site/identity/root_sign.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <sstream>

#include "base/hash.h"
#include "base/random.h"

namespace perdure::site {
namespace {

/// How the names of the signs for this root start. Empty if there is no such folder.
std::string prefix_of(const Part& server) {
  struct stat root{};
  if (::stat(server.root.c_str(), &root) != 0) return "";
  return fmt::format("perdure-root/{:x}:{:x}/", root.st_dev, root.st_ino);
}

/// A new site has no ID yet, and a copy has its original's.
std::string word_of(const Site& site) {
  std::error_code ignored;
  return fmt::format("{:x}/", hash64(weakly_canonical(site.file, ignored).native()));
}

}  // namespace

Fd sign_root(const Site& site, const Part& server) {
  const std::string prefix = prefix_of(server);
  if (prefix.empty()) return {};
  const std::string name = prefix + word_of(site) + to_hex(random_bytes(8));
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t size = offsetof(sockaddr_un, sun_path) + 1 +
                           name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  Fd sign(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!sign || ::bind(sign.get(), reinterpret_cast<sockaddr*>(&address), size) != 0) return {};
  return sign;
}

bool does_another_site_serve_root(const Site& site, const Part& server) {
  const std::string prefix = prefix_of(server);
  if (prefix.empty()) return false;
  const std::string any = '@' + prefix;
  const std::string own = any + word_of(site);
  std::istringstream sockets(read_file("/proc/net/unix").value_or(""));
  for (std::string word; sockets >> word;) {
    if (word.starts_with(any) && !word.starts_with(own)) return true;
  }
  return false;
}

}  // namespace perdure::site
