#pragma once

#include "store/log/contacts.h"
#include "store/log/context.h"
#include "store/log/election.h"
#include "store/log/feed.h"
#include "store/log/intake.h"
#include "store/log/membership_poll.h"
#include "store/log/proof.h"
#include "store/log/quiet_clock.h"
#include "store/log/spares.h"
#include "store/log/tail_watch.h"
#include "store/log/tenure.h"

namespace perdure::store {

/// This node's replica of one shard. It passes events to its parts, and has them act in order:
///
///   Log, Roster            what it has, and what each member has said
///   Contacts               whom it reports to
///   Feeds, Intake          its log to others, and another's log to it
///   Proof, MembershipPoll  whether it counts yet
///   Election               whether it stands, and wins
///   SpareWatch             whether it needs the shard's spares
///   Tenure, Partners       while it leads: what is committed, and who is waited for
///
/// Events only record facts; `step` then does whatever the facts call for and reports what has
/// changed. So a lost message needs no retry beyond a new session.
///
/// It goes from unproven to proven, and then may stand for a ballot, adopt the best log among its
/// voters, and lead. Once it is removed it is a tombstone, until it is invited again. Nearly always
/// it is *steady*: it owns or follows, and nothing is under way but entries. Then `flow` does for
/// `step`, and it needs no ticks.
class Replica {
 public:
  /// The hand-overs that one ballot has given up: how many, and the last.
  struct Refusals {
    std::uint64_t count = 0;
    NodeId heir;
    std::string reason;
  };

  Replica(ReplicaContext& context, SavedLog saved);

  [[nodiscard]] Log& log() { return log_; }
  [[nodiscard]] const Log& log() const { return log_; }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] const Proof& proof() const { return proof_; }
  [[nodiscard]] const Election& election() const { return election_; }
  [[nodiscard]] const SpareWatch& spare_watch() const { return spare_watch_; }
  [[nodiscard]] const DiskRoom& room() const { return context_.room; }
  [[nodiscard]] BlobStore& blob_store() const { return context_.blob_store; }
  /// It is a spare, and is not needed.
  [[nodiscard]] bool is_idle_spare() const;
  /// The participants, and the spares while it needs them.
  [[nodiscard]] Nodes holders() const;
  /// Null unless it leads.
  [[nodiscard]] const Tenure* leading() const { return lead_ ? &lead_->tenure : nullptr; }
  [[nodiscard]] bool owned() const { return lead_ && lead_->tenure.owned(); }
  /// Only while the shard is owned.
  [[nodiscard]] Tenure& tenure();
  /// The highest commit that it has heard of.
  [[nodiscard]] std::uint64_t committed() const { return committed_; }
  /// These two are as in FollowedShard.
  [[nodiscard]] std::uint64_t settled() const { return settled_; }
  void publish(std::string note, bool stands_last, bool is_failing);
  /// As in Follower.
  [[nodiscard]] bool is_complete(NodeId node) const;
  [[nodiscard]] bool is_handing_over() const { return lead_ && lead_->hand_over; }
  [[nodiscard]] std::optional<NodeId> heir() const {
    return is_handing_over() ? std::optional(lead_->hand_over->heir) : std::nullopt;
  }
  /// Only while it leads.
  [[nodiscard]] const Refusals& refusals() const { return lead_->refusals; }
  /// Why an unproven only member does not believe its disk. Empty if it does, or has others.
  [[nodiscard]] std::string doubt_of_only_member() const;
  /// Fails unless it owns the shard, with no hand-over or uncommitted change of members.
  [[nodiscard]] Result<> check_is_steady_owner() const;

  void on_new_addresses() { contacts_.meet_members(); }
  /// Reports to a node that its log does not name.
  void approach(NodeId node) { contacts_.approach(node); }
  void on_session(NodeId peer, bool restarted);
  void on_silence(NodeId peer) { on_session(peer, true); }
  /// As in Mesh::Events.
  void on_old_disk(NodeId node);
  void on_new_rank();
  /// For one that has only been learned of, and so has counted for nothing. It goes on as if it had
  /// just started with that log, so the node must renew its boot.
  void take_back(SavedLog saved);
  void on_report(NodeId peer, const wire::Report& message);
  void on_no_replica(NodeId peer);
  void on_advance(NodeId peer, Position head);
  void on_forget(NodeId peer, const wire::Forget& forget);
  void on_fetch(NodeId peer, const wire::Fetch& fetch);
  void on_slice(NodeId peer, Slice& slice);
  void on_release(NodeId peer, const wire::Release& release);
  /// As in Replicator::Logs.
  void on_put_held_up(std::span<const NodeId> nodes) { spare_watch_.on_put_held_up(nodes); }

  /// admin.proto describes these four. They return once they have begun.
  [[nodiscard]] Result<> propose(const ShardConfig& wanted);
  [[nodiscard]] Result<> hand_over(NodeId heir);
  [[nodiscard]] Result<> accept_loss(Duration wall_time);
  [[nodiscard]] Result<> vouch();
  /// To any member that can take it. After a refusal, the next member has its turn.
  [[nodiscard]] bool hand_over_to_any();
  /// These seven are as Store has them.
  [[nodiscard]] bool pass_on();
  [[nodiscard]] bool offer();
  [[nodiscard]] bool is_offered() const { return is_handing_over() && lead_->hand_over->is_offer; }
  void ask_heir(std::function<void(std::string_view)> on_answer);
  void give_up_hand_over(std::string reason);
  [[nodiscard]] bool may_keep() const;
  void answer_owner(const HeirQuestion& question, std::string answer);

  /// Lets what has been appended leave, at the next `flow` or `step`.
  void launch();
  /// The path of a commit: moves entries and acknowledgements on. Returns false if it is not
  /// steady, and a `step` must follow.
  [[nodiscard]] bool flow();
  /// Call it after any other event, and after the blob store has changed.
  void step();
  /// Call it after either.
  void tell_follower();
  /// Likewise. It tells the Owner of a question that is put to this node.
  void tell_heir();
  /// When it needs a `flow` even if nothing happens.
  [[nodiscard]] std::optional<Instant> deadline() const;
  /// Whether it needs a `flow` at the next beat.
  [[nodiscard]] bool needs_beat() const;
  /// Whether a blob that is stored may let it get further.
  [[nodiscard]] bool waits_for_blobs() const { return !is_steady_ || intake_.is_held_up(); }

  /// Returns whether it needs a `step`, and further ticks. Otherwise time may stand still for it
  /// until its next `step`, or until the disk is full or fails.
  [[nodiscard]] bool tick();
  /// Adds the peers that should soon notice this node's silence.
  void list_close_peers(Nodes& peers) const;
  /// By the context's `shards_shared`.
  void choose_partners();

 private:
  /// A hand-over that waits for the Owner to bring the shard to rest, and its heir to be ready.
  struct HandOver {
    NodeId heir;
    /// Until it goes ahead anyway.
    Ticks ticks_left;
    bool is_offer = false;
    std::optional<Report::Question> question = {};
    /// Null once it has been called.
    std::function<void(std::string_view)> on_answer = {};
    /// Set once it is to be given up, at the next step.
    std::optional<std::string> refusal = {};
    Lifetime lifetime;
  };

  /// From a won election until it resigns.
  struct Lead {
    Lead(ReplicaContext& context, Log& log, std::uint64_t& probe)
        : partners(log.promise(), context.commit_time), tenure(log, context.owner, probe) {}

    Partners partners;
    Tenure tenure;
    std::optional<HandOver> hand_over;
    Refusals refusals;
    /// That of the last hand-over, offers included.
    std::optional<NodeId> last_heir;
    std::uint64_t questions = 0;
  };

  /// What an owner last asked this node. It outlasts that owner, until another leads.
  struct Inheritance {
    HeirQuestion question;
    /// Null until it is answered.
    Bytes answer;
    /// That owner still asks.
    bool is_asked = true;
  };

  [[nodiscard]] bool find_is_steady() const;
  /// Whether a quorum may be waiting for this replica to catch up.
  [[nodiscard]] bool is_awaited() const;
  /// The owner that it follows, or null.
  [[nodiscard]] const Report* leader() const { return roster_.leader(log_.promise()); }

  [[nodiscard]] bool needs_poll() const;
  /// Null unless this is a volume shard.
  [[nodiscard]] Follower* follower() const {
    return log_.is_followed() ? context_.follower : nullptr;
  }

  void prove();
  void take_entries();
  void commit();
  void lead();
  void refresh_own_report();
  void choose_source();
  [[nodiscard]] bool tick_spare_watch();
  void raise_promise(Ballot ballot);
  void resign(std::string_view reason);
  /// The members, from the one after the last heir.
  [[nodiscard]] Nodes heirs_in_turn(const ShardConfig& config) const;
  [[nodiscard]] Result<> check_heir(NodeId heir) const;
  void begin_hand_over(NodeId heir, bool is_offer = false);
  /// For an owner that is no longer among them.
  void leave_to_one_of(const ShardConfig& members);
  [[nodiscard]] bool is_fit_heir(NodeId node) const;
  void step_hand_over();
  void follow_question();
  void follow_config();
  void leave_or_return();
  void start_afresh(const ShardConfig& config, std::uint64_t era, bool removed);
  void give_up_from(std::uint64_t index);
  void forget_peers();
  void forget_commits();
  void begin_era();

  ReplicaContext& context_;
  /// As of the last step, unless an event has cast doubt on it since.
  bool is_steady_ = false;
  /// An operator has made it the only member, in this boot.
  bool is_vouched_for_ = false;
  std::uint64_t committed_ = 0;
  /// The last that an owner has told of, with that owner's ballot.
  Position owners_commit_;
  std::uint64_t settled_ = 0;
  /// What Log::config_changes was when the other parts last heard of it.
  std::uint64_t config_followed_ = 0;
  /// These five are as in Report.
  std::uint64_t probe_ = 0;
  Duration quiet_{};
  bool stands_last_ = false;
  bool is_failing_ = false;
  Bytes note_;
  /// The promise that `quiet_` was measured for.
  Ballot quiet_before_;
  QuietClock quiet_clock_;

  Log log_;
  Intake intake_;
  Contacts contacts_;
  Roster roster_;
  Feeds feeds_;
  std::optional<Lead> lead_;
  std::optional<Inheritance> inheritance_;
  Proof proof_;
  MembershipPoll poll_{log_, contacts_, context_.mesh};
  Election election_;
  TailWatch tail_watch_;
  SpareWatch spare_watch_{context_, log_, roster_, contacts_};
};

}  // namespace perdure::store
