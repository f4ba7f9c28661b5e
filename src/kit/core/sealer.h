#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>

#include "kit/service.h"

namespace perdure::kit {

/// Makes and checks one volume's capabilities, with HMAC-SHA256 cut to 128 bits.
class Sealer {
 public:
  Sealer(std::string volume, const std::string& key);

  [[nodiscard]] calls::Capability seal(const Object& object);
  /// Empty unless this volume sealed exactly that.
  [[nodiscard]] std::optional<Object> open(const calls::Capability& capability);

 private:
  [[nodiscard]] std::string mac_of(const Object& object);

  std::string volume_;
  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> mac_;
};

}  // namespace perdure::kit
