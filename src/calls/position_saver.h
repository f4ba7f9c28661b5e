#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "calls/saving.pb.h"
#include "io/loop.h"
#include "io/network.h"

namespace perdure::calls {

inline constexpr std::string_view save_service = "calls.save/2";

/// Has some node commit a server's position to the log of a shard, for a caller with no log. It
/// asks one node, and more in turn for as long as none has done it.
class PositionSaver {
 public:
  /// Gets SaveReply's `incarnation`.
  using Done = std::function<void(std::uint64_t incarnation)>;

  struct Node {
    io::Address address;
    std::string rack;
    /// Whether it is on this host. It is asked only of one that has refused the connection.
    std::function<bool()> is_here = [] { return true; };
  };

  PositionSaver(io::Loop& loop, io::Network& network, std::vector<Node> nodes);

  /// One at a time. With an empty sighting, it only finds a node that owns a shard. Dropping the
  /// Hold gives it up.
  Hold save(const std::string& server, const Sighting& seen, Done done);

  /// What the nodes have shown since the last `save` began, though none may have saved.
  struct Hearsay {
    /// Most nodes, or all in most racks, have neither answered nor been found stopped on this
    /// host. A refusal from elsewhere may be a firewall's, or hide a server admitted over there.
    bool is_cut_off = false;
    /// The latest that any has heard of.
    std::uint64_t incarnation = 0;
  };
  [[nodiscard]] Hearsay hearsay() const;

 private:
  io::Link& link_to(std::size_t node);
  void ask();
  void probe_the_silent();
  void ask_next_after(Duration pause);
  void on_reply(std::size_t node, std::string_view bytes);
  void on_close(std::size_t node, const Error& error);
  void on_declined(std::size_t node);
  void finish(std::size_t node, std::uint64_t incarnation);

  io::Loop& loop_;
  io::Network& network_;
  std::vector<Node> nodes_;
  std::map<std::size_t, std::unique_ptr<io::Link>> links_;
  /// The one that was asked last.
  std::size_t node_;
  std::size_t asked_ = 0;
  std::set<std::size_t> in_reach_;
  std::set<std::size_t> refused_;
  std::uint64_t incarnation_ = 0;
  SaveRequest request_;
  Done done_;
  Hold next_;
  Hold probing_;
};

}  // namespace perdure::calls
