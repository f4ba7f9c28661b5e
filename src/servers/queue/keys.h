#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>

#include "servers/queue/key_store.h"

namespace perdure::servers {

/// The rules for a queue server's keys. A key is kept until its last job has finished, and then for
/// its queue's term. None goes sooner: a client whose space is full gets no new ones instead.
///
/// Each `now` is the volume's running time, so no outage or step of the wall clock uses up a term.
/// A key stores when its term began, so a new term applies to all that are kept.
///
/// Nothing changes before a refusal, since an undo empties the stores' memory.
class Keys {
 public:
  using Key = KeyStore::Key;
  using Queue = KeyStore::Queue;

  explicit Keys(std::unique_ptr<KeyStore> store) : store_(std::move(store)) {}

  Result<> open(Duration now, Duration wall_time);

  /// The key under which the same `code` and `payload` came before. If there is none, it gives a
  /// new one, whose `first` is 0. The caller fills that in, and calls `add`.
  Result<Key> claim(KeyStore::Name name, std::uint32_t code, std::string_view payload,
                    std::int64_t count);
  void add(const Key& key, Duration now);

  Result<Key> find(const KeyStore::Name& name);
  std::optional<KeyStore::Ending> ending_of(const Key& key, std::int64_t id);
  [[nodiscard]] bool keeps_result_of(Queue queue, std::int64_t id) const {
    return may_have_any_ && store_->has_keys(queue) && store_->find_holder(id);
  }
  /// False if that message has no key.
  bool finish(Queue queue, std::int64_t id, int state, std::string_view result, Duration now);

  /// A 0 leaves that one as it is.
  Result<KeyStore::Terms> change_terms(Queue queue, std::int64_t seconds, std::int64_t bytes_max);

  /// While this is true, call `expire` about once a second, first in its batch.
  [[nodiscard]] bool may_have_any() const { return may_have_any_; }
  void expire(Duration now);
  /// Whether this batch has erased any, in whichever queue.
  [[nodiscard]] bool has_erased() const { return has_erased_; }
  /// A restart would otherwise take back too much of a term, since an idle server saves no time.
  [[nodiscard]] bool needs_commit() const { return needs_commit_; }
  void before_commit() {
    needs_commit_ = false;
    saved_at_ = seen_at_;
  }
  void after_rollback() { looks_.clear(); }
  void on_committed() {
    has_erased_ = false;
    store_->on_committed();
  }

 private:
  KeyStore::Terms terms_of(Queue queue);
  void charge(const Key& key, std::int64_t bytes);
  /// Stops once about so many jobs have gone, and returns how many of them are left.
  std::int64_t erase_expired(Queue queue, Duration now, std::int64_t jobs);

  std::unique_ptr<KeyStore> store_;
  /// When each queue's keys are next to be looked at.
  std::map<Queue, Duration> looks_;
  /// The latest `now`, and what that was at the last commit.
  Duration seen_at_{};
  Duration saved_at_{};
  bool needs_commit_ = false;
  bool may_have_any_ = false;
  /// More have expired than `expire` has erased, so each new key erases some.
  bool is_behind_ = false;
  bool has_erased_ = false;
};

}  // namespace perdure::servers
