#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "io/timer.h"
#include "volumes/layout.h"
#include "volumes/volumes.pb.h"

namespace perdure::volumes {

/// Follows the owner of one volume's shard, with no help from the name service or etcd.
///
/// It keeps a link to each member, so a new owner announces itself, and nobody has to notice that
/// the old one is gone. While it knows no member it tries the site's nodes in turn. While no owner
/// answers, a member that does is asked to relay to those that do not.
class ShardLink {
 public:
  struct Events {
    /// Requests reach an owner from now on. Earlier ones may never be answered.
    std::function<void()> on_owner;
    std::function<void(const Reply&)> on_reply;
  };

  /// Neither event may destroy it.
  ShardLink(io::Loop& loop, io::Network& network, std::shared_ptr<const Layout> layout,
            VolumeId volume, Events events);

  /// Fills in the volume. With no owner the request is dropped.
  void send(Request request);
  /// Why requests may be waiting, in words.
  [[nodiscard]] std::string trouble() const;

 private:
  struct Route {
    NodeId node;
    bool is_relayed = false;
    /// To the address in site.toml, where that is not the one that the members have told.
    bool is_listed = false;
    friend auto operator<=>(const Route&, const Route&) = default;
  };
  struct Node {
    std::unique_ptr<io::Link> link;
    /// Its latest.
    Standing standing;
    /// Counted in ticks and not in time, so that a server that was paused does not blame its nodes.
    int quiet_ticks = 0;
    bool has_answered = false;

    [[nodiscard]] bool is_heard() const;
  };

  void search();
  void follow_moves();
  [[nodiscard]] bool has_met_member() const;
  void try_next_node();
  void dial(Route route, const io::Address& address);
  void dial_through_members();
  void send_to(Node& node, Request request) const;
  void tick();
  void on_message(Route route, std::string_view bytes);
  void on_standing(Route route, const Standing& standing);
  void hang_up(Route route);
  void choose_owner();

  io::Loop& loop_;
  io::Network& network_;
  std::shared_ptr<const Layout> layout_;
  Layout::Homes homes_ = layout_->homes;
  VolumeId volume_;
  ShardId shard_;
  Events events_;
  std::map<Route, Node> nodes_;
  /// According to the owner or, while there is none, to any member.
  std::map<NodeId, io::Address> members_;
  std::map<NodeId, io::Address> told_members_ = members_;
  std::optional<std::pair<Route, std::uint64_t>> owner_and_ballot_;
  Instant ownerless_since_;
  /// How many it has tried since then.
  std::size_t nodes_tried_ = 0;
  io::Timer search_{loop_, [this] { search(); }};
  io::Timer tick_{loop_, [this] { tick(); }};
};

}  // namespace perdure::volumes
