#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/result.h"

namespace perdure::site {

/// The first of `count` consecutive ports that nothing listens on. They lie below Linux's usual
/// ephemeral range, so no outgoing connection takes one. A user's callers take turns round the
/// range, so a site that is stopped, or not yet started, keeps its ports for as long as possible.
Result<std::uint16_t> find_free_ports(const std::string& host, int count);

/// Whether `host` is one of this machine's addresses.
bool is_local(const std::string& host);

/// Whether the two are spelled alike, or lead to one address. It may block on the resolver.
bool is_same_host(const std::string& one, const std::string& other);

/// `is_local` for many parts, with one look at each host.
class LocalHosts {
 public:
  bool contains(const std::string& host);

 private:
  std::map<std::string, bool> known_;
};

}  // namespace perdure::site
