#pragma once

#include <string>
#include <vector>

#include "net/keys.h"

namespace perdure::control {

/// What etcd, and each of its clients, needs for mutual TLS. All three are in PEM.
struct Certificates {
  /// One for each site key.
  std::string authorities;
  std::string certificate;
  std::string private_key;
};

/// etcd cannot use a pre-shared key. So each holder of the site key derives the same authority from
/// it and signs its own certificate, and nothing more has to be handed round or renewed.
/// `hosts` are the names and addresses that the certificate is good for.
Certificates derive_certificates(const net::Keys& keys, const std::vector<std::string>& hosts);

}  // namespace perdure::control
