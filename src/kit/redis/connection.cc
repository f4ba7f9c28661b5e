#include "kit/redis/connection.h"

#include <hiredis/hiredis.h>

#include <algorithm>
#include <array>
#include <span>

#include "kit/external/database.h"
#include "net/socket.h"

namespace perdure::kit::redis {
namespace {

void flatten(const redisReply& reply, Reply& values) {
  if (reply.type == REDIS_REPLY_ARRAY) {
    for (const redisReply* item : std::span(reply.element, reply.elements)) flatten(*item, values);
  } else if (reply.type == REDIS_REPLY_INTEGER) {
    values.emplace_back(std::to_string(reply.integer));
  } else if (reply.type == REDIS_REPLY_NIL) {
    values.emplace_back();
  } else {
    values.emplace_back(std::in_place, reply.str, reply.len);
  }
}

/// These pass by themselves: loading, a slow script, a failover, a full memory or disk, a flushed
/// script cache, too many clients, and the kit's own fence.
bool may_pass(std::string_view error) {
  return std::ranges::any_of(std::array{"LOADING", "BUSY", "READONLY", "MASTERDOWN", "NOREPLICAS",
                                        "OOM", "MISCONF", "NOSCRIPT", "ERR max number", "FENCED"},
                             [&](const char* start) { return error.starts_with(start); });
}

int code_of(const redisReply& error) {
  return may_pass(error.str) ? external::outage : external::refusal;
}

}  // namespace

Connection::Connection(Context context, Stream stream)
    : context_(std::move(context)), stream_(std::move(stream)) {}

Result<Connection> Connection::open(const std::string& url) {
  const Place place = TRY(Place::parse(url));
  Context context(redisConnectWithTimeout(place.host.c_str(), place.port,
                                          {.tv_sec = external::connect_time_max.count()}),
                  redisFree);
  if (!context) return fail(ENOMEM);
  if (context->err != 0 ||
      redisSetTimeout(context.get(), {.tv_sec = external::silence_max.count()}) != REDIS_OK) {
    return fail(external::outage, "Redis at {}:{}: {}", place.host, place.port, context->errstr);
  }
  Stream stream = TRY(Stream::open(context->fd, place));
  Connection self(std::move(context), std::move(stream));
  bool is_open = place.certificate_file.empty();
  if (!place.password.empty()) {
    // Its default user may need none.
    TRY(self.send({{"EXISTS", "perdure:{}:kit"}}));
    const RawReply probe = TRY(self.receive());
    if (probe->type == REDIS_REPLY_ERROR && !may_pass(probe->str)) is_open = false;
    TRY(self.send({{"AUTH", place.user, place.password}}));
    // An error may quote the command.
    if (const RawReply reply = TRY(self.receive()); reply->type == REDIS_REPLY_ERROR) {
      return fail(code_of(*reply), "Redis has not accepted the password of '{}'", place.user);
    }
  }
  if (is_open) {
    const auto peer = net::peer_address(self.context_->fd);
    if (!peer) return fail(external::outage, "Redis: {}", peer.error().message);
    self.open_at_ = *peer;
  }
  if (place.database != "0") TRY(self.run({"SELECT", place.database}));
  return self;
}

Result<Reply> Connection::run(const Command& command) {
  return std::move(TRY(run_all({command})).front());
}

Result<std::vector<Reply>> Connection::run_all(const std::vector<Command>& commands) {
  TRY(send(commands));
  std::vector<Reply> replies;
  for (const Command& command : commands) {
    const RawReply reply = TRY(receive());
    if (reply->type == REDIS_REPLY_ERROR) {
      return fail(code_of(*reply), "Redis, to {}: {}", command[0], reply->str);
    }
    flatten(*reply, replies.emplace_back());
  }
  return replies;
}

Result<> Connection::send(const std::vector<Command>& commands) {
  std::string bytes;
  for (const Command& command : commands) {
    std::vector<const char*> starts;
    std::vector<std::size_t> sizes;
    for (const std::string_view word : command) {
      starts.push_back(word.empty() ? "" : word.data());
      sizes.push_back(word.size());
    }
    char* text = nullptr;
    const auto size = redisFormatCommandArgv(&text, static_cast<int>(command.size()), starts.data(),
                                             sizes.data());
    if (size < 0) return fail(ENOMEM);
    bytes.append(text, size);
    redisFreeCommand(text);
  }
  return stream_.write(bytes);
}

Result<Connection::RawReply> Connection::receive() {
  std::array<char, 16 << 10> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  void* reply = nullptr;
  while (redisReaderGetReply(context_->reader, &reply) == REDIS_OK) {
    if (reply != nullptr) return RawReply(static_cast<redisReply*>(reply), freeReplyObject);
    const std::size_t size = TRY(stream_.read(buffer));
    redisReaderFeed(context_->reader, buffer.data(), size);
  }
  return fail(external::outage, "Redis: {}", context_->reader->errstr);
}

}  // namespace perdure::kit::redis
