#include "remote/value_relay.h"

#include "remote/replies.h"

namespace perdure::remote {
namespace {

/// The caller tries other nodes meanwhile.
constexpr Duration search_time_max = 1s;

Result<> keep_waiting(const Census& census, Duration waited) {
  if (waited < search_time_max) return {};
  return fail(ETIMEDOUT, "the shard has no owner ({})", census.trouble);
}

}  // namespace

ValueRelay::ValueRelay(io::Loop& loop, io::Network& network, io::Port& port,
                       const std::map<NodeId, io::Address>& nodes, std::uint64_t shard_count)
    : loop_(loop),
      network_(network),
      nodes_(nodes),
      shard_count_(shard_count),
      serving_(port.serve(std::string(value_relay_service),
                          std::bind_front(&ValueRelay::accept, this))) {}

void ValueRelay::set_nodes(const std::map<NodeId, io::Address>& nodes) {
  if (std::exchange(nodes_, nodes) == nodes) return;
  client_.reset();
  callers_.clear();
}

void ValueRelay::accept(std::unique_ptr<io::Link> link) {
  const auto caller = callers_.insert(callers_.end(), std::move(link));
  (*caller)->start(
      {.on_message = [this, caller](std::string_view bytes) { pass_on(caller, bytes); },
       .on_close = [this, caller](const Error&) { callers_.erase(caller); }});
}

void ValueRelay::pass_on(Callers::iterator caller, std::string_view message) {
  Request request;
  if (!request.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      !request.has_value() || request.value().new_version() != 0) {
    callers_.erase(caller);
    return;
  }
  if (!client_) client_.emplace(loop_, network_, nodes_, shard_count_, keep_waiting);
  client_->ask(request, [weak = std::weak_ptr(*caller), id = request.id()](Result<Reply> answer) {
    const auto link = weak.lock();
    if (!link) return;
    Reply reply;
    if (answer) {
      reply = *std::move(answer);
    } else {
      reply.set_error(answer.error().code);
      reply.set_message(answer.error().message);
    }
    reply.set_id(id);
    send_reply(*link, reply);
  });
}

}  // namespace perdure::remote
