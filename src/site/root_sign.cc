#include "site/root_sign.h"

#include <fcntl.h>

#include "base/hash.h"

namespace perdure::site {
namespace {

/// A new site has no ID yet, and a copy has its original's. The result is above 0.
off_t byte_of(const Site& site) {
  std::error_code ignored;
  return static_cast<off_t>(hash64(weakly_canonical(site.file, ignored).native()) >> 2) + 1;
}

Fd open_root(const Part& server) {
  return Fd(::open(server.root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace

Fd sign_root(const Site& site, const Part& server) {
  Fd root = open_root(server);
  struct flock sign{.l_type = F_RDLCK, .l_start = byte_of(site), .l_len = 1};
  if (!root || ::fcntl(root.get(), F_OFD_SETLK, &sign) != 0) return {};
  return root;
}

bool does_another_site_serve_root(const Site& site, const Part& server) {
  const Fd root = open_root(server);
  const auto is_signed = [&](off_t start, off_t size) {
    struct flock found{.l_type = F_WRLCK, .l_start = start, .l_len = size};
    return ::fcntl(root.get(), F_OFD_GETLK, &found) == 0 && found.l_type != F_UNLCK &&
           found.l_len == 1;
  };
  const off_t own = byte_of(site);
  return root && (is_signed(0, own) || is_signed(own + 1, 0));
}

}  // namespace perdure::site
