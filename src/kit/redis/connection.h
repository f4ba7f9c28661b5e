#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/network.h"
#include "kit/redis/stream.h"

struct redisContext;
struct redisReply;

namespace perdure::kit::redis {

/// A reply's strings and numbers, with its arrays flattened. A nil has no value.
using Reply = std::vector<std::optional<std::string>>;

using Command = std::vector<std::string_view>;

/// A connection, for one thread at a time. No error's message holds the password, and most are an
/// external::outage.
class Connection {
 public:
  /// Place explains `url`.
  static Result<Connection> open(const std::string& url);

  /// After a failure the command may have run or not, and the connection must not be used again.
  Result<Reply> run(const Command& command);
  /// The same in one round trip.
  Result<std::vector<Reply>> run_all(const std::vector<Command>& commands);

  /// Its numeric address, if it lets in a client that shows no password and no certificate.
  [[nodiscard]] const std::optional<io::Address>& open_at() const { return open_at_; }

 private:
  using Context = std::unique_ptr<redisContext, void (*)(redisContext*)>;
  using RawReply = std::unique_ptr<redisReply, void (*)(void*)>;

  Connection(Context context, Stream stream);

  Result<> send(const std::vector<Command>& commands);
  Result<RawReply> receive();

  /// It holds the socket, and parses replies.
  Context context_;
  Stream stream_;
  std::optional<io::Address> open_at_;
};

}  // namespace perdure::kit::redis
