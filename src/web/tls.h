#pragma once

#include <memory>
#include <string_view>

#include "base/file.h"
#include "base/result.h"
#include "net/byte_queue.h"

struct ssl_ctx_st;
struct ssl_st;

namespace perdure::web {

/// What a server shows to its callers, over TLS 1.2 or later.
class Certificate {
 public:
  /// Both files are PEM. The first may go on with the rest of the chain.
  static Result<Certificate> read(const Path& chain, const Path& private_key);

 private:
  friend class TlsStream;

  std::shared_ptr<ssl_ctx_st> context_;
};

/// The server's end of one connection. It does no I/O: what is to be sent is added to `wire`.
class TlsStream {
 public:
  explicit TlsStream(const Certificate& certificate);

  /// False once the caller has ended the stream, or has broken it.
  [[nodiscard]] bool decrypt(std::string_view bytes, net::ByteQueue& plain, net::ByteQueue& wire);
  void encrypt(std::string_view plain, net::ByteQueue& wire);
  void end(net::ByteQueue& wire);

 private:
  void drain(net::ByteQueue& wire);

  std::shared_ptr<ssl_st> ssl_;
};

}  // namespace perdure::web
