#include "remote/replies.h"

namespace perdure::remote {
namespace {

constexpr std::size_t part_bytes = 4 << 20;
/// Half of what a link lets wait.
constexpr std::size_t reply_bytes_max = 256 << 20;

}  // namespace

void send_reply(io::Link& link, const Reply& reply) {
  const std::size_t size = reply.ByteSizeLong();
  Reply message;
  if (size > reply_bytes_max) {
    message.set_id(reply.id());
    message.set_error(EMSGSIZE);
    message.set_message(fmt::format("the answer of node-{} is over {} MiB; ask for less at once",
                                    reply.node(), reply_bytes_max >> 20));
    return link.send(message.SerializeAsString());
  }
  const std::string bytes = reply.SerializeAsString();
  if (size <= 2 * part_bytes) return link.send(bytes);
  for (std::size_t offset = 0; offset < size; offset += part_bytes) {
    message.set_part(bytes.substr(offset, part_bytes));
    if (offset + part_bytes >= size) message.set_id(reply.id());
    link.send(message.SerializeAsString());
  }
}

}  // namespace perdure::remote
