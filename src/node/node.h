#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "calls/paths.h"
#include "calls/relay.h"
#include "hosting/hosting.h"
#include "io/disk.h"
#include "io/elastic_worker.h"
#include "io/errands.h"
#include "kernel/factory.h"
#include "metrics/page.h"
#include "node/command_handler.h"
#include "node/departure.h"
#include "node/offers.h"
#include "node/reception.h"
#include "node/speed_meter.h"
#include "node/successions.h"
#include "node/wait_meter.h"
#include "node/watching/overload_watch.h"
#include "node/watching/server_watch.h"
#include "node/watching/shard_watch.h"
#include "process/pins/snapshots.h"
#include "store/identity.h"
#include "volumes/shard_service.h"

namespace perdure::node {

/// What a simulation gives a node in place of its host's. Such a node does all its work on its loop
/// and that loop's workers, and decides nothing by the host's speed.
struct StandIns {
  /// For the store. It must outlive the node.
  io::Disk& disk;
  std::unique_ptr<kernel::Factory> kernels;
  /// As in store::Options and hosting::Options.
  std::uint64_t log_file_bytes = 0;
  hosting::Limits limits;
};

struct Options {
  NodeId self;
  std::map<NodeId, io::Address> nodes;
  std::vector<io::Address> names;
  std::uint64_t shard_count = 0;
  Path folder;
  /// These six are as in store::Options.
  bool is_old_copy = false;
  bool is_hot_copy = false;
  store::MayJoin may_join;
  std::function<void()> check_folder;
  std::function<Result<>(std::uint64_t batch)> check_last_batch;
  std::function<void(std::uint64_t batch)> note_last_batch;
  /// For its table of names, as in names::open_cache.
  SiteIdSource site;
  /// What no process may see of the host: the site's folders and key.
  std::vector<Path> hidden;
  Path trace_socket;
  std::set<std::string> planned_servers;
  store::Resources size;
  MemoryRoom::Size memory;
  /// To the servers. It must outlive the node.
  calls::Paths& paths;
  /// Of replicated servers.
  std::unique_ptr<hosting::Launcher> launcher;
  /// Of the loop, so that other threads can run it.
  io::LoopLock::Controls controls;
  std::optional<StandIns> stand_ins = {};
  /// As in store::Options.
  std::string rack = {};
  /// As in process::Facilities.
  std::set<std::uint16_t> withheld_ports = {};
};

/// A machine's runtime. It only wires the store, the call client and the processes together: when
/// the store says that this node owns a shard, it resumes that shard's processes.
class Node final : public store::Owner {
 public:
  static Result<std::unique_ptr<Node>> open(io::Loop& loop, io::Network& network, io::Port& port,
                                            Options options);
  ~Node() override;

  /// Call it when site.toml has changed.
  void set_addresses(const std::map<NodeId, io::Address>& nodes);
  void set_names(const std::vector<io::Address>& replicas);
  /// Call it once the loop has stopped for good.
  void finish() {
    reception_->announce_stop();
    hosting_->finish();
  }
  /// Whether destroying it would wait for a file of the host, which may be on a share that hangs.
  [[nodiscard]] bool awaits_host() const { return host_reader_.has_running_jobs(); }

  std::unique_ptr<store::Adoption> on_elected(ShardId shard, Ballot ballot) override;
  void on_committed(ShardId shard, store::LogIndex through) override;
  void on_lost(ShardId shard) override;
  void on_succession_likely(ShardId shard, bool is_likely) override;
  void on_quiesce(Task done) override;
  void on_stop_abandoned() override;
  void on_hand_over(ShardId shard, Task done) override;
  [[nodiscard]] bool delays_hand_over(ShardId shard) const override;
  void on_hand_over_given_up(ShardId shard) override;
  void on_asked_to_inherit(ShardId shard, const store::HeirQuestion& question) override;
  void on_inheritance_off(ShardId shard) override;
  [[nodiscard]] bool takes_offers() const override { return offers_ && offers_->are_taken(); }
  [[nodiscard]] bool is_recovering() const override;
  void weigh(store::AdminReply& reply) const override;

  [[nodiscard]] bool has_replicas() const { return !store_->status().empty(); }
  [[nodiscard]] bool is_refilled() const;
  void report(metrics::Page& page) const;

 private:
  struct Owned {
    std::unique_ptr<Shard> shard;
    std::unique_ptr<CommandHandler> commands;
    /// Null unless it is being handed over.
    std::unique_ptr<Departure> departure;
  };

  class Adoption;

  Node(io::Loop& loop, Options options);

  Result<> open_store(io::Network& network, io::Port& port);
  void rehearse_own_shards();
  void on_owned(ShardId shard, Ballot ballot, process::HistoryReader log);
  void serve(remote::Request request, Responder responder);
  [[nodiscard]] remote::Reply survey(const remote::Request::Survey& survey) const;
  void tick();
  [[nodiscard]] Admission::Load load() const;
  [[nodiscard]] OverloadWatch::Sample sample_load() const;
  [[nodiscard]] std::vector<WaitMeter::Program> list_programs() const;
  /// A turn that cannot be used would hold up the checkpoints of its whole shard.
  void withdraw_stuck_checkpoints();
  void shrink_lazy_files();
  void quiesce();

  io::Loop& loop_;
  Options options_;
  EventLog events_{loop_, options_.self, options_.folder};
  ServerWatch server_watch_{loop_, events_};
  mutable SpeedMeter speed_meter_;
  WaitMeter wait_meter_{[this] { return list_programs(); }};
  OverloadWatch overload_watch_{[this](std::string_view kind, std::string_view text) {
    events_.note(kind, fmt::format("node-{}", options_.self.value()), text);
  }};
  std::unique_ptr<kernel::Factory> kernels_;
  std::unique_ptr<calls::Client> client_;
  /// The client's.
  names::Subscriber* table_ = nullptr;
  std::unique_ptr<io::Disk> disk_;
  std::unique_ptr<store::Store> store_;
  /// The paths to servers ask the store's failure detector.
  Hold paths_consult_;
  std::optional<ShardWatch> shard_watch_;
  std::unique_ptr<image::LazyFile::Pool> lazy_files_;
  std::optional<process::Pins> pins_;
  std::unique_ptr<image::Pager> pager_;
  std::optional<process::Snapshots> snapshots_;
  std::optional<process::Facilities> facilities_;
  // After all that their jobs use, and before all that gives them jobs.
  Hold errands_{io::await_errands};
  std::unique_ptr<io::Worker> restorer_;
  std::unique_ptr<io::Worker> packer_;
  std::unique_ptr<io::Worker> reader_;
  io::ElasticWorker host_reader_{loop_, "host", 4};

  Admission admission_{loop_, [this] { return load(); }, options_.memory};
  std::optional<Successions> successions_;
  std::optional<Offers> offers_;
  std::map<ShardId, Owned> shards_;
  /// Shards that this node owns but cannot read, and why.
  std::map<ShardId, std::string> unreadable_;
  std::optional<Reception> reception_;
  std::optional<calls::Relay> relay_;
  std::optional<hosting::Hosting> hosting_;
  /// That one's.
  const hosting::Launcher* launcher_ = nullptr;
  std::optional<volumes::ShardService> volume_shards_;
  Hold offering_import_;
  std::vector<Task> awaiting_quiet_;
  bool is_shrinking_ = false;
  Hold first_rehearsals_;
  Hold tick_;
  Hold quiescing_;
  /// Set while a planned stop is under way.
  Hold stop_deadline_;
};

}  // namespace perdure::node
