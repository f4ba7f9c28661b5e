#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "servers/queue/key_store.h"

namespace perdure::servers {

/// The rules for a queue server's keys. A key is kept until its last job has finished, and then for
/// its queue's term. None goes sooner: a client whose space is full gets no new ones instead.
///
/// Nothing changes before a refusal, since an undo empties the stores' memory.
class Keys {
 public:
  using Key = KeyStore::Key;
  using Queue = KeyStore::Queue;

  explicit Keys(std::unique_ptr<KeyStore> store) : store_(std::move(store)) {}

  Result<> open();

  /// The key under which the same `code` and `payload` came before. If there is none, it gives a
  /// new one, whose `first` is 0. The caller fills that in, and calls `add`.
  Result<Key> claim(KeyStore::Name name, std::uint32_t code, std::string_view payload,
                    std::int64_t count);
  void add(const Key& key, Duration now);

  Result<Key> find(const KeyStore::Name& name);
  std::optional<KeyStore::Ending> ending_of(const Key& key, std::int64_t id);
  /// False if that message has no key.
  bool finish(Queue queue, std::int64_t id, int state, std::string_view result, Duration now);

  /// A 0 leaves that one as it is.
  Result<KeyStore::Terms> change_terms(Queue queue, std::int64_t seconds, std::int64_t bytes_max);

  /// While this is true, call `expire` about once a second, first in its batch.
  [[nodiscard]] bool may_have_any() const { return may_have_any_; }
  void expire(Duration now);
  /// Whether this batch has erased any, in whichever queue.
  [[nodiscard]] bool has_erased() const { return has_erased_; }
  void on_committed() {
    has_erased_ = false;
    store_->on_committed();
  }

 private:
  KeyStore::Terms terms_of(Queue queue);
  void charge(const Key& key, std::int64_t bytes);
  /// Stops once about so many jobs have gone.
  void erase_expired(Duration now, std::int64_t jobs);

  std::unique_ptr<KeyStore> store_;
  bool may_have_any_ = false;
  /// More have expired than `expire` has erased, so each new key erases some.
  bool is_behind_ = false;
  bool has_erased_ = false;
};

}  // namespace perdure::servers
