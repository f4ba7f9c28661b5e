#include "net/keys.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <sstream>

#include "base/id.h"
#include "base/invariant.h"
#include "base/lifetime.h"

namespace perdure::net {

std::string Key::derive(std::string_view purpose) const {
  std::string derived(secret_bytes, '\0');
  INVARIANT(HMAC(EVP_sha256(), secret_.data(), secret_.size(),
                 reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(),
                 reinterpret_cast<unsigned char*>(derived.data()), nullptr));
  return derived;
}

Result<Keys> read_keys(const Path& file) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  auto text = read_file(file);
  if (!text) {
    return fail(text.error().code, "{}; copy the site's key there, or let `perdure up` make one",
                text.error().message);
  }
  if (text->starts_with(byte_order_mark)) text->erase(0, byte_order_mark.size());

  Keys keys;
  std::istringstream lines(*text);
  for (std::string digits; lines >> digits;) {
    std::string secret(Key::secret_bytes, '\0');
    std::size_t size = 0;
    if (OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.data()), secret.size(), &size,
                              digits.c_str(), '\0') == 0 ||
        size != secret.size()) {
      return fail(EINVAL, "{}: a key is 64 hexadecimal digits; `openssl rand -hex 32` makes one",
                  file.string());
    }
    keys.emplace_back(std::move(secret));
  }
  if (keys.empty() || keys.size() > 2) {
    return fail(EINVAL, "{} holds {} keys; it must hold one or two", file.string(), keys.size());
  }
  return keys;
}

Result<> make_key_file(const Path& file) {
  if (::access(file.c_str(), F_OK) == 0) return {};
  TRY(make_folders(file.parent_path()));
  const Path draft = file.string() + "." + to_hex(random_bytes(4));
  TRY(replace_file(draft, to_hex(random_bytes(Key::secret_bytes)) + "\n"));
  const Hold tidy([&] { ::unlink(draft.c_str()); });
  // Unlike a rename, a link cannot replace the key that a racing caller has just made.
  if (::link(draft.c_str(), file.c_str()) != 0 && errno != EEXIST) {
    return fail_errno("cannot make {}", file.string());
  }
  return sync_folder(file.parent_path());
}

}  // namespace perdure::net
