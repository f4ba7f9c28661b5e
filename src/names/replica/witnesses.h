#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "names/replica/census.h"
#include "names/uplinks.h"

namespace perdure::names {

/// Asks the nodes how far a server that is starting had got. Servers that start together share one
/// round, in which each node is asked once, and again only if one of its shards has no owner.
class Witnesses {
 public:
  struct Options {
    /// More are learnt from these.
    std::map<NodeId, io::Address> nodes;
    std::uint64_t shard_count = 0;
  };
  /// None is called inside `ask`. The first two may drop any Hold.
  struct Events {
    /// No shard has seen a later position of an earlier incarnation, or ever will if the server is
    /// admitted by `good_until`. Soon after that the nodes go back to the earlier one.
    std::function<void(const Position& highest, Instant good_until)> on_highest;
    /// Now and then, once it takes long.
    std::function<void(const std::string& reason)> on_waiting;
    /// Before `on_highest`, if a node knows of another start with that incarnation, or a later one.
    Task on_rival = [] {};
  };

  Witnesses(io::Loop& loop, io::Network& network, const Options& options);

  /// Nodes have been added or moved.
  void set_nodes(const std::map<NodeId, io::Address>& nodes);

  /// With `has_passed`, the nodes never go back to an earlier incarnation. With
  /// `needs_quorums`, a quorum of each shard must have its fence. The Hold must not outlive this
  /// object.
  Hold ask(const Entry& server, Events events, bool has_passed = false, bool needs_quorums = false);
  /// Has a quorum of each shard fence the binding's former volumes for good. After `on_fenced`, no
  /// caller is told of anything that one of them does later. With no such volume, this only shows
  /// that enough nodes answer.
  Hold fence_former_volumes(const Entry& binding, Task on_fenced,
                            std::function<void(const std::string& reason)> on_waiting);

 private:
  struct Question {
    Inquiry::Server server;
    Events events;
    bool needs_quorums = false;
    bool is_open = true;
    /// By the round's earlier censuses.
    Position highest;
  };
  using Questions = std::vector<std::shared_ptr<Question>>;

  struct Round {
    Questions questions;
    /// The same for all of its questions.
    bool needs_quorums;
    Census census;
    Instant began;
    /// How long after `census_began` its answers count.
    Duration shelf_life;
    Instant census_began = began;
    bool is_recount = false;
    /// Until then an owner that has not answered may begin reads of an earlier incarnation.
    Instant leased_until;
    /// The nodes that owe an answer, and to what.
    std::map<NodeId, std::shared_ptr<const Inquiry>> asked;
    std::vector<Census::Gap> gaps;
    bool lacks_answers = true;
    Instant asked_all_at = began;
    Hold retry;
  };
  struct Node {
    io::Address address;
    std::unique_ptr<Uplinks> link;
    /// By its last answer.
    std::optional<store::SiteMark> site;
  };

  void begin_round_soon();
  void begin_rounds();
  void begin_round(bool needs_quorums);
  void ask_all(Round& round);
  /// Asks afresh, as the answers so far are too old for a verdict.
  void recount(Round& round);
  [[nodiscard]] static Position highest_of(const Round& round, const Question& question);
  void dial(NodeId id);
  [[nodiscard]] std::shared_ptr<const Inquiry> compose(const Round& round);
  void send(Round& round, const std::set<NodeId>& nodes);
  void on_dial(NodeId node);
  void on_message(NodeId node, std::string_view bytes);
  static void note_rival(const Round& round, const Inquiry::Server& server);
  void note_site(NodeId node, const Testimony& testimony);
  void review_soon();
  void review(Round& round);
  void retry_later(Round& round);

  io::Loop& loop_;
  io::Network& network_;
  std::map<NodeId, Node> nodes_;
  std::uint64_t shard_count_;
  /// For the next round.
  Questions questions_;
  std::list<Round> rounds_;
  Instant last_round_at_;
  std::uint64_t inquiries_ = 0;
  /// Those whose site is not that of most nodes. They count as away.
  std::set<NodeId> foreign_;
  Hold next_round_;
  Hold next_review_;
  Hold idle_;
};

}  // namespace perdure::names
