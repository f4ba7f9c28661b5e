#pragma once

#include <functional>
#include <map>
#include <memory>

#include "io/loop.h"
#include "io/network.h"
#include "remote/names.h"
#include "remote/remote.pb.h"

namespace perdure::remote {

using Done = std::function<void(Result<Reply>)>;

/// Requests to one node, on a connection that is made when it is needed.
class Peer {
 public:
  Peer(io::Loop& loop, io::Network& network, io::Address address, std::string_view to = service)
      : loop_(loop), network_(network), address_(std::move(address)), service_(to) {}

  /// `done` gets an error if the connection fails or goes quiet. An error from the node itself is
  /// inside the Reply.
  void ask(Request request, Done done);
  /// `lost` is told whenever that happens, even with no request outstanding.
  void on_loss(std::function<void(const Error&)> lost) { lost_ = std::move(lost); }
  /// A long reply has begun to arrive.
  [[nodiscard]] bool is_receiving() const { return !parts_.empty(); }
  /// The last that the node sent was that it had been told to stop.
  [[nodiscard]] bool has_announced_stop() const { return has_announced_stop_; }

 private:
  void on_message(std::string_view message);
  void expect_word();
  void fail_all(const Error& error);

  io::Loop& loop_;
  io::Network& network_;
  io::Address address_;
  std::string_view service_;
  std::unique_ptr<io::Link> link_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Done> waiting_;
  std::string parts_;
  bool has_announced_stop_ = false;
  std::function<void(const Error&)> lost_;
  Hold silence_;
};

}  // namespace perdure::remote
