#include "remote/peer.h"

namespace perdure::remote {
namespace {

constexpr Duration silence_max = 4s;

}  // namespace

Peer::Peer(io::Loop& loop, io::Network& network, io::Address address, std::string_view to)
    : network_(network),
      address_(std::move(address)),
      service_(to),
      silence_(loop, silence_max, [this] {
        fail_all({ETIMEDOUT, fmt::format("{} does not answer", address_.text())});
      }) {}

void Peer::ask(Request request, Done done) {
  if (!link_) {
    link_ = network_.dial(address_, service_);
    link_->start({.on_message = [this](std::string_view message) { on_message(message); },
                  .on_close = [this](const Error& error) { fail_all(Error(error)); },
                  .on_progress =
                      [this](io::Progress) {
                        is_transferring_ = !waiting_.empty();
                        silence_.on_progress();
                      }});
  }
  if (waiting_.empty()) silence_.start();
  request.set_id(++last_id_);
  waiting_.emplace(last_id_, std::move(done));
  link_->send(request.SerializeAsString());
}

void Peer::move_to(const io::Address& address) {
  if (std::exchange(address_, address) != address)
    fail_all({ECONNRESET, fmt::format("it has moved to {}", address.text())});
}

void Peer::on_message(std::string_view message) {
  Reply reply;
  bool is_sound = reply.ParseFromArray(message.data(), static_cast<int>(message.size()));
  if (is_sound && !reply.part().empty()) {
    parts_ += reply.part();
    if (reply.id() != 0) is_sound = reply.ParseFromString(std::exchange(parts_, {}));
  }
  if (!is_sound) {
    return fail_all({EPROTO, fmt::format("{} sent a reply that cannot be read", address_.text())});
  }
  has_announced_stop_ = reply.id() == 0 && reply.error() == ESHUTDOWN;
  const auto waiting = waiting_.extract(reply.id());
  is_transferring_ = !parts_.empty();
  waiting_.empty() ? silence_.stop() : silence_.start();
  if (waiting) waiting.mapped()(std::move(reply));
}

void Peer::fail_all(const Error& error) {
  link_.reset();
  parts_.clear();
  is_transferring_ = false;
  silence_.stop();
  if (lost_) lost_(error);
  for (const auto& [id, done] : std::exchange(waiting_, {})) done(std::unexpected(error));
}

}  // namespace perdure::remote
