#include "sim/tunnels.h"

namespace perdure::sim {
namespace {

class Carrier {
 public:
  Carrier(io::Network& network, std::unique_ptr<io::Link> tunnel, io::Address to, Task on_end)
      : network_(network),
        to_(std::move(to)),
        on_end_(std::move(on_end)),
        near_(std::move(tunnel)) {
    near_->start({.on_message = [this](std::string_view bytes) { pass_on(bytes); },
                  .on_close = [this](const Error&) { end(); }});
  }

 private:
  void pass_on(std::string_view bytes) {
    if (far_) return far_->send(bytes);
    far_ = network_.dial(to_, bytes);
    far_->start({.on_message = [this](std::string_view reply) { near_->send(reply); },
                 .on_close = [this](const Error&) { end(); }});
  }

  void end() {
    near_.reset();
    far_.reset();
    std::exchange(on_end_, nullptr)();
  }

  io::Network& network_;
  io::Address to_;
  Task on_end_;
  std::unique_ptr<io::Link> near_;
  std::unique_ptr<io::Link> far_;
};

}  // namespace

std::unique_ptr<io::Link> Tunnels::dial(std::unique_ptr<io::Link> tunnel,
                                        std::string_view service) {
  tunnel->send(service);
  return tunnel;
}

Hold Tunnels::carry(std::unique_ptr<io::Link> tunnel, const io::Address& to, Task on_end) {
  auto carrier = std::make_unique<Carrier>(network_, std::move(tunnel), to, std::move(on_end));
  return Hold([carrier = std::move(carrier)]() mutable { carrier.reset(); });
}

}  // namespace perdure::sim
