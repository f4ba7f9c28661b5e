#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "servers/queue/message_store.h"

namespace perdure::servers {

/// Where a queue server keeps its keys and their jobs' results, within the kit's transactions. The
/// rules are in Keys. It is opened after the MessageStore, whose format covers it.
class KeyStore {
 public:
  using Queue = MessageStore::Queue;

  struct Name {
    Queue queue = 0;
    std::string client;
    std::string key;
    friend auto operator<=>(const Name&, const Name&) = default;
  };

  struct Key {
    Name name;
    /// Its messages have the `count` IDs from this one on.
    std::int64_t first = 0;
    std::int64_t count = 0;
    std::string fingerprint;
    std::int64_t unfinished = 0;
    /// What it takes of its client's space.
    std::int64_t bytes = 0;
    /// By its queue's clock, once no job is unfinished.
    Duration finished_at{};

    [[nodiscard]] bool holds(std::int64_t id) const { return id >= first && id - first < count; }
  };

  /// Of a finished job.
  struct Ending {
    /// A PERDURE_JOB_ number.
    std::int64_t state = 0;
    std::string result;
  };

  struct Terms {
    Duration keep{};
    std::int64_t bytes_max = 0;
    /// The queue's clock is the volume's running time plus this.
    Duration origin{};
  };

  virtual ~KeyStore() = default;

  virtual Result<> open() = 0;

  virtual std::optional<Key> find(const Name& name) = 0;
  /// For a message that has yet to finish.
  virtual std::optional<Key> find_holder(std::int64_t id) = 0;
  /// Of that queue's finished keys. These may miss one for a few seconds after it has finished.
  virtual std::optional<Key> first_finished(Queue queue) = 0;
  virtual std::optional<Key> last_finished(Queue queue) = 0;
  virtual void save(const Key& key) = 0;
  /// With its jobs' endings.
  virtual void erase(const Key& key) = 0;

  /// For a job whose key is kept.
  virtual std::optional<Ending> ending_of(std::int64_t id) = 0;
  virtual void add_ending(std::int64_t id, const Ending& ending) = 0;

  /// The sum of `Key::bytes` for that name's queue and client.
  virtual std::int64_t space_used(const Name& name) = 0;
  virtual void set_space_used(const Name& name, std::int64_t bytes) = 0;
  virtual bool has_keys(Queue queue) = 0;
  virtual std::vector<Queue> queues_with_keys() = 0;

  virtual std::optional<Terms> terms_of(Queue queue) = 0;
  virtual void set_terms(Queue queue, Terms terms) = 0;

  virtual void on_committed() = 0;

 protected:
  /// A queue and a client.
  using User = std::pair<Queue, std::string>;

  /// `has_keys` and `queues_with_keys`, for a map from each User that has some.
  static bool has_users(const auto& space, Queue queue) {
    const auto first = space.lower_bound({queue, ""});
    return first != space.end() && first->first.first == queue;
  }
  static std::vector<Queue> queues_in(const auto& space) {
    std::vector<Queue> queues;
    for (auto next = space.begin(); next != space.end();
         next = space.lower_bound({queues.back() + 1, ""})) {
      queues.push_back(next->first.first);
    }
    return queues;
  }
};

std::unique_ptr<KeyStore> make_key_store(kit::sqlite::Database& database);
std::unique_ptr<KeyStore> make_key_store(kit::redis::Database& database);

}  // namespace perdure::servers
