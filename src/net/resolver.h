#pragma once

#include <functional>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "io/loop.h"
#include "net/socket.h"

namespace perdure::net {

/// Finds hosts without stalling the loop. A machine may come back at another address, so a name is
/// looked up again whenever its answer is a second old. If that fails or is slow, the last answer
/// stands, so that an outage of DNS parts no machines.
class Resolver {
 public:
  using LookUp = std::function<Result<Endpoint>(const std::string& host)>;
  using Done = std::function<void(const Result<Endpoint>&)>;

  /// `look_up` runs on other threads.
  explicit Resolver(io::Loop& loop, LookUp look_up = resolve)
      : loop_(loop), look_up_(std::move(look_up)) {}

  /// `done` may be called inside this call.
  void find(const std::string& name, Done done);

 private:
  struct Host {
    /// A failure only while no look-up has succeeded.
    std::optional<Result<Endpoint>> answer;
    Instant fresh_until;
    bool is_asked = false;
    /// Set for as long as callers wait for a new answer, though there is a good old one.
    Hold patience;
    std::vector<Done> waiting;
  };

  void ask(const std::string& name, Host& host);
  static void tell_waiting(Host& host);

  io::Loop& loop_;
  LookUp look_up_;
  std::unordered_map<std::string, Host> hosts_;
  /// Made for the first name, so a site of numeric addresses has no such threads.
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::net
