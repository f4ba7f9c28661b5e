#pragma once

#include <array>
#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "io/network.h"
#include "node/responder.h"
#include "process/life/facilities.h"

namespace perdure::node {

/// The connections of the service "node/3". It takes in uploads itself, and passes on the rest.
class Reception {
 public:
  using Serve = std::function<void(remote::Request, Responder)>;

  Reception(process::Facilities& facilities, io::Port& port, NodeId self, Serve serve);

  /// Tells every client that the node has been told to stop, so that none takes it for lost.
  void announce_stop();

 private:
  struct Upload {
    /// Only the loop uses this.
    std::uint64_t next_offset = 0;
    std::mutex mutex;
    Fd file;
  };
  struct Connection {
    std::unique_ptr<io::Link> link;
    std::size_t outstanding = 0;
    /// The file that is arriving, and the last that did: an executable, bundles and an input.
    std::shared_ptr<Upload> upload;
    std::array<std::shared_ptr<const process::Pin>, 3> pins;
  };
  using ConnectionPtr = std::shared_ptr<Connection>;

  void accept(std::unique_ptr<io::Link> link);
  void on_request(const ConnectionPtr& connection, remote::Request request);
  void upload(const ConnectionPtr& connection, remote::Request request, Responder responder);
  void beat();

  process::Facilities& facilities_;
  NodeId self_;
  Serve serve_;
  std::list<ConnectionPtr> connections_;
  Hold listening_;
  Hold heartbeat_;
};

}  // namespace perdure::node
