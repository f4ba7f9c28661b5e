#pragma once

#include <cerrno>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/timer.h"
#include "io/tunnels.h"

namespace perdure::calls {

/// A link that ends so was not refused, so the network may be at fault.
[[nodiscard]] inline bool is_silence(const Error& error) {
  return error.code == ETIMEDOUT || error.code == EHOSTUNREACH || error.code == ENETUNREACH;
}

/// Its server has stopped, or a firewall is in the way.
[[nodiscard]] inline bool is_refusal(const Error& error) {
  return error.code == ECONNREFUSED || error.code == ECONNRESET;
}

/// How a node reaches each host of servers: directly, or through a Relay while that path is cut.
///
/// A host that owes an answer and is silent, or keeps refusing, gets a *trial*: one of its servers
/// is dialled directly and through two relays. A relay is used only if it answers well before the
/// direct dial. Each dial sends a full packet and gets one back, since a path may lose only those.
/// One trial starts each second, and more only after one has found a relay. So a dead
/// rack costs a node three dials a second, however many hosts and servers it has.
class Paths {
 public:
  struct Node {
    io::Address address;
    std::string rack;
    bool operator==(const Node&) const = default;
  };
  struct Server {
    std::string name;
    io::Address address;
    bool operator==(const Server&) const = default;
  };

  /// What would settle a doubt. Each is harder to come by than the one before.
  enum class Owed : std::uint8_t {
    message,
    /// A firewall may bar new links and let the old ones go on.
    greeting,
    /// A link has stalled, and short messages may well pass on others.
    full_packet,
  };

  /// It lasts as long as the Paths.
  class Host {
   public:
    /// Call it for each message from one of its servers.
    void on_heard(Instant now) { heard_at_ = now; }
    /// Also call this for a link's first.
    void on_greeted(Instant now) { greeted_at_ = now; }
    /// Call it when a long message moves, or a link that had stalled.
    void on_passed(Instant now) { heard_at_ = passed_at_ = now; }
    [[nodiscard]] const std::optional<io::Address>& relay() const { return relay_; }

   private:
    friend class Paths;

    [[nodiscard]] Instant answered_at() const;

    Instant heard_at_;
    Instant greeted_at_;
    Instant passed_at_;
    /// The most that any of its `silent_` servers owes on the direct path.
    Owed owed_ = Owed::message;
    std::optional<io::Address> relay_;
    /// Since when it has owed an answer, and when that was last said. They count while it has
    /// `silent_` servers.
    Instant doubted_since_;
    Instant doubted_at_;
    std::vector<Server> silent_;
    Instant tried_at_;
    bool is_on_trial_ = false;
    /// While it has a relay: the server that was last dialled through that, and the direct dials to
    /// it.
    Server witness_;
    std::unique_ptr<io::Link> direct_;
    Instant direct_due_;
    int direct_answers_ = 0;
    /// The direct dial of its last trial was refused. With a relay, a refusal then proves nothing.
    bool refuses_ = false;
  };

  Paths(io::Loop& loop, io::Network& network, io::Tunnels& tunnels)
      : loop_(loop), network_(network), tunnels_(tunnels) {}

  /// Who may relay: all the other nodes.
  void set_nodes(const std::string& own_rack, const std::vector<Node>& nodes);
  /// `on_change` must have all links to that host dialled again. It is never called from inside one
  /// of these methods.
  void watch(std::function<void(const Host&)> on_change) { on_change_ = std::move(on_change); }

  /// `extra_patience` is as in the node's liveness::Detector, and must outlive the result.
  [[nodiscard]] Hold consult(std::function<Duration()> extra_patience) {
    extra_patience_ = std::move(extra_patience);
    return Hold([this] { extra_patience_ = nullptr; });
  }
  [[nodiscard]] Duration extra_patience() const {
    return extra_patience_ ? extra_patience_() : Duration{};
  }

  [[nodiscard]] Host& to(const std::string& host) { return hosts_[host]; }
  /// To its calls service, by the present path.
  [[nodiscard]] std::unique_ptr<io::Link> dial(const Server& server);
  /// It should answer at once. Say so again each second for as long as it does not.
  void doubt(const Server& server, Owed owed);

  [[nodiscard]] std::size_t relayed_hosts() const;
  [[nodiscard]] io::Tunnels& tunnels() const { return tunnels_; }

 private:
  struct Trial {
    Host& host;
    Server server;
    Instant began;
    Instant ends;
    std::unique_ptr<io::Link> direct;
    std::map<io::Address, std::unique_ptr<io::Link>> relayed;
    /// The first that answered.
    std::optional<io::Address> relay;
  };
  using Place = std::list<Trial>::iterator;

  [[nodiscard]] std::unique_ptr<io::Link> dial_by(const std::optional<io::Address>& relay,
                                                  const Server& server);
  /// `on_end` is told whether the server's host has answered, and must drop the link. A refusal
  /// counts only if it `trusts_refusal`.
  [[nodiscard]] std::unique_ptr<io::Link> probe(const std::optional<io::Address>& relay,
                                                const Server& server, bool trusts_refusal,
                                                const std::function<void(bool)>& on_end);
  [[nodiscard]] std::vector<io::Address> choose_relays();
  void tick();
  /// For the host that has waited longest for one. False if none needs it.
  bool begin_trial();
  void on_relayed(Place trial, const io::Address& relay, bool has_answered);
  void end_trial(Place trial);
  /// Has the effect of its outcome.
  void judge(Place trial);
  void try_direct(Host& host);
  void change(Host& host, const Server& server, std::optional<io::Address> relay);

  io::Loop& loop_;
  io::Network& network_;
  io::Tunnels& tunnels_;
  std::function<void(const Host&)> on_change_;
  std::function<Duration()> extra_patience_;
  /// The nodes of each rack that may relay.
  std::vector<std::vector<io::Address>> racks_;
  std::map<std::string, Host> hosts_;
  /// Those that are doubted or have a relay.
  std::vector<Host*> troubled_;
  std::list<Trial> trials_;
  Instant next_trial_at_;
  /// Runs only while any host is troubled.
  io::Timer tick_{loop_, [this] { tick(); }};
};

}  // namespace perdure::calls
