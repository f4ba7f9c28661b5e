#pragma once

#include <map>
#include <vector>

#include "store/admin_service.h"
#include "store/backup/backup_service.h"
#include "store/blobs/blob_service.h"
#include "store/blobs/damage_notes.h"
#include "store/delay_meter.h"
#include "store/eraser.h"
#include "store/identity.h"
#include "store/kept_exclusions.h"
#include "store/log/gathering.h"
#include "store/log/group_commit.h"
#include "store/log/inventory.h"
#include "store/open.h"
#include "store/peers/mesh.h"
#include "store/replica_table.h"
#include "store/told_addresses.h"
#include "store/wal/damaged_files.h"
#include "store/wal/recovery.h"
#include "store/wal/wal.h"

namespace perdure::store {

/// Wires a node's replicas to the mesh, the write-ahead log and the blob lane.
///
/// Events only mark replicas as stirred. One turn, after the loop's ready events, steps those and
/// then starts one sync and sends one packet to each peer.
class NodeStore final : public Store {
 public:
  NodeStore(io::Loop& loop, io::Network& network, io::Port& port, io::Disk& disk, Options options,
            Owner& owner, std::unique_ptr<Pack> pack, Recovered recovered,
            std::span<const std::string> files);
  ~NodeStore() override { lifetime_.renew(); }

  LogIndex append(ShardId shard, std::string_view payload, std::span<const BlobId> blobs) override {
    return replicas_.append(shard, payload, blobs);
  }
  [[nodiscard]] bool is_congested(ShardId shard) const override;
  void hurry(Duration patience) override;
  void trim(ShardId shard, LogIndex keep_from) override;
  void forget(ShardId shard, const std::vector<LogIndex>& records) override;
  void erase(ShardId shard, LogIndex index) override;
  void confirm(ShardId shard, Task done) override;
  [[nodiscard]] bool pass_on(ShardId shard) override { return replicas_.find(shard)->pass_on(); }
  [[nodiscard]] bool offer(ShardId shard) override { return replica_of(shard).offer(); }
  [[nodiscard]] bool is_offered(ShardId shard) const override {
    return replica_of(shard).is_offered();
  }
  void ask_heir(ShardId shard, std::function<void(std::string_view)> on_answer) override;
  void give_up_hand_over(ShardId shard, std::string reason) override {
    replica_of(shard).give_up_hand_over(std::move(reason));
  }
  [[nodiscard]] bool may_keep(ShardId shard) const override { return replica_of(shard).may_keep(); }
  void answer_owner(ShardId shard, const HeirQuestion& question, std::string answer) override {
    replica_of(shard).answer_owner(question, std::move(answer));
  }
  Hold put_blob(ShardId shard, BlobId id, std::shared_ptr<const std::string> bytes, PutHints hints,
                Task done) override;
  Result<std::string> read_blob(BlobId id) override;
  std::vector<Result<std::string>> read_blob_parts(std::span<const BlobPart> parts,
                                                   Urgency urgency) override;
  [[nodiscard]] Room room(ShardId shard) const override;
  [[nodiscard]] std::uint64_t take_turn(std::uint64_t bytes, const Room& room) override {
    return blobs_.scheduler().take_turn(bytes, room.bytes);
  }
  [[nodiscard]] bool has_come(std::uint64_t turn) const override {
    return blobs_.scheduler().has_come(turn);
  }
  [[nodiscard]] bool lacks(BlobId id) const override {
    return blobs_.local().retains(id) && !blobs_.local().can_read(id);
  }
  [[nodiscard]] bool has_lost(BlobId id) const override {
    return blobs_.local().is_lost(id, options_.self);
  }
  [[nodiscard]] std::size_t count_lost_blobs() const override {
    return blobs_.local().list_lost(options_.self).size();
  }
  [[nodiscard]] std::size_t size_of(BlobId id) const override;
  [[nodiscard]] DiskStatus disk() const override;
  [[nodiscard]] bool is_saturated() const override { return blobs_.scheduler().is_saturated(); }
  [[nodiscard]] Delays delays() const override;
  void on_core_wait(Duration wait) override { blobs_.scheduler().on_core_wait(wait); }
  [[nodiscard]] BlobWaits blob_waits() const override;
  [[nodiscard]] bool is_crowded_by_bulk() const override {
    return blobs_.scheduler().is_crowded_by_bulk();
  }
  [[nodiscard]] bool is_calm() const override { return mesh_.liveness().is_calm(); }
  [[nodiscard]] Duration extra_patience() const override {
    return tick_length * static_cast<int>(mesh_.liveness().extra_patience());
  }
  void peek(ShardId shard, const std::function<void(std::string_view)>& visit) const override;
  LogIndex peek_after(ShardId shard, LogIndex index, std::size_t bytes,
                      const std::function<void(LogIndex, std::string_view)>& visit) const override;
  void set_follower(Follower* follower) override;
  [[nodiscard]] std::map<NodeId, std::string> addresses() const override;
  void set_addresses(const std::map<NodeId, io::Address>& nodes) override;
  Result<> draw_on_reserve(std::uint64_t bytes, const std::function<Result<>()>& write) override {
    return room_.drawing_on_reserve(bytes, write);
  }
  [[nodiscard]] std::vector<ShardStatus> status() const override;
  [[nodiscard]] std::optional<ShardStatus> find_status(ShardId shard) const override;
  [[nodiscard]] std::optional<SiteMark> site() const override { return identity_.mark(); }

 private:
  using Due = ReplicaTable::Due;

  /// An admin request that waits for its replicas to be durable.
  struct PendingReply {
    AdminService::Respond respond;
    AdminReply reply;
    std::vector<ShardId> created;
    /// Until this tick, it also waits for all the members of the owned shards.
    Ticks spread_until = 0;
    /// And until this one for an erasure.
    Ticks erase_until = 0;
  };

  /// These two need the replica to be here.
  [[nodiscard]] Replica& replica_of(ShardId shard) const;
  Tenure& stir_tenure(ShardId shard, Due due);
  /// Whom a blob is offered to, and how many of them must store it.
  [[nodiscard]] Nodes blob_peers_of(ShardId shard) const;
  [[nodiscard]] Position progress_of(ShardId shard, NodeId peer) const;
  [[nodiscard]] bool is_blob_quorum(ShardId shard, std::span<const NodeId> nodes) const;
  void wake_blobs();
  [[nodiscard]] Duration site_time() const { return mesh_.clock().at(loop_.now()); }
  void turn();
  /// Returns when the sync that it holds back is to begin, or Duration::max.
  Duration sync_if_due(Duration now);
  void tick();
  void note_disk_trouble();
  void time_writes();
  void drain_if_due();
  void tend_disk();
  void tend_damaged_files();
  void take_back(std::vector<SavedLog> logs);
  void review_inventory();
  void ask_for_holdings(NodeId peer);
  void send_holdings(NodeId peer);

  void on_session(NodeId peer, bool restarted);
  void on_overdue(NodeId peer, bool is_overdue);
  void on_silence(NodeId peer);
  void on_room(NodeId peer, std::uint64_t bytes);
  void on_round(NodeId peer, Duration sent, Duration period);
  void on_old_disk(NodeId node);
  /// Null unless the report gives this node a part in the shard.
  Replica* learn_of_shard(const wire::Report& report);
  Result<> on_message(NodeId peer, int field, std::string_view message);
  [[nodiscard]] bool has_all_blobs() const;
  void on_synced(std::span<Log* const> logs);

  // In node_store_admin.cc.
  void on_admin(const AdminRequest& request, AdminService::Respond respond);
  Result<> carry_out(const AdminRequest& request, PendingReply& pending);
  Result<> learn_addresses(const AdminRequest& request);
  [[nodiscard]] bool is_sure_of_address(NodeId node) const;
  void on_new_addresses();
  Result<> create(const ShardConfig& config);
  Result<> accept_loss(const ShardConfig& config);
  Result<> propose(const ShardConfig& config);
  Result<Replica*> find_replica(std::uint64_t shard);
  void send_replies();
  void describe_node(AdminReply& reply) const;

  io::Loop& loop_;
  Options options_;
  Lifetime lifetime_;
  io::Deferred turn_{loop_, [this] { turn(); }};
  /// Wakes it when records are to leave, a sync is to begin, or a commit is late.
  io::Timer alarm_{loop_, [this] { turn_.schedule(); }, io::Rank::urgent};
  GroupCommit group_commit_;
  Gathering gathering_;
  /// By the site's clock, while a sync is held back.
  std::optional<Duration> sync_due_since_;
  /// The next round is a beat.
  bool is_beat_due_ = false;
  /// The blob service has something to do in the next turn.
  bool are_blobs_due_ = false;
  /// Blobs that no log names go once the logs that were read are known to be durable.
  bool strays_to_remove_;
  /// The latest round of answers, for as long as anything of a damaged log may be needed.
  std::optional<Inventory> inventory_;
  /// The shard that the round before did not cover.
  std::optional<ShardId> uncovered_;
  DamagedFiles damaged_files_;
  std::string dropped_write_;
  Identity identity_;
  KeptExclusions exclusions_;
  ToldAddresses told_addresses_;
  DiskRoom room_;
  Lineage lineage_;
  Mesh mesh_;
  BlobService blobs_;
  DamageNotes damage_notes_;
  ReplicaContext context_;
  Wal wal_;
  ReplicaTable replicas_{context_, wal_, turn_};
  Eraser eraser_{wal_, blobs_.local()};
  /// Until then, other members may still be erasing what this node has.
  Ticks erased_everywhere_at_ = 0;
  std::vector<PendingReply> replies_;
  AdminService admin_;
  Hold backups_ = serve_backups(loop_, admin_.port(), replicas_, blobs_.local(), identity_);
  DelayMeter delay_meter_{loop_.now()};
  io::Timer ticker_{loop_, [this] { tick(); }};
  /// Since the start.
  Ticks ticks_ = 0;
  /// For how long the log's present write has been out.
  Ticks log_write_ticks_ = 0;
  /// When a drained node may begin its next hand-over.
  Ticks next_drain_ = 0;
};

}  // namespace perdure::store
