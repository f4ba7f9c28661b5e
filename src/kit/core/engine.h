#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "kit/core/executor.h"
#include "kit/core/identity.h"
#include "kit/core/inbox.h"
#include "kit/core/renewal.h"
#include "kit/core/replies.h"

namespace perdure::kit {

/// Runs a server's work in batches of one transaction each. It has no clock and no network, and
/// its only I/O is the back end's. It may move between threads, but is used by one at a time.
///
/// A batch is three steps: `execute`, `sync` and `conclude`.
class Engine {
 public:
  struct Clocks {
    Instant now;
    Duration wall_time{};
    /// Running time stands still before this, since no client could find the server.
    Instant admitted_at = Instant::min();
    /// So it does while the server is frozen. This is the sum so far.
    Duration frozen{};
    /// As in Progress, if the server logs its positions.
    std::optional<std::uint64_t> logged = std::nullopt;
    /// As in Outlet. Running time goes on meanwhile, and only standing leases are extended.
    Duration stalled{};
    std::pair<Instant, Instant> slow_commit{};
  };

  struct Start {
    std::string name;
    std::string kind;
    std::string address;
    std::uint64_t nonce = 0;
    bool audit = false;
    Clocks clocks;
    /// For Context::waker.
    std::function<void()> waker = [] {};
    /// Its owner fills in `departures`. Otherwise each reply is taken to leave at once.
    bool tells_departures = false;
  };

  /// What a batch came to. All of it is durable.
  struct Report {
    std::uint64_t position = 0;
    /// When to run again, even if nothing arrives.
    std::optional<Instant> due;
    /// Some calls wait for the service's waker.
    bool has_parked = false;
    bool wants_upkeep = false;
    /// The disk is full. Every arrival so far is forgotten, so every connection must be closed.
    std::optional<Error> overflow;
    /// Until there is room, calls that add data wait or fail.
    bool is_full = false;
    /// That of the least patient call whose reply waits for it.
    Duration patience{};
    /// As Leases::has_ordinary. The time at which a renewal arrives then matters.
    bool has_leases = false;
    /// No batch that begins sooner ends a lease for its time.
    Instant leases_last_until = Instant::min();
    /// If it has leases, and their time runs.
    std::optional<Testator::Reading> lease_clock;
  };

  /// Commits a new incarnation. The back end and the service must outlive the engine.
  static Result<std::unique_ptr<Engine>> start(Backend& backend, Service& service,
                                               const Start& start);

  /// For the next batch.
  void accept(Arrivals arrivals);
  void accept(const std::vector<Renewal>& renewals);
  /// That of the last incarnation.
  void accept(Testament testament) { testament_ = std::move(testament); }
  /// Of replies, for the next batch.
  [[nodiscard]] std::vector<Departure>& departures() { return departures_; }
  /// The connection has ended.
  void drop(ConnectionId connection);
  [[nodiscard]] const Inbox& inbox() const { return inbox_; }

  /// As in Service. If so, the first batch after Clocks::admitted_at ends that.
  [[nodiscard]] bool awaits_admission() const { return service_.awaits_admission(); }

  /// Runs the batch's calls. The replies that depend on nothing unsynced are then ready.
  void execute(Clocks clocks);
  /// Whether `sync` may block.
  [[nodiscard]] bool must_sync() const { return must_sync_; }
  void sync();
  /// If so, `accept_beside_sync` may be called while another thread is in `sync`.
  [[nodiscard]] bool is_staged() const { return is_staged_; }
  /// Like `accept`, but it answers the reads that need not wait.
  void accept_beside_sync(Arrivals arrivals);
  /// Makes the rest of the replies ready. After a failure of this or of `upkeep`, the server must
  /// stop.
  Result<Report> conclude();

  /// The caller empties these three. Only the first may be sent before `conclude` has succeeded,
  /// or before the records in flight are committed.
  [[nodiscard]] Replies& early_replies() { return early_replies_; }
  [[nodiscard]] Replies& replies() { return replies_; }
  [[nodiscard]] Arrivals& spent() { return spent_; }

  /// These are as in Backend, and are called between batches. The first may leave its flush to the
  /// second.
  Result<> upkeep();
  [[nodiscard]] Backend::Job background_upkeep();
  [[nodiscard]] bool is_flushing() const { return volume_.backend.is_flushing(); }
  /// Ends the batch under way and, unless that fails, gives the service a last one with no calls.
  Result<> finish(Clocks clocks);

  [[nodiscard]] const Identity& identity() const { return volume_.identity; }
  /// As of the start.
  [[nodiscard]] Lineage lineage() const;
  /// As in Progress.
  [[nodiscard]] std::uint64_t logged() const { return volume_.timeline.saved_logged(); }

 private:
  enum class Step { between_batches, executed, synced, failed };

  Engine(Backend& backend, Service& service, Identity identity, const Start& start);

  void remove_refused(Arrivals& arrivals) const;
  /// Of the time since the last batch began.
  Duration take_time_not_running(const Clocks& clocks);
  void begin(Clocks clocks);
  /// `last_running` is the running time of the batch before.
  void await_renewals(Duration last_running);
  [[nodiscard]] bool has_room_for_work() const;
  Result<> finish_start();
  Result<> do_chores();
  void work();
  void pass_waiters();
  void work_on_waiter(Waiters::Place place);
  void work_on(Arrivals one);
  void put_behind(Arrivals one);
  void answer(Arrivals one, Executor::Fate fate);
  Result<> prepare_commit();
  void note_commit();
  void note_in_flight();
  void forget_arrivals();
  void look_for_room();
  Result<> do_all_upkeep();
  Result<Report> recover_from(Error error);
  [[nodiscard]] Report report();
  [[nodiscard]] std::optional<Instant> next_due();

  Service& service_;
  Volume volume_;
  Executor executor_;
  Inbox inbox_;
  /// Open connections whose calls were dropped for lack of room. Their clients send on while the
  /// refusal waits for the volume's shard, and none of that may pass the dropped calls.
  std::set<ConnectionId> refused_;
  Replies early_replies_;
  Replies replies_;
  Arrivals spent_;
  std::vector<Departure> departures_;
  std::vector<Renewal> renewals_;
  std::optional<Testament> testament_;
  std::optional<Instant> chores_due_;
  Backend::Job background_flush_;
  /// No other background upkeep begins before this.
  Instant background_at_;
  /// When the first commit that awaits a flush was made.
  std::optional<Instant> behind_since_;
  /// The first flush comes so much sooner.
  Duration flush_advance_{};
  /// While the disk is full: when to see whether it still is.
  Instant look_at_;
  /// From then on, Progress::logged is worth a commit of its own.
  Instant logged_due_;
  /// That of the start.
  std::uint64_t first_position_ = 0;

  /// How much of Clocks::frozen has been left out of running time.
  Duration frozen_left_out_{};

  // The batch under way.
  Step step_ = Step::between_batches;
  Clocks clocks_;
  /// How it has gone so far.
  Result<> result_;
  bool has_changes_ = false;
  bool must_sync_ = false;
  /// It runs Service::on_admitted.
  bool is_starting_ = false;
  bool is_staged_ = false;
  /// It has put off a call that the next batch can run.
  bool has_sequel_ = false;
  Duration batch_patience_{};
  std::size_t batch_calls_ = 0;
  std::size_t batch_bytes_ = 0;
  /// The handles on which it has parked a call, and the size of the calls behind those.
  std::set<Holder> parked_;
  std::size_t bytes_behind_parked_ = 0;
  /// It is kept for its memory.
  std::vector<std::uint64_t> subjects_;

  std::vector<names::Position> earlier_incarnations_;
};

}  // namespace perdure::kit
