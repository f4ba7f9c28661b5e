#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "kit/redis/place.h"

struct bio_st;

namespace perdure::kit::redis {

/// The bytes to and from a Redis, under TLS if its place says so. hiredis has TLS only from 1.0 on,
/// in a library of its own that Debian 12 lacks.
class Stream {
 public:
  /// `socket` is connected, blocks for a limited time, and must outlive the stream. It fails unless
  /// the peer's certificate is trusted and names the place's host.
  static Result<Stream> open(int socket, const Place& place);

  Result<> write(std::string_view bytes);
  /// Waits for at least one byte.
  Result<std::size_t> read(std::span<char> buffer);

 private:
  explicit Stream(bio_st* bio);

  [[nodiscard]] std::unexpected<Error> failure() const;

  std::unique_ptr<bio_st, void (*)(bio_st*)> bio_;
};

}  // namespace perdure::kit::redis
