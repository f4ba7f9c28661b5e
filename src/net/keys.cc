#include "net/keys.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <sstream>

#include "base/formats.h"
#include "base/id.h"
#include "base/invariant.h"

namespace perdure::net {

std::string Key::derive(std::string_view purpose) const {
  std::string derived(secret_bytes, '\0');
  INVARIANT(HMAC(EVP_sha256(), secret_.data(), secret_.size(),
                 reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(),
                 reinterpret_cast<unsigned char*>(derived.data()), nullptr));
  return derived;
}

std::string Key::id() const { return to_hex(derive("link identity/1").substr(0, 8)); }

bool KeyIds::follow(const KeyIds& earlier) const {
  if (in_use == earlier.in_use) {
    return (earlier.next.empty() || next == earlier.next) &&
           (previous.empty() || previous == earlier.previous);
  }
  return earlier.next.empty() ? previous == earlier.in_use : in_use == earlier.next;
}

std::string KeyIds::text() const {
  if (!next.empty()) return fmt::format("{} and the new {}", in_use, next);
  return previous.empty() ? in_use : fmt::format("{} and the old {}", in_use, previous);
}

Result<KeySet> KeySet::parse(std::string text) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
  // A power cut may leave these at the end of a file that was being lengthened.
  std::ranges::replace(text, '\0', ' ');

  KeySet set;
  std::istringstream words(text);
  // The first format needs no such line, so that `openssl rand -hex 32` makes a key file.
  constexpr std::uint64_t key_format = 1;
  std::string first;
  if (std::uint64_t format = 0; words >> first >> format && first == "version") {
    TRY(check_format("it", format, key_format));
  } else {
    words = std::istringstream(text);
  }
  for (std::string word; words >> word;) {
    if (set.keys.empty() && word == "viewer") {
      set.is_viewer = true;
      continue;
    }
    if (set.keys.size() == 2 && (word == "new" || word == "old")) {
      set.second_is_old = word == "old";
      continue;
    }
    std::string secret(Key::secret_bytes, '\0');
    std::size_t size = 0;
    if (OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.data()), secret.size(), &size,
                              word.c_str(), '\0') == 0 ||
        size != secret.size()) {
      return fail(EINVAL, "a key is 64 hexadecimal digits; `openssl rand -hex 32` makes one");
    }
    set.keys.emplace_back(std::move(secret));
  }
  if (set.keys.empty() || set.keys.size() > 2) {
    return fail(EINVAL, "it holds {} keys; it must hold one or two", set.keys.size());
  }
  if (set.keys.size() == 2 && set.keys[0] == set.keys[1]) return KeySet{{set.keys[0]}};
  return set;
}

std::string KeySet::text() const {
  std::string first = (is_viewer ? "viewer " : "") + to_hex(keys.front().secret_) + "\n";
  if (keys.size() == 1) return first;
  return fmt::format("{}{} {}\n", first, to_hex(keys[1].secret_), second_is_old ? "old" : "new");
}

KeyIds KeySet::ids() const {
  KeyIds ids{.in_use = keys.front().id()};
  if (keys.size() > 1) (second_is_old ? ids.previous : ids.next) = keys[1].id();
  return ids;
}

}  // namespace perdure::net
