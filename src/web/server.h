#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "web/connections.h"
#include "web/target.h"

namespace perdure::web {

struct Request {
  Target target;
  std::string authorization;
};

/// Call it at most once, at any time. Dropping it closes the connection.
using Respond = std::function<void(Response)>;

/// Answers GET and HEAD over plain HTTP. It takes no body, and 128 connections.
///
/// A page from elsewhere can point its own name at this machine. So the Host header must name the
/// loopback interface, the address that was dialled, or one of `hosts`.
class Server {
 public:
  using Handler = std::function<void(const Request&, Respond)>;

  Server(net::Loop& loop, std::vector<std::string> hosts, Handler handler);

  /// Takes an accepted, non-blocking socket.
  void adopt(Fd socket) { connections_.adopt(std::move(socket)); }

 private:
  void serve(const std::shared_ptr<Exchange>& exchange) const;

  std::vector<std::string> hosts_;
  Handler handler_;
  Connections connections_;
};

}  // namespace perdure::web
