#pragma once

#include <map>

#include "store/log/log.h"
#include "store/log/roster.h"
#include "store/peers/mesh.h"

namespace perdure::store {

/// The nodes that a replica deals with, and what each has been told.
///
/// They are those that its log names, and *guests*: any others that report to it. Either side's
/// log may be out of date, so a guest may be the owner, or a member that has yet to hear of its
/// removal. A former member is a guest once in each session, in case it has lost its tombstone: an
/// old disk could otherwise enlist it, and revive the old set.
///
/// Spares are left alone until they are sought. One that is dormant has only guests.
class Contacts {
 public:
  Contacts(const Log& log, Mesh& mesh, NodeId self) : log_(log), mesh_(mesh), self_(self) {}

  /// Call it whenever the log's members may have changed, or more nodes have addresses.
  void meet_members();
  void on_session(NodeId peer);
  /// Reports to it as to a guest, until the session ends or it turns out to hold no log.
  void approach(NodeId node);
  void on_no_replica(NodeId peer);
  /// From now on it reports to the spares too.
  void seek_spares();
  [[nodiscard]] bool is_dormant() const { return is_dormant_; }
  void set_dormant(bool is_dormant);

  /// Notes the members that the report names. Returns false if the rest of it is to be ignored.
  [[nodiscard]] bool on_report(NodeId peer, const wire::Report& message);
  [[nodiscard]] bool knows(NodeId peer) const { return contacts_.contains(peer); }
  /// Whether its last report counted.
  [[nodiscard]] bool heeds(NodeId peer) const;
  /// Whether its last report counted, and it has had ours.
  [[nodiscard]] bool is_in_touch(NodeId peer) const;
  /// What its log says the members are. It must have reported.
  [[nodiscard]] const ShardConfig& config_of(NodeId peer) const;
  [[nodiscard]] const Bytes& note_of(NodeId peer) const { return contacts_.at(peer).note; }

  /// The latest members that are known to be committed, in this era.
  [[nodiscard]] const std::optional<ShardConfig>& settled() const { return settled_; }
  void settle(const ShardConfig& config);
  /// Forgets what was heard in the era that has ended.
  void begin_era();
  /// A peer's members, if they include us and are newer than the settled ones. Or null.
  [[nodiscard]] const ShardConfig* invitation() const { return find_newer(has_role); }
  /// Whether this node is a spare, and no log that may be current makes it more than that.
  [[nodiscard]] bool is_only_spare() const;

  [[nodiscard]] Boots boots() const;
  /// Adds all that it deals with, but for dormant spares.
  void list_awake(const Roster& roster, Nodes& nodes) const;

  /// Sends each peer what is news to it.
  void send_reports(const Roster& roster);
  /// The part of that which a follower needs while only its log grows: it tells the owner that the
  /// last `send_reports` found.
  void acknowledge(Position head);

 private:
  /// Our dealings with one peer in the present session.
  struct Contact {
    /// Our last report to it, with the head of any advance since.
    std::optional<Report> told;
    /// What `config_news` was when it was last sent our members.
    std::uint64_t told_config = 0;
    /// The members by its log. Empty until it has reported, and if it is of another site.
    std::optional<ShardConfig> config;
    /// Its last report was of our era and our site.
    bool heeded = false;
    Bytes note;
  };

  using Role = bool(const ShardConfig&, NodeId);

  /// A peer's members, if they give us that role and are newer than the settled ones. Or null.
  [[nodiscard]] const ShardConfig* find_newer(Role role) const;
  [[nodiscard]] bool seeks(NodeId node) const;
  /// It is told the settled members, until it answers as a tombstone.
  [[nodiscard]] bool reminds(NodeId node) const;
  [[nodiscard]] bool is_rival(const ShardConfig& config) const;
  [[nodiscard]] std::uint64_t config_news() const { return log_.config_changes() + settlings_; }
  void send_report(NodeId peer, Contact& contact, const Roster& roster);
  void send_advance(NodeId owner, Report& told, Position head);
  void drop(NodeId peer);

  const Log& log_;
  Mesh& mesh_;
  /// Our `told` of the peer that leads, or null.
  Report* told_owner_ = nullptr;
  NodeId owner_;
  NodeId self_;
  std::map<NodeId, Contact> contacts_;
  std::optional<ShardConfig> settled_;
  /// How often `settled_` has changed.
  std::uint64_t settlings_ = 0;
  bool seeks_spares_ = false;
  bool is_dormant_ = is_only_spare();
};

}  // namespace perdure::store
