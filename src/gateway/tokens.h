#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "gateway/tokens.pb.h"
#include "remote/remote.pb.h"

namespace perdure::gateway {

inline constexpr std::uint32_t usual_rate = 20'000;
/// A gateway trusts its copy of the tokens for so long after it asked for it, and a revocation
/// waits so long before it is confirmed.
inline constexpr Duration copy_life = 1s;

/// To the shard that keeps them. etcd would not do, since a site may empty that by itself.
[[nodiscard]] remote::Request request_for_tokens(std::uint64_t known_version);
Result<Tokens> decode_tokens(const std::string& value);
/// It refuses more than the site can keep.
Result<std::string> encode_tokens(Tokens tokens);

/// Whether a new token's names, grants and folders are well formed.
Result<> check_token(const Token& token);
[[nodiscard]] bool has_expired(const Token& token, Duration wall_time);
/// The shard, which is now in `era`, has been restored or has accepted a loss since the token was
/// made or confirmed. So it may have forgotten the token's revocation.
[[nodiscard]] inline bool is_in_doubt(const Token& token, std::uint64_t era) {
  return token.era() != era;
}
/// `path` is from the server's root, begins with a slash, and has no "." or "..".
[[nodiscard]] bool has_folder_for(const Token& token, std::string_view server,
                                  std::string_view path);

/// It has 256 random bits, so a quick hash hides it as well as a slow one.
[[nodiscard]] std::string draw_secret();
[[nodiscard]] std::string hash_of(std::string_view secret);

}  // namespace perdure::gateway
