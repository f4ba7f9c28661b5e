#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "store/log/log.h"
#include "store/log/partners.h"
#include "store/peers/mesh.h"

namespace perdure::store {

/// Sends a log to the members that have asked for it, each as far as its credit goes. An owner's
/// feeds go on as the log grows; any other's end at the head.
class Feeds {
 public:
  Feeds(const Log& log, Mesh& mesh) : log_(log), mesh_(mesh) {}

  void on_fetch(NodeId peer, const wire::Fetch& fetch);
  void stop(NodeId peer);
  void clear() { feeds_.clear(); }

  /// Sends the slices that are due. Only an owner has `partners`, and unless it `feeds_all`, it
  /// keeps back what they do not wait for. `claim` is as in Election.
  void send(const Partners* partners, Ballot claim, std::uint64_t committed, bool feeds_all);
  /// Whether some member has yet to be sent an entry or a trim.
  [[nodiscard]] bool is_behind() const;

 private:
  struct Feed {
    NodeId peer;
    /// The receiver's log is this far, or will be.
    Position sent;
    /// The entries after this one wait until all are fed, or until they are awaited.
    std::uint64_t released = 0;
    /// What the receiver was last told of the entries that it is awaited for, of the commit,
    /// and of our base.
    std::uint64_t sent_awaited = 0;
    std::uint64_t sent_committed = 0;
    std::optional<Position> sent_base;
    /// A slice ends with the entry that takes it below zero.
    std::int64_t credit_bytes = 0;
    std::uint64_t ticket = 0;
    /// As in wire::Fetch.
    Ballot ballot;
    bool has_ended = false;
  };

  /// What there is to say to one member at one step.
  struct Offer {
    /// Our ballot if we lead, or else 0.
    Ballot leading;
    std::uint64_t committed = 0;
    /// We wait for the receiver to sync the entries through this one.
    std::uint64_t awaited = 0;
    bool feeds_all = false;
  };

  /// Returns whether one was due.
  bool send_slice(Feed& feed, const Offer& offer);

  const Log& log_;
  Mesh& mesh_;
  boost::container::small_vector<Feed, members_max - 1> feeds_;
};

}  // namespace perdure::store
