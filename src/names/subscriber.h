#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/site_id.h"
#include "io/loop.h"
#include "io/network.h"
#include "names/beacon.pb.h"
#include "names/names.pb.h"

namespace perdure::names {

/// What a node has heard from the beacon of one start of a server: beacon.h.
struct Starting {
  Instant first_heard;
  /// It is taken to run until then.
  Instant until;
};

/// A copy of the table, kept current by two replicas at once, so that losing one delays nothing.
/// An entry never goes back to an earlier (binding, incarnation), and is never forgotten.
class Subscriber {
 public:
  /// Gets the names whose entries changed in one batch. It is also called, perhaps with none, when
  /// the table becomes complete. It must not destroy the Subscriber.
  using OnChange = std::function<void(const std::vector<std::string>& names)>;
  /// Whether this node hears a quorum of that server's shard.
  using HasQuorum = std::function<bool(const std::string& name)>;

  virtual ~Subscriber() = default;

  /// Null if nothing is known of the name. The entry lasts until the next return to the loop.
  [[nodiscard]] virtual const Entry* find(const std::string& name) const = 0;
  /// Once true, a name that `find` lacks has never been bound. A server that is merely down has an
  /// entry that is not `running`.
  [[nodiscard]] virtual bool complete() const = 0;
  /// It is complete, and a replica answers now.
  [[nodiscard]] virtual bool is_current() const { return complete(); }
  /// A replica answers now, though it may have yet to read the control store.
  [[nodiscard]] virtual bool is_in_touch() const { return is_current(); }
  /// No replica has spoken lately, or they have only just returned. So a server may have started
  /// that the table lacks.
  [[nodiscard]] virtual bool may_be_behind() const { return false; }
  /// The start of that server that has signalled last, of those with another nonce than this.
  [[nodiscard]] virtual std::optional<Starting> starting(const std::string& /*name*/,
                                                         std::uint64_t /*other_than*/) const {
    return std::nullopt;
  }
  /// The owner of that server's shard has just said that it cannot run, or is not to. Or a member
  /// keeps doubting that the shard has a quorum, and no other denies it.
  [[nodiscard]] virtual bool is_said_down(const std::string& /*name*/) const { return false; }
  /// Some node has long been without a replicated server, so its callers may not wait unasked.
  [[nodiscard]] virtual bool is_a_server_missed() const { return false; }
  /// For a node's table: says that to all nodes. It holds for a little over two seconds.
  virtual void signal(const std::string& /*name*/, Signal::Word /*word*/) {}
  /// For a node's table: has it answer each doubt that this node knows better of.
  virtual void deny_doubts(const HasQuorum& /*has_quorum*/) {}
  /// It turns to these when it loses those that it follows.
  virtual void set_replicas(const std::vector<io::Address>& /*replicas*/) {}
  /// For a node's table: all nodes in the order of their numbers, going round from this one.
  virtual void set_nodes(const std::vector<io::Address>& /*nodes*/) {}
  /// Only a node's table lists these. It does from its start on, and whether or not they run.
  [[nodiscard]] virtual std::vector<const Entry*> with_open_databases() const { return {}; }
};

/// It ignores the replicas of another site than `site`.
std::unique_ptr<Subscriber> subscribe(io::Loop& loop, io::Network& network,
                                      std::vector<io::Address> replicas,
                                      Subscriber::OnChange on_change,
                                      SiteIdSource site = no_site_id);

}  // namespace perdure::names
