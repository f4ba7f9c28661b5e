#include "gateway/tokens.h"

#include <openssl/sha.h>

#include <algorithm>

#include "base/file.h"
#include "base/formats.h"
#include "base/id.h"
#include "base/invariant.h"
#include "base/random.h"
#include "outside/grants.h"

namespace perdure::gateway {
namespace {

constexpr std::uint32_t tokens_version = 1;
constexpr int tokens_max = 1000;
constexpr std::size_t tokens_bytes_max = 512 << 10;
constexpr std::size_t name_bytes_max = 64;

// A client's name has no slash, so no two clients' keys are alike on a ledger.
Result<> check_name(std::string_view name) {
  const auto is_plain = [](unsigned char one) {
    return std::isalnum(one) != 0 || one == '-' || one == '_' || one == '.';
  };
  if (!name.empty() && name.size() <= name_bytes_max && std::ranges::all_of(name, is_plain))
    return {};
  return fail(EINVAL, "the name of a token or a client is 1 to {} letters, digits, '-', '_' or '.'",
              name_bytes_max);
}

Result<> check_folder(const std::string& text) {
  const std::size_t colon = text.find(":/");
  if (colon != 0 && colon != std::string::npos) {
    const std::string folder = text.substr(colon + 1);
    if (Path(folder).lexically_normal().native() == folder && !folder.contains("//")) return {};
  }
  return fail(EINVAL, "--read {} is not SERVER:/FOLDER, with no '.' or '..'", text);
}

}  // namespace

remote::Request request_for_tokens(std::uint64_t known_version) {
  remote::Request request;
  request.set_name("tokens");
  request.mutable_value()->set_known_version(known_version);
  return request;
}

Result<Tokens> decode_tokens(const std::string& value) {
  Tokens tokens;
  if (value.empty()) return tokens;
  if (!tokens.ParseFromString(value)) return fail(EPROTO, "the site's tokens are damaged");
  TRY(check_format("the list of tokens", tokens.version(), tokens_version));
  return tokens;
}

Result<std::string> encode_tokens(Tokens tokens) {
  tokens.set_version(tokens_version);
  if (tokens.tokens_size() > tokens_max || tokens.ByteSizeLong() > tokens_bytes_max) {
    return fail(E2BIG, "a site has at most {} tokens, in {} KiB with their grants; revoke some",
                tokens_max, tokens_bytes_max >> 10);
  }
  return tokens.SerializeAsString();
}

Result<> check_token(const Token& token) {
  TRY(check_name(token.name()));
  TRY(check_name(token.client()));
  if (token.grants().empty() && token.folders().empty()) {
    return fail(EINVAL, "a token needs a --grant or a --read");
  }
  for (const std::string& grant : token.grants()) TRY(outside::Grant::parse(grant));
  for (const std::string& folder : token.folders()) TRY(check_folder(folder));
  return {};
}

bool has_expired(const Token& token, Duration wall_time) {
  return token.expires_ns() != 0 && wall_time.count() >= token.expires_ns();
}

bool has_folder_for(const Token& token, std::string_view server, std::string_view path) {
  const std::string wanted = fmt::format("{}:{}", server, path);
  return !server.contains(':') && std::ranges::any_of(token.folders(), [&](const std::string& one) {
    return wanted.starts_with(one.ends_with('/') ? one : one + '/');
  });
}

std::string draw_secret() { return "perdure_" + to_hex(random_bytes(32)); }

std::string hash_of(std::string_view secret) {
  std::string hash(SHA256_DIGEST_LENGTH, '\0');
  INVARIANT(::SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(),
                     reinterpret_cast<unsigned char*>(hash.data())));
  return hash;
}

}  // namespace perdure::gateway
