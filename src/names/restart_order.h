#pragma once

#include <list>
#include <memory>

#include "io/loop.h"
#include "io/network.h"
#include "names/registrar.h"

// A copy of a server may pass its check, and then be refused or die before its admission. The nodes
// have fenced the original for good by then. So they order it to restart, which takes it past the
// fence by the usual checks: docs/design/old-copies.md.

namespace perdure::names {

/// Tells the server of `entry` that incarnations up to `fenced` are taken. The order may be lost.
/// It is sent for as long as the Hold is kept.
Hold order_restart(io::Network& network, const Entry& entry, std::uint64_t fenced);

/// A server's side. It lasts through the server's incarnations.
class RestartOrders {
 public:
  /// `on_order` is called when the present incarnation is to end, and the next to begin.
  RestartOrders(io::Loop& loop, io::Port& port, Task on_order);

  /// Call it as each incarnation begins. If it gives false, that one is fenced too, and must not
  /// register. `on_order` then follows.
  [[nodiscard]] bool may_register(const Registration& start);

 private:
  void accept(std::unique_ptr<io::Link> link);
  void on_message(std::string_view bytes);
  void order();

  io::Loop& loop_;
  Task on_order_;
  VolumeId volume_;
  std::uint64_t incarnation_ = 0;
  std::uint64_t fenced_ = 0;
  std::list<std::unique_ptr<io::Link>> links_;
  Hold ordering_;
  Hold serving_;
};

}  // namespace perdure::names
