#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <protozero/pbf_writer.hpp>
#include <set>
#include <span>

#include "base/id.h"
#include "io/loop.h"
#include "io/network.h"
#include "liveness/backoff.h"
#include "liveness/detector.h"
#include "store/identity.h"
#include "store/open.h"
#include "store/peers/lineage.h"
#include "store/peers/site_clock.h"
#include "store/timing.h"
#include "store/wire.pb.h"

namespace perdure::store {

using liveness::Presence;

/// Keeps one link, a *session*, to each peer, and feeds the node's failure detector from them.
///
/// Packets of a session arrive in order. Some may be lost when it ends, so both ends start afresh
/// at `on_session`. Either end dials; the lower node chooses among the links, so they agree.
///
/// The boots that `boot_of` gives never go back to an earlier one, even across a restart of this
/// node, though they are only nonces: one is believed only if it answered on a link that was opened
/// after its predecessor was learned. Crash vectors rest on this.
///
/// A machine that was replaced may still run, and dial. So a new boot must also have answered at
/// the node's address, and one that has had a successor is never believed again. Across restarts,
/// the ranks of the Lineage see to that.
///
/// There is no session with a store of another site, or with one whose disk is known to be old and
/// has yet to own up to that. Hellos spread what each node has seen of the others' lineages.
class Mesh {
 public:
  struct Events {
    std::function<void(NodeId peer, bool restarted)> on_session;
    /// It has become overdue, or has been heard since.
    std::function<void(NodeId peer, bool is_overdue)> on_overdue;
    std::function<void(NodeId peer)> on_silence;
    /// What that node has said so far came from an old disk. It may be this node, which then has a
    /// new boot.
    std::function<void(NodeId node)> on_old_disk;
    /// This node has a new boot, since another machine may have stood in for it.
    std::function<void()> on_new_rank;
    std::function<void(NodeId peer, std::uint64_t bytes)> on_room;
    /// After the messages of a packet that left with a busy node's round, at that time by the
    /// `clock`. The period is zero if the round had no slot.
    std::function<void(NodeId peer, Duration sent, Duration period)> on_round;
    /// For each message in a wire::Packet, with its field's number. A failure ends the session.
    std::function<Result<>(NodeId peer, int field, std::string_view message)> on_message;
  };

  Mesh(io::Loop& loop, io::Network& network, io::Port& port, const Options& options,
       Identity& identity, Lineage& lineage, Events events);

  /// Keeps in touch with `node` from now on.
  void meet(NodeId node);

  /// To its peers, this node has restarted: nothing that it has said so far counts any more.
  void renew_boot();

  [[nodiscard]] const liveness::Detector& liveness() const { return detector_; }
  [[nodiscard]] const SiteClock& clock() const { return clock_; }
  [[nodiscard]] Presence presence(NodeId node) const { return detector_.presence(node); }
  /// 0 if it has not been heard since this node started.
  [[nodiscard]] std::uint64_t boot_of(NodeId node) const;
  [[nodiscard]] bool connected(NodeId node) const;
  /// Packets to it or from it wait behind long ones on a slow link, so all that is asked of it
  /// takes longer.
  [[nodiscard]] bool is_clogged(NodeId node) const;
  /// Whether bytes of blobs have lately come from it, of which `on_blob_bytes` is told.
  [[nodiscard]] bool is_sending_blobs(NodeId node) const;
  void on_blob_bytes(NodeId node);
  /// All the rest of the site.
  [[nodiscard]] std::vector<NodeId> other_nodes() const;

  /// These queue for the next `flush`, and do nothing without a session.
  void send(NodeId to, const wire::Report& report);
  void send(NodeId to, const wire::NoReplica& none);
  void send(NodeId to, const wire::Forget& forget);
  void send(NodeId to, const wire::Fetch& fetch);
  void send(NodeId to, wire::BlobNotice::Kind kind, BlobId id);
  /// `encode(std::string&)` appends the message that goes in that field of a wire::Packet. Returns
  /// whether there is a session.
  bool send_encoded(NodeId to, int field, auto encode) {
    Peer* peer = in_session(to);
    if (peer == nullptr) return false;
    make_room(*peer);
    {
      protozero::pbf_writer packet(peer->outbox);
      const protozero::pbf_writer message(packet, field);
      encode(peer->outbox);
    }
    make_due(*peer);
    return true;
  }
  void send_room(NodeId to, std::uint64_t bytes);

  /// The same, for what nobody waits for: it leaves with the next packet, or within 100 ms.
  void send_later(NodeId to, wire::BlobNotice::Kind kind, BlobId id);

  /// Only these, and any that are met later, are to notice this node's silence soon.
  void keep_close(std::span<const NodeId> nodes);

  /// If a round is leaving, `period` is what GroupCommit::on_left gave.
  void flush(std::optional<Duration> period);
  /// Follow it with a `flush`.
  void tick();

 private:
  /// Orders the opening of links and the learning of boots.
  using Moment = std::uint64_t;

  struct Handshake {
    std::unique_ptr<io::Link> link;
    std::optional<NodeId> dialled;
    /// A hash of where it was dialled.
    std::uint64_t address = 0;
    /// The peer's two Hellos.
    std::optional<wire::Hello> greeting;
    std::optional<wire::Hello> answer;
    bool has_answered = false;
    Ticks began = 0;
  };

  struct Peer {
    NodeId node;
    /// Null between sessions.
    std::unique_ptr<io::Link> link;
    /// The encoded wire::Packet that is to leave next, and whether it leaves at the next `flush`.
    std::string outbox;
    bool outbox_is_due = false;
    /// When something last left for it.
    Ticks sent = 0;
    /// Part of a packet has come since the last whole one.
    bool is_in_mid_packet = false;
    Ticks clogged_until = 0;
    Ticks sends_blobs_until = 0;

    /// It is to get fast heartbeats.
    bool is_close = true;
    /// What this end has announced in this session.
    bool beats_slowly = false;
    std::uint64_t boot = 0;
    Moment boot_learned = 0;
    /// The last to answer a dial, that dial's `address`, and the boots that `boot` has replaced.
    std::uint64_t boot_at_address = 0;
    std::uint64_t address = 0;
    std::set<std::uint64_t> former_boots;
    /// From the Hello of its last session, and the last of our stamps that it was sent in that.
    wire::Lineage lineage;
    std::uint64_t told_stamp = 0;
    /// The last reason that was logged for refusing a link.
    std::string refusal;
    /// As in wire::Hello.
    std::uint64_t session = 0;
    Moment link_opened = 0;
    Moment link_chosen = 0;
    Ticks next_dial = 0;
    liveness::Backoff backoff;
  };

  Peer& peer_of(NodeId node);
  /// Null if it has not been met; or if there is no session.
  [[nodiscard]] Peer* find(NodeId node) const;
  [[nodiscard]] Peer* in_session(NodeId node) const;
  /// Whether the machine at the far end of that link has power, as far as the link shows.
  [[nodiscard]] bool is_answered(const Handshake& handshake) const;
  /// Whether a dial to it has connected that is younger than `age`, and may yet succeed.
  [[nodiscard]] bool is_dialling(const Peer& peer, Ticks age) const;
  void dial(Peer& peer);
  void redial(Peer& peer);
  void check_address(Peer& peer);
  void greet(std::unique_ptr<io::Link> link, std::optional<NodeId> dialled);
  [[nodiscard]] wire::Hello make_hello(std::uint64_t session) const;
  void on_hello(Moment opened, std::string_view message);
  void on_greeting(Moment opened, const wire::Hello& hello);
  [[nodiscard]] Result<> check_greeting(const Peer& peer, const wire::Hello& hello);
  /// Returns whether it has had to.
  [[nodiscard]] bool rise_to(std::uint64_t rank);
  /// Acts on the stamps that a peer has seen. Returns whether this node's own disk is old.
  [[nodiscard]] bool find_old_disks(const wire::Hello& witness);
  /// A stamp of that node which somebody has seen, and which `theirs` lacks.
  [[nodiscard]] std::optional<std::uint64_t> find_lost_stamp(NodeId node,
                                                             const wire::Lineage& theirs) const;
  [[nodiscard]] static bool believes(const Peer& peer, std::uint64_t boot);
  static void refuse(Peer& peer, const std::string& reason);
  void proceed(Moment opened);
  void expire_handshakes();
  void adopt(Moment opened, const wire::Hello& hello);
  void on_message(Moment opened, std::string_view message);
  void on_progress(Moment opened);
  Result<> on_packet(Peer& peer, std::string_view packet);
  void on_close(Moment opened, const Error& error);
  void hang_up(Peer& peer);
  /// The first stamp after a lull goes to all peers at once, so that it is in their next batch
  /// along with whatever that write led to. Later ones wait for a heartbeat, as all do on a busy
  /// node.
  void spread_stamp();
  void transmit(Peer& peer, std::optional<Duration> period = {});
  Result<> on_rumour(std::string_view message);
  void ask(Peer& peer);
  void act_on(const liveness::Detector::Finding& finding);
  void tend(Peer& peer);
  void send(NodeId to, int field, const google::protobuf::MessageLite& message);
  void make_room(Peer& peer);
  void make_due(Peer& peer);

  io::Loop& loop_;
  io::Network& network_;
  const Options& options_;
  Identity& identity_;
  Lineage& lineage_;
  Events events_;
  liveness::Detector detector_;
  SiteClock clock_{loop_.now()};
  std::uint64_t boot_;
  Ticks now_ = 0;
  /// The last durable stamp, and when it came.
  std::uint64_t stamp_ = 0;
  Ticks stamped_at_ = 0;
  /// The latest.
  Moment moment_ = 0;
  /// None is ever removed.
  boost::container::flat_map<NodeId, std::unique_ptr<Peer>> peers_;
  /// Those whose outbox may be due.
  std::vector<Peer*> due_;
  /// Both by when the link was opened.
  std::map<Moment, Handshake> handshakes_;
  boost::container::flat_map<Moment, Peer*> sessions_;
  Hold service_;
};

}  // namespace perdure::store
