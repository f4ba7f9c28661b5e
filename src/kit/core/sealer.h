#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "kit/service.h"

namespace perdure::kit {

using Mac = Uid<struct MacTag>;

/// A capability as it came. A part of the wrong size is empty.
struct Seal {
  Object object;
  std::optional<VolumeId> volume;
  std::optional<Mac> mac;
};

/// Makes and checks one volume's capabilities, with HMAC-SHA256 cut to 128 bits.
class Sealer {
 public:
  Sealer(const std::string& volume, const std::string& key);

  [[nodiscard]] calls::Capability seal(const Object& object);
  /// Whether this volume sealed exactly that.
  [[nodiscard]] bool is_genuine(const Seal& seal);

 private:
  struct Known {
    Object object;
    std::optional<Mac> mac;
  };

  [[nodiscard]] Mac mac_of(const Object& object);

  VolumeId volume_;
  /// Recent MACs, by a hash of their objects. To compute one costs as much as the rest of a read.
  std::array<Known, 1024> known_;
  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> mac_;
};

}  // namespace perdure::kit
