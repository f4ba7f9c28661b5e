#pragma once

#include <any>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "base/result.h"
#include "base/time.h"
#include "calls/holdings.pb.h"
#include "calls/protocol.h"

namespace perdure::metrics {
class Page;
}

/// What a server's author writes. examples/docks is the shortest example.
namespace perdure::kit {

using calls::Outcome;
using calls::success;

/// What a handle names. The numbers are the author's own; the kit only vouches that a caller got
/// them from this volume.
struct Object {
  std::uint64_t id = 0;
  std::uint64_t generation = 0;
  std::uint32_t rights = 0;
  friend bool operator==(const Object&, const Object&) = default;
};

/// One handle of one process.
struct Holder {
  ProcessId process;
  HandleId handle;
  friend auto operator<=>(const Holder&, const Holder&) = default;
};

struct Call;

/// The kit's side of the transaction in which a Service is called.
class Context {
 public:
  virtual ~Context() = default;

  /// Since 1970, and the same for a whole batch.
  [[nodiscard]] virtual Duration wall_time() const = 0;
  /// How long this volume has been served in all, without outages and freezes. It is the same for a
  /// whole batch. A crash takes it back to the last commit. Measure by it any term that erases
  /// data.
  [[nodiscard]] virtual Duration running_time() const = 0;
  /// For Outcome.opened.
  [[nodiscard]] virtual calls::Capability grant(const Object& object) = 0;
  /// Tries again the calls that wait on this object, oldest first, until one has to wait on.
  virtual void wake(std::uint64_t object) = 0;
  /// The same, but every one of them, for waiters that do not all want the same thing.
  virtual void wake_all(std::uint64_t object) = 0;
  /// The same, but only one more of them, for waiters that use nothing up.
  virtual void wake_one(std::uint64_t object) = 0;
  /// If this call has to wait, it does so on `topic`, which those three take in place of its
  /// object. A topic is any number that no object has. Lower numbers are woken first.
  virtual void wait_on(std::uint64_t topic) = 0;

  // A process may have one standing lease, which its node renews. When its term runs out it lapses,
  // and every waiting call is tried again. But it ends only if it is revoked, so a holder that
  // comes back before anyone has wanted what it holds loses nothing. A failure undoes neither call.

  /// Grants it, or starts a new term. Returns its token.
  virtual Result<std::uint64_t> stand(ProcessId process, Duration term) = 0;
  /// False if it has lapsed or ended.
  [[nodiscard]] virtual bool is_standing(ProcessId process) const = 0;
  virtual void revoke(ProcessId process) = 0;

  /// Adds an audit row for an effect that no call asked for, such as "requeue".
  virtual void note(std::string_view kind, const Holder& holder, std::uint64_t object,
                    const Outcome& values) = 0;
  /// A barrier: the batch commits, and `after_commit` runs, before any other call does.
  virtual void end_batch() = 0;
  /// For a read that has done a slice of long work. Its outcome is dropped, and it is performed
  /// again once other callers have had a turn. Its handle's later calls wait.
  virtual void continue_later() = 0;
  /// Such a read's own place for what it has done so far. It is empty at first.
  [[nodiscard]] virtual std::any& progress() = 0;
  /// What it returns has a batch run, if any call is waiting because of `Service::must_wait`. That
  /// may be called on any thread, and after the server has gone.
  [[nodiscard]] virtual std::function<void()> waker() = 0;
  /// For `Service::must_wait`: this write has run before, and will be answered from its record.
  [[nodiscard]] virtual bool has_run(const Call& call) = 0;
  /// The process has ended, and the call that says so waits behind its others.
  [[nodiscard]] virtual bool has_ended(ProcessId process) const = 0;
  /// For a write whose effect `after_commit` may fail to make. Its reply, and its handle's later
  /// calls, wait for the next batch, so that `Service::confirm` can still change the outcome.
  virtual void answer_later() = 0;
  /// Replaces the outcome of such a write. With none, the write counts as not yet run.
  virtual void overrule(const Holder& holder, std::uint64_t sequence,
                        const std::optional<Outcome>& outcome) = 0;
  /// For a write that has failed with ENOSPC: it waits instead, as with WhenFull::wait.
  virtual void wait_for_room() = 0;
  /// Stops the server, with nothing in this batch committed or answered. For a failed sync.
  virtual void halt(Error error) = 0;
};

/// One request, with its capability verified and its turn come.
struct Call {
  Context& context;
  Holder holder;
  std::string_view process_name;
  std::uint64_t sequence = 0;
  Object object;
  const calls::Operation& operation;
  const calls::Parting& parting = calls::Parting::default_instance();
  /// It comes from an operator's command, and not from a durable process.
  bool is_command = false;

  /// Without PERDURE_OP_WAIT_BIT: waiting is the kit's business.
  [[nodiscard]] std::uint32_t code() const { return operation.code() & ~PERDURE_OP_WAIT_BIT; }
  /// An argument that the caller left out is 0, or empty.
  [[nodiscard]] std::int64_t number(int index) const {
    return index < operation.numbers_size() ? operation.numbers(index) : 0;
  }
  [[nodiscard]] std::string_view string(int index) const {
    return index < operation.strings_size() ? operation.strings(index) : std::string_view();
  }
};

/// The failure for a code that a server does not offer on the call's object.
[[nodiscard]] inline std::unexpected<Error> unsupported(const Call& call) {
  return fail(EOPNOTSUPP, "this handle has no operation {:#x}", call.operation.code());
}

/// What becomes of a write while the server's disk is full.
enum class WhenFull {
  /// It frees space, or takes next to none. The server's reserve is for these.
  run,
  wait,
  /// With ENOSPC.
  fail,
};

/// A server's operations. The kit calls them one at a time, on any of its threads. They may block.
///
/// Calls run in batches. A batch is one transaction of the back end, with one sync, and no reply
/// leaves before that. Every method but `after_commit` and `after_rollback` runs inside it.
class Service {
 public:
  virtual ~Service() = default;

  /// Before the first call of each incarnation: makes tables, and redoes unfinished work.
  virtual Result<> start(Context& context) = 0;
  /// The root, or a folder under it.
  virtual Result<Object> attach(Context& context, std::string_view folder) = 0;
  /// Runs a write at most once, or a read. A failure, whether an Error or an Outcome with `error`
  /// set, undoes this call's changes to the back end and no others. EAGAIN makes a call with
  /// PERDURE_OP_WAIT_BIT wait for `Context::wake`.
  virtual Result<Outcome> perform(const Call& call) = 0;

  /// Whether this read would see nothing that the uncommitted batch has changed. If so, it may be
  /// performed and answered before that batch is synced, even after `before_commit`.
  [[nodiscard]] virtual bool is_unaffected(const Call& /*read*/) { return false; }

  /// Whether this operation could take what the calls that wait on its object were woken for. If
  /// not, it may run before them, when they are too many for one batch.
  [[nodiscard]] virtual bool rivals_waiters(const calls::Operation& /*operation*/) const {
    return true;
  }

  // A replicated server runs further batches while its shard commits earlier ones. A read waits for
  // all of those, unless these two show that it has seen nothing of them.

  /// A number for all that this read's outcome depends on, such as its file or account. Different
  /// things may share one.
  [[nodiscard]] virtual std::optional<std::uint64_t> subject_of(const Call& /*read*/) {
    return std::nullopt;
  }
  /// Just before `after_commit`: adds every subject that the batch may have changed.
  virtual void list_changed_subjects(std::vector<std::uint64_t>& /*subjects*/) const {}

  /// Comes just before `close` or `end_process`, for a server that needs `Call::parting`.
  virtual void on_parting(const Call& /*call*/) {}
  /// By default, the operations on files that add data fail, and the rest of those on files and
  /// queues run, but for an enqueue. Any other waits.
  [[nodiscard]] virtual WhenFull when_full(const Call& call) const;

  /// Lets go of what the handle holds. Called once, unless its process ends first.
  virtual void close(Context& /*context*/, const Holder& /*holder*/, const Object& /*object*/) {}
  /// Lets go of what any of the process's handles hold. It may be repeated.
  virtual void end_process(Context& /*context*/, ProcessId /*process*/) {}
  /// The same for every process, because the volume has a new ID and no handle to it is left.
  virtual void end_all_processes(Context& /*context*/) {}
  /// For an operator: adds the locks that the query asks about, if this server has any.
  virtual void list_locks(Context& /*context*/, const calls::HoldingsQuery& /*query*/,
                          calls::Holdings& /*holdings*/) {}

  /// Adds its own metrics. Unlike all else, this may be called while a batch runs on another
  /// thread.
  virtual void report(metrics::Page& /*page*/) const {}
  /// For a server in front of another system: the processes that wait because that is away. A fleet
  /// does not count such time against them. It may be called like `report`.
  [[nodiscard]] virtual std::optional<std::vector<ProcessId>> kept_waiting() const {
    return std::nullopt;
  }

  // The rest is for a server with data outside its back end, such as plain files.

  /// Comes just before `start`, in a new folder or after a rebind.
  virtual void on_new_volume() {}
  /// Whether `start` has left work for `on_admitted`. Until then the folder may be an old copy, and
  /// must change nothing outside itself.
  [[nodiscard]] virtual bool awaits_admission() const { return false; }
  /// The site has accepted the folder. This has a batch to itself, before any call or chore. A
  /// failure stops the server, as does a full disk.
  virtual Result<> on_admitted(Context& /*context*/) { return {}; }

  /// Asked before each call but a batch's first. True puts this call off to the next batch, with
  /// its handle's later ones. Other handles' calls go ahead.
  [[nodiscard]] virtual bool must_follow_commit(const Call& /*call*/) { return false; }
  /// Asked before each call, even one that is then answered from its record. True holds it back,
  /// with its handle's later ones, for work that the service does on another thread. It is asked
  /// again in each later batch: see `Context::waker`.
  [[nodiscard]] virtual bool must_wait(const Call& /*call*/) { return false; }
  /// Whether `before_commit` has something to save that no reply of this batch may overtake. The
  /// batch then commits, even if it has only reads.
  [[nodiscard]] virtual bool needs_commit() const { return false; }
  /// Syncs what the transaction refers to. ENOSPC undoes the batch; any other failure stops the
  /// server.
  virtual Result<> before_commit() { return {}; }
  /// The batch is synced, and its replies have not left. A failure stops the server.
  virtual Result<> after_commit() { return {}; }
  /// First in every batch: records what `after_commit` came to, for Context::answer_later.
  virtual void confirm(Context& /*context*/) {}
  /// The batch found the disk full, and is undone. Its calls will come again.
  virtual void after_rollback() {}
  /// While this is true, `do_chores` is called about once a second, first in its batch.
  [[nodiscard]] virtual bool has_chores() const { return false; }
  /// The same, for chores that never end, such as looking at what other programs have done.
  [[nodiscard]] virtual bool keeps_watch() const { return false; }
  /// A failure stops the server.
  virtual Result<> do_chores(Context& /*context*/) { return {}; }

  /// Whether its ESTALE voids the call's handle for good, as a rebind does.
  [[nodiscard]] virtual bool voids_handles() const { return false; }
  /// The server has been told to stop. True asks for one more batch, with no calls in it.
  virtual Result<bool> before_stop() { return false; }
};

}  // namespace perdure::kit
