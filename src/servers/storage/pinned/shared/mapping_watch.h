#pragma once

#include <deque>
#include <map>

#include "kit/service.h"
#include "servers/storage/files/job.h"
#include "servers/storage/files/objects.h"

namespace perdure::servers::storage {

/// PERDURE_OP_AWAIT_CHANGE. The host's programs heed no guard, so this tells a process once one of
/// them has changed the bytes that it maps.
///
/// It looks at the file's times each second, and before each call by which that process could learn
/// of the change. If they differ it compares the bytes, so that a `touch` or a rename ends nothing.
///
/// Before the process hears from anybody else, its node asks for such a **look** with the same
/// operation: (its guards' handles; the process) -> (1 if each is watched, and has not changed).
class MappingWatch {
 public:
  MappingWatch(Objects& objects, const Waker& wake) : objects_(objects), wake_(wake), job_(wake) {}

  [[nodiscard]] static bool is_look(const kit::Call& call) {
    return call.operation.code() == PERDURE_OP_AWAIT_CHANGE && !call.string(0).empty();
  }

  Result<kit::Outcome> await_change(const kit::Call& call);
  /// Until each of its process's files has been found unchanged, or the process has been told.
  [[nodiscard]] bool must_wait(const kit::Call& call);
  void close(const kit::Holder& holder) { watches_.erase(holder); }
  /// Of one process, or of all.
  void close_all(std::optional<ProcessId> process);

  /// First in each batch.
  void confirm(kit::Context& context);
  void do_chores();

 private:
  /// All who map the same bytes share one.
  struct Watch {
    ObjectId id;
    ObjectId snapshot;
    std::int64_t end = 0;
    Inode file;
    /// The file's, when it last matched.
    std::string times;
    /// By `clock_`.
    std::uint64_t matched_at = 0;
    /// Where times miss stores through a mapping, the bytes are compared again then.
    Instant compare_at = Instant::max();
    bool is_queued = false;
    bool has_changed = false;
  };

  Result<std::shared_ptr<Watch>> find_or_make(const kit::Call& call);
  [[nodiscard]] kit::Outcome answer_look(const kit::Call& call) const;
  void look(const std::shared_ptr<Watch>& watch);
  void enqueue(const std::shared_ptr<Watch>& watch);
  void compare_next();

  Objects& objects_;
  const Waker& wake_;
  /// Compares the first of `queue_`, and stops early once that has gone.
  Job job_;
  /// As that comparison began.
  struct {
    std::string times;
    std::uint64_t clock = 0;
    Instant at;
  } began_;
  std::deque<std::weak_ptr<Watch>> queue_;
  /// By guard.
  std::map<kit::Holder, std::shared_ptr<Watch>> watches_;
  /// When each waiting call came, by `clock_`.
  std::map<kit::Holder, std::uint64_t> arrivals_;
  /// Orders looks and calls.
  std::uint64_t clock_ = 0;
  /// The last batch has answered the watches that have changed.
  bool has_told_ = false;
};

}  // namespace perdure::servers::storage
