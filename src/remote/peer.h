#pragma once

#include <functional>
#include <map>
#include <memory>

#include "io/loop.h"
#include "io/network.h"
#include "io/progress.h"
#include "remote/names.h"
#include "remote/remote.pb.h"

namespace perdure::remote {

using Done = std::function<void(Result<Reply>)>;

/// Requests to one node, on a connection that is made when it is needed.
class Peer {
 public:
  Peer(io::Loop& loop, io::Network& network, io::Address address, std::string_view to = service);

  /// `done` gets an error if the connection fails or goes quiet. An error from the node itself is
  /// inside the Reply.
  void ask(Request request, Done done);
  /// If that is another address, the requests under way fail.
  void move_to(const io::Address& address);
  /// `lost` is told whenever that happens, even with no request outstanding.
  void on_loss(std::function<void(const Error&)> lost) { lost_ = std::move(lost); }
  /// A long message is on its way, and the link has not gone quiet.
  [[nodiscard]] bool is_transferring() const { return is_transferring_; }
  /// The last that the node sent was that it had been told to stop.
  [[nodiscard]] bool has_announced_stop() const { return has_announced_stop_; }

 private:
  void on_message(std::string_view message);
  void fail_all(const Error& error);

  io::Network& network_;
  io::Address address_;
  std::string_view service_;
  std::unique_ptr<io::Link> link_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Done> waiting_;
  std::string parts_;
  bool is_transferring_ = false;
  bool has_announced_stop_ = false;
  std::function<void(const Error&)> lost_;
  io::SilenceLimit silence_;
};

}  // namespace perdure::remote
