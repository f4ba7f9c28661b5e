#include "names/restart_order.h"

#include <spdlog/spdlog.h>

#include "names/protocol.h"
#include "names/witness.pb.h"

namespace perdure::names {

Hold order_restart(io::Network& network, const Entry& entry, std::uint64_t fenced) {
  const Result<io::Address> address = io::Address::parse(entry.address());
  if (!address) return {};
  RestartOrder order;
  order.set_volume(entry.volume());
  order.set_fenced(fenced);
  const std::shared_ptr<io::Link> link = network.dial(*address, restart_service);
  link->start({.on_message = [](std::string_view) {}, .on_close = [](const Error&) {}});
  link->send(order.SerializeAsString());
  return Hold([link] {});
}

RestartOrders::RestartOrders(io::Loop& loop, io::Port& port, Task on_order)
    : loop_(loop),
      on_order_(std::move(on_order)),
      serving_(port.serve(std::string(restart_service),
                          std::bind_front(&RestartOrders::accept, this))) {}

bool RestartOrders::may_register(const Registration& start) {
  if (std::exchange(volume_, start.volume) != start.volume) fenced_ = 0;
  incarnation_ = start.incarnation;
  ordering_ = {};
  if (incarnation_ <= fenced_) order();
  return incarnation_ > fenced_;
}

void RestartOrders::accept(std::unique_ptr<io::Link> link) {
  const auto place = links_.insert(links_.end(), std::move(link));
  (*place)->start({.on_message =
                       [this, place](std::string_view bytes) {
                         on_message(bytes);
                         links_.erase(place);
                       },
                   .on_close = [this, place](const Error&) { links_.erase(place); }});
}

void RestartOrders::on_message(std::string_view bytes) {
  RestartOrder message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      message.volume() != volume_.bytes() || message.fenced() <= std::max(incarnation_, fenced_)) {
    return;
  }
  fenced_ = message.fenced();
  spdlog::warn("a copy of this server has begun incarnation {}, and was not admitted; restarting",
               fenced_);
  order();
}

void RestartOrders::order() {
  ordering_ = loop_.after(0s, [this] { on_order_(); });
}

}  // namespace perdure::names
