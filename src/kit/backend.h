#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "kit/audit.h"
#include "kit/kit.pb.h"
#include "kit/service.h"
#include "names/names.pb.h"

namespace perdure::kit {

class Replication;

/// The kit's own progress, saved with every transaction that changes anything.
struct Progress {
  /// One higher for each completed write, and for each other event that an audit would list.
  std::uint64_t position = 0;
  /// How long the volume has been served in all. Leases run on it.
  Duration running{};
  std::uint64_t last_token = 0;
  /// A position that the volume's shard is known to have committed. 0 unless it is pinned.
  std::uint64_t logged = 0;
};

/// The newest speaker for a shard.
struct Fence {
  Ballot ballot;
  std::uint64_t connection = 0;
  friend auto operator<=>(const Fence&, const Fence&) = default;
};

/// A handle's high-water mark.
struct Mark {
  std::uint64_t sequence = 0;
  bool closed = false;
};

struct Completion {
  std::uint64_t fingerprint = 0;
  Outcome outcome;
};

struct Lease {
  std::uint64_t token = 0;
  std::uint64_t object = 0;
  std::string name;
  Holder holder;
  Duration term{};
  /// In the volume's running time.
  Duration expires{};
};

/// Where the kit keeps its records, in the same transactions as the author's data.
///
/// Failures are sticky: after one, reads find nothing, writes do nothing, and `commit` reports it.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual void begin() = 0;
  /// The transaction's failure so far, if any.
  virtual Result<> status() const = 0;
  [[nodiscard]] virtual bool has_changes() const = 0;
  /// Durable on success. ENOSPC means that nothing was saved, and `roll_back` allows another try.
  /// After any other failure the outcome is unknown, and the back end must not be used again.
  virtual Result<> commit() = 0;
  virtual void roll_back() = 0;

  /// Null unless its folder is a copy of a replicated volume.
  [[nodiscard]] virtual Replication* replication() { return nullptr; }

  /// Whether even a read's reply must wait for `commit`, which checks something on its behalf.
  [[nodiscard]] virtual bool reads_need_commit() const { return true; }
  /// Optional, just before `commit`. If it is true, `write_staged` may then do all the waiting on
  /// another thread, while operations that change nothing go on.
  virtual bool stage() { return false; }
  virtual void write_staged() {}

  /// Brackets one operation, so that it can be undone alone.
  virtual void begin_operation() = 0;
  /// A failure of the operation alone, which is then to be undone.
  virtual Result<> check_operation() { return {}; }
  virtual void end_operation(bool keep) = 0;

  // Housekeeping between transactions, which no reply should wait for. It fails as `commit` does.

  /// If any commits have been only logged: how long after the first of them `flush` is due.
  [[nodiscard]] virtual std::optional<Duration> flush_within() const { return std::nullopt; }
  virtual Result<> flush() { return {}; }
  [[nodiscard]] virtual bool wants_upkeep() const = 0;
  virtual Result<> upkeep() = 0;
  /// More of it, if any is due, which may run on another thread while transactions go on. The next
  /// is asked for only once it has ended. If it fails, the server must stop.
  using Job = std::function<Result<>()>;
  [[nodiscard]] virtual Job background_upkeep() { return nullptr; }
  /// In place of `flush`, unless it gives null: does what needs no wait for the disk, and gives the
  /// rest. Operations may wait for that while `is_flushing`, and do it themselves if it has not
  /// begun. A batch must follow it, after which `flush_within` may ask for a further step.
  [[nodiscard]] virtual Job flush_in_background() { return nullptr; }
  /// A flush that is due may wait for a few more batches.
  [[nodiscard]] virtual bool may_put_off_flush() const { return false; }
  [[nodiscard]] virtual bool is_flushing() const { return false; }

  /// Whether the data may grow, after a commit has found no room. Between transactions.
  [[nodiscard]] virtual bool has_room() { return true; }
  /// The last commit was saved, and has left no room.
  [[nodiscard]] virtual bool has_filled() const { return false; }
  /// Another copy has room, and will take over if this one's disk is full.
  [[nodiscard]] virtual bool has_room_elsewhere() const { return false; }
  /// Even a transaction that added no data has found no room. Frees a little, if it can.
  virtual void draw_on_reserve() {}

  /// Empty in a new folder.
  virtual std::optional<Identity> identity() = 0;
  virtual void save(const Identity& identity) = 0;
  virtual Progress progress() = 0;
  virtual void save(const Progress& progress) = 0;

  /// The last position of each incarnation before the one in `identity`.
  virtual std::vector<names::Position> lineage() = 0;
  virtual void extend_lineage(const names::Position& end) = 0;

  virtual Fence fence(ShardId shard) = 0;
  virtual void save(ShardId shard, Fence fence) = 0;

  virtual Mark mark(const Holder& holder) = 0;
  virtual std::optional<Completion> completion(const Holder& holder, std::uint64_t sequence) = 0;
  /// Records the completion of write `mark.sequence`, and makes that the handle's mark. `outcome`
  /// is an encoded Outcome.
  virtual void complete(const Holder& holder, Mark mark, std::uint64_t fingerprint,
                        std::string_view outcome) = 0;
  /// For the handle's last write. With no outcome, the mark goes back to the write before it.
  virtual void overrule(const Holder& holder, std::uint64_t sequence,
                        const std::optional<Outcome>& outcome) = 0;
  virtual void free_completions(const Holder& holder, std::uint64_t up_to) = 0;
  /// These three free marks as well as completions.
  virtual void free_handle(const Holder& holder) = 0;
  virtual void free_process(ProcessId process) = 0;
  /// And the fences, whose ballots may be another site's.
  virtual void free_all_handles() = 0;

  virtual std::vector<Lease> leases() = 0;
  virtual void save(const Lease& lease) = 0;
  virtual void erase_lease(std::uint64_t token) = 0;

  virtual void append(const AuditRow& row) = 0;
};

}  // namespace perdure::kit
