#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/id.h"
#include "liveness/timing.h"

namespace perdure::liveness {

enum class Presence { unheard, present, silent };

/// What a node may fail together with.
struct Place {
  std::string rack;
  std::string host;
};

/// A node's one failure detector. It does no I/O: its owner reports what the links carry, and acts
/// on the findings of each tick. docs/design/placement.md has the rules.
///
/// It has no part in safety. A wrong finding costs only time.
class Detector {
 public:
  struct Finding {
    enum class Kind {
      /// Ask it for a packet.
      question,
      /// Tell the other peers, to whom it may beat only slowly.
      late,
      /// It will soon be silent, so its successors should get ready.
      overdue,
      /// It was overdue, and has been heard since.
      back,
      silent,
    };
    NodeId node;
    Kind kind;
    friend bool operator==(const Finding&, const Finding&) = default;
  };
  /// As io::Link::unacknowledged_for, of the link to that peer. It is asked only about quiet ones.
  using Unacknowledged = std::function<Duration(NodeId)>;

  /// A link to it is ready, on which it beats fast. It took `handshake` to make.
  void on_session(NodeId node, Place place, bool has_restarted, Ticks handshake);
  void on_hang_up(NodeId node);
  /// These three need a session. The first two are for every packet.
  void on_heard(NodeId node);
  void on_sent(NodeId node);
  void on_pace(NodeId node, bool beats_slowly);
  /// It has been asked for a packet, which is due at once.
  void on_asked(NodeId node);
  /// A peer has just found that node late. Returns whether to ask it for a packet.
  [[nodiscard]] bool on_rumour(NodeId node, Place place);

  [[nodiscard]] std::vector<Finding> tick(const Unacknowledged& unacknowledged);

  [[nodiscard]] Presence presence(NodeId node) const;
  /// It must have had a session.
  [[nodiscard]] const Place& place_of(NodeId node) const { return peers_.at(node).place; }
  /// False while peers in more than two racks are late, or lately were. No loss of power that a
  /// site outlives does that, so the trouble is here or in the network.
  [[nodiscard]] bool is_calm() const {
    return site_.slow <= patience_per_lateness * calm_lateness_ticks_max;
  }
  /// What to add to any wait before a peer is blamed. It is 0 on a calm site.
  [[nodiscard]] Ticks extra_patience() const { return is_calm() ? 0 : site_.slow; }

 private:
  /// The greatest value of this period and the one before.
  class Peak {
   public:
    void note(Ticks value) { current_ = std::max(current_, value); }
    void begin_period() { previous_ = std::exchange(current_, 0); }
    [[nodiscard]] Ticks value() const { return std::max(current_, previous_); }

   private:
    Ticks current_ = 0;
    Ticks previous_ = 0;
  };

  /// A measure of lateness, for all gaps and for those in which the machine did not answer either.
  /// Only the second kind could pass for a loss of power, so only it delays the notice of one.
  template <typename Value>
  struct Lateness {
    Value slow{};
    Value unreachable{};
  };

  struct Peer {
    Place place;
    Presence presence = Presence::unheard;
    bool has_link = false;
    bool beats_slowly = false;
    Ticks heard = 0;

    /// Of the present gap. It counts from `owed_from` as one between fast heartbeats would.
    struct Gap {
      Ticks owed_from = 0;
      /// When the first packet left for it that is not known to have arrived.
      std::optional<Ticks> sent;
      Ticks next_question = 0;
      /// At the last tick, and at its worst.
      Ticks unreachable = 0;
      Ticks worst_unreachable = 0;
      bool is_late = false;
      bool is_overdue = false;
    } gap;
    bool was_overdue = false;

    /// For the site's patience, and for its own.
    Lateness<Peak> recent;
    Peak unreachable;
  };

  struct Rumour {
    Place place;
    Ticks since = 0;
  };

  /// How many hosts of a rack have just gone quiet together, if most of its known nodes have.
  struct Darkness {
    std::size_t hosts = 0;
    bool is_total = false;
  };

  [[nodiscard]] Ticks quiet(const Peer& peer) const;
  void end_gap(Peer& peer);
  void begin_gap(Peer& peer) const;
  void forget_the_past();
  void sound(NodeId node, Peer& peer, const Unacknowledged& unacknowledged);
  /// The lateness that more than two racks have reached, and if asked most of them.
  [[nodiscard]] Ticks shared_lateness(const std::function<Ticks(const Peer&)>& of,
                                      bool needs_most) const;
  void review_site();
  [[nodiscard]] Darkness darkness_of(const std::string& rack) const;
  [[nodiscard]] Ticks silence_limit(const Peer& peer) const;
  void judge(NodeId node, Peer& peer, std::vector<Finding>& findings);

  Ticks now_ = 0;
  /// None is ever removed.
  boost::container::flat_map<NodeId, Peer> peers_;
  boost::container::flat_map<NodeId, Rumour> rumours_;
  /// What the site's lateness adds to waits.
  Lateness<Ticks> site_;
};

}  // namespace perdure::liveness
