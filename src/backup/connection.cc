#include "backup/connection.h"

namespace perdure::backup {

Connection::Connection(const site::Context& context, const site::Part& part,
                       std::string_view service)
    : context_(context), part_(part.name), link_(context.network->dial(part.address, service)) {
  const auto on_message = [this](std::string_view bytes) {
    received_.emplace_back(bytes);
    progressed_at_.reset();
    context_.loop->stop();
  };
  const auto on_close = [this](const Error& error) {
    closed_by_ = error;
    context_.loop->stop();
  };
  link_->start({.on_message = on_message,
                .on_close = on_close,
                .on_progress = [this](io::Progress) { progressed_at_ = context_.loop->now(); }});
}

Result<std::string> Connection::receive_bytes(Instant deadline) {
  while (received_.empty()) {
    if (closed_by_) return blame(closed_by_->message);
    if (progressed_at_) deadline = std::max(deadline, *progressed_at_ + patience);
    const Duration left = deadline - context_.loop->now();
    if (left <= Duration{}) return blame("it does not answer in time");
    context_.run_for(left);
  }
  std::string bytes = std::move(received_.front());
  received_.pop_front();
  return bytes;
}

}  // namespace perdure::backup
