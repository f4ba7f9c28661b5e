#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/id.h"
#include "remote/chronicle.h"
#include "remote/peer.h"

namespace perdure::remote {

/// What the nodes say of themselves.
struct Census {
  std::vector<ProcessInfo> processes;
  std::size_t shards_missing = 0;
  std::vector<ShardId> missing;
  /// For a tally: how many processes of the owned shards run, and how many are resuming.
  std::size_t running = 0;
  std::size_t resuming = 0;
  /// No node listens at all.
  bool is_stopped = false;
  /// Every node that listens has another key, so waiting would not help.
  bool has_wrong_key = false;
  /// Every node that listens has other protocols.
  bool has_other_release = false;
  /// A node has more to list than one reply may hold.
  bool is_too_long = false;
  /// A member of the site that the client does not know of.
  std::optional<NodeId> unlisted;
  /// If shards are missing: why, in words.
  std::string trouble;

  /// So that plan-9 comes before plan-10.
  void sort_by_name();
};

/// One for every node.
using NodeReplies = std::map<NodeId, Result<Reply>>;

/// Reaches processes by name. It finds their shards' owners by asking the nodes, so it needs
/// neither etcd nor the coordinator, and follows them through failovers and restarts.
class Client {
 public:
  /// Called while requests wait for an owner, with how long they have. An error ends them.
  using Patience = std::function<Result<>(const Census&, Duration waited)>;

  Client(io::Loop& loop, io::Network& network, const std::map<NodeId, io::Address>& nodes,
         std::uint64_t shard_count, Patience patience);

  /// Takes up new nodes and new addresses. It goes on asking those that it knew.
  void add_nodes(const std::map<NodeId, io::Address>& nodes);

  /// Repeats the request until an owner answers. An error in the reply becomes the result's. A
  /// change is made only to the process that had the name at first, and never after the answer.
  void ask(Request request, Done done);
  /// Asks every node once. Finishes as soon as every shard is accounted for.
  void survey(const Request::Survey& survey, std::function<void(Census)> done);
  /// Asks every node once, and waits two seconds at most.
  void ask_every_node(const std::function<Request(NodeId)>& request_for,
                      std::function<void(NodeReplies)> done);
  /// The events of every node that answers.
  void events(const EventQuery& query, std::function<void(Chronicle)> done);
  /// The constructor's, until a node has told the stored one.
  [[nodiscard]] std::uint64_t shard_count() const { return shard_count_; }

 private:
  struct Pending {
    Request request;
    Done done;
  };
  struct Owner {
    NodeId node;
    View view;
  };
  struct Round;

  void route(Pending pending);
  void send(Pending pending, const Owner& owner);
  void find_owners(Duration delay);
  /// Once every shard is claimed, it waits for the other nodes for at most `grace`.
  void begin_round(const Request::Survey& survey, Duration grace, std::function<void(Census)> done);
  void on_owners(const Census& census);
  void limit(Hold& timer, std::function<void()> on_end);
  void finish(Round& round);

  io::Loop& loop_;
  io::Network& network_;
  std::uint64_t shard_count_;
  Patience patience_;
  std::map<NodeId, Peer> peers_;
  std::map<ShardId, Owner> owners_;
  /// By process: the `asked_at` of the spawns that had a copy with no sure outcome.
  std::map<std::string, std::uint64_t> spawns_in_doubt_;
  std::vector<Pending> unrouted_;
  std::optional<Instant> searching_since_;
  Hold search_;
};

}  // namespace perdure::remote
