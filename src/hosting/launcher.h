#pragma once

#include <functional>
#include <string>

#include "base/file.h"
#include "base/id.h"
#include "base/lifetime.h"
#include "base/time.h"
#include "volumes/volumes.pb.h"

namespace perdure::hosting {

/// Runs servers in this node's children. Destroying it waits for those that have been killed.
class Launcher {
 public:
  struct Order {
    volumes::Settings settings;
    /// Of a whole copy.
    Path folder;
    /// As in volumes::Appointment.
    std::uint64_t ticket = 0;
  };

  struct Events {
    std::function<void(std::uint32_t pid)> on_started;
    /// It has let go of its folder, or could not be started. This also comes after a kill.
    std::move_only_function<void(const std::string& how)> on_ended;
  };

  virtual ~Launcher() = default;

  /// Servers are likely to be launched soon.
  virtual void prepare() {}
  /// A launch would wait for no process to start.
  [[nodiscard]] virtual bool is_prepared() const { return true; }
  /// Dropping the Hold ends the server, as a crash would.
  virtual Hold launch(const Order& order, Events events) = 0;
  /// The file that has the messages of the servers of that name.
  [[nodiscard]] virtual Path log_of(const std::string& name) const = 0;
  /// What the children that run now have used.
  [[nodiscard]] virtual Duration cpu_time() const { return {}; }
  /// What a thread calls to get a server's priority, when a server's start waits for it.
  [[nodiscard]] virtual std::function<void()> expediter() const {
    return [] {};
  }
};

}  // namespace perdure::hosting
