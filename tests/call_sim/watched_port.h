#pragma once

#include <memory>

#include "io/loop.h"
#include "io/network.h"
#include "names/registrar.h"
#include "tests/call_sim/record.h"

namespace perdure::call_sim {

/// Notes from outside a server when its calls arrive, and when its replies leave.
class WatchedPort final : public io::Port {
 public:
  WatchedPort(const io::Loop& loop, std::unique_ptr<io::Port> port)
      : loop_(loop), port_(std::move(port)) {}

  /// Call it as an incarnation registers with `events`. It notes that one's admission too.
  void watch(Record& record, std::uint64_t nonce, names::Registrar::Events& events);

  [[nodiscard]] io::Address address() const override { return port_->address(); }
  Hold serve(std::string service, std::function<void(std::unique_ptr<io::Link>)> accept) override;

 private:
  const io::Loop& loop_;
  std::unique_ptr<io::Port> port_;
  Traffic* traffic_ = nullptr;
};

}  // namespace perdure::call_sim
