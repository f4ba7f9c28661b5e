#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace perdure::net {

/// A secret that every part of a site, and nobody else, holds.
class Key {
 public:
  static constexpr std::size_t secret_bytes = 32;

  explicit Key(std::string secret) : secret_(std::move(secret)) {}

  /// 32 bytes that serve one purpose and reveal nothing about those for another.
  [[nodiscard]] std::string derive(std::string_view purpose) const;
  /// 16 hexadecimal digits that name it, and are no secret.
  [[nodiscard]] std::string id() const;
  /// The key that can only look at a site that has this one.
  [[nodiscard]] Key viewer() const { return Key(derive("viewer/1")); }

  friend bool operator==(const Key&, const Key&) = default;

 private:
  friend struct KeySet;

  std::string secret_;
};

/// One key, or two while it is being replaced. The first is presented; either is accepted.
using Keys = std::vector<Key>;

/// How far a rotation has come, by the keys' IDs. At most one of `next` and `previous` is set.
struct KeyIds {
  std::string in_use;
  /// Added, and not yet used.
  std::string next;
  /// No longer used, and not yet retired.
  std::string previous;

  [[nodiscard]] bool holds(const std::string& id) const {
    return id == in_use || id == next || id == previous;
  }
  /// Whether these are `earlier`, or lie further along the same series of rotations.
  [[nodiscard]] bool follow(const KeyIds& earlier) const;
  /// For people.
  [[nodiscard]] std::string text() const;
  friend auto operator<=>(const KeyIds&, const KeyIds&) = default;
};

/// What a key file says.
struct KeySet {
  Keys keys;
  /// Otherwise a second key is the next one.
  bool second_is_old = false;
  /// Its key is a `Key::viewer`. Parts know that by the key itself: this is for clear errors.
  bool is_viewer = false;

  /// A key is 64 hexadecimal digits on a line. A second may be followed by "new" or "old".
  /// A viewer key follows the word "viewer".
  static Result<KeySet> parse(std::string text);
  [[nodiscard]] std::string text() const;
  [[nodiscard]] KeyIds ids() const;
  friend bool operator==(const KeySet&, const KeySet&) = default;
};

}  // namespace perdure::net
