#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"

namespace perdure::net {

/// A secret that every part of a site, and nobody else, holds.
class Key {
 public:
  static constexpr std::size_t secret_bytes = 32;

  explicit Key(std::string secret) : secret_(std::move(secret)) {}

  /// 32 bytes that serve one purpose and reveal nothing about those for another.
  [[nodiscard]] std::string derive(std::string_view purpose) const;

 private:
  std::string secret_;
};

/// One key, or two while it is being replaced. The first is presented; either is accepted.
using Keys = std::vector<Key>;

/// The file holds one key on each line, as 64 hexadecimal digits.
Result<Keys> read_keys(const Path& file);

/// Makes the file with a fresh key, unless it exists. Safe when several callers race.
Result<> make_key_file(const Path& file);

}  // namespace perdure::net
