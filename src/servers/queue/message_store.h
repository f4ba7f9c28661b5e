#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "kit/redis/database.h"
#include "kit/service.h"
#include "kit/sqlite/database.h"

namespace perdure::servers {

inline constexpr std::int64_t redis_format = 7;

/// Where a queue server keeps its messages, within the kit's transactions. It knows no rules, but
/// may rely on one: when an operation ends, each message is waiting, taken, dequeued or set aside.
class MessageStore {
 public:
  using Queue = std::uint64_t;
  static constexpr Queue first_queue = 2;

  /// Since 1970, by the server's clock. It is 0 in what an earlier release stored.
  using Time = std::chrono::milliseconds;

  struct Message {
    std::int64_t id = 0;
    /// How often it has been taken.
    std::int64_t deliveries = 0;
    /// Missing if it is damaged.
    std::optional<std::string> body;
    Time added{};
  };

  struct Taken {
    kit::Holder holder;
    Queue queue = 0;
    std::int64_t id = 0;
    /// This one included.
    std::int64_t deliveries = 0;
    /// Of the take, on its handle.
    std::uint64_t sequence = 0;
    /// It is held only for as long as its process's standing lease.
    bool has_term = false;
    std::string taker;
    Time added{};
    Time taken_at{};
  };

  /// It has left its queue, and is kept in case the program is never given it.
  struct Dequeued {
    ProcessId process;
    /// The number of the dequeue, among its process's calls.
    std::uint64_t call = 0;
    Queue queue = 0;
    std::int64_t id = 0;
    std::int64_t deliveries = 0;
  };

  struct Aside {
    Queue queue = 0;
    std::int64_t id = 0;
    std::int64_t deliveries = 0;
    Duration wall_time{};
    std::string taker;
    std::string reason;
  };

  /// A queue, apart from its taken messages.
  struct Summary {
    Queue queue = 0;
    std::string name;
    std::int64_t waiting = 0;
    std::int64_t aside = 0;
    Time first_added{};
  };

  virtual ~MessageStore() = default;

  virtual Result<> open() = 0;
  virtual Queue find_or_add(std::string_view name) = 0;
  virtual std::string name_of(Queue queue) = 0;
  /// Just after `open`: of the queues below `all_below`, and any other that has a message waiting
  /// or set aside.
  virtual std::vector<Summary> summaries(Queue all_below) = 0;
  /// 0 if none has been set.
  virtual std::int64_t deliveries_max(Queue queue) = 0;
  virtual void set_deliveries_max(Queue queue, std::int64_t deliveries) = 0;

  /// Returns an ID one above any before it.
  virtual std::int64_t add(Queue queue, std::string_view body) = 0;
  /// ENOENT if the queue has no such message, and EBADMSG if it is damaged.
  virtual Result<std::string> body_of(Queue queue, std::int64_t id) = 0;
  virtual void erase(Queue queue, std::int64_t id) = 0;

  virtual void add_waiting(Queue queue, std::int64_t id, std::int64_t deliveries, Time added) = 0;
  /// The one with the lowest ID, which then waits no more.
  virtual std::optional<Message> pop_waiting(Queue queue) = 0;
  virtual std::int64_t count_waiting(Queue queue) = 0;
  /// When the next to be popped was added. It reads no message, and means nothing if none waits.
  virtual Time first_added(Queue queue) = 0;

  // Below, no queue or no process stands for any. `next_` gives the lowest ID above `after`.

  virtual void add_taken(const Taken& taken) = 0;
  virtual std::optional<Taken> erase_taken(ProcessId process, Queue queue, std::int64_t id) = 0;
  /// One process's come in the order of their IDs.
  virtual std::vector<Taken> taken_by(std::optional<ProcessId> process) = 0;
  virtual std::optional<Taken> next_taken(std::optional<Queue> queue, std::int64_t after) = 0;
  virtual std::int64_t count_taken(Queue queue) = 0;

  virtual void add_dequeued(const Dequeued& dequeued) = 0;
  virtual void erase_dequeued(const Dequeued& dequeued) = 0;
  virtual bool is_dequeued(Queue queue, std::int64_t id) = 0;
  /// Those from calls up to `last_call`.
  virtual std::vector<Dequeued> dequeued_by(std::optional<ProcessId> process,
                                            std::uint64_t last_call) = 0;

  virtual void add_aside(const Aside& aside) = 0;
  virtual std::optional<Aside> erase_aside(Queue queue, std::int64_t id) = 0;
  virtual std::optional<Aside> next_aside(std::optional<Queue> queue, std::int64_t after) = 0;
  virtual std::int64_t count_aside(std::optional<Queue> queue) = 0;

  virtual void on_committed() {}

 protected:
  using DequeuedMap = std::map<std::pair<ProcessId, std::uint64_t>, Dequeued>;

  /// `dequeued_by`, for a store that has them all in memory.
  static std::vector<Dequeued> select(const DequeuedMap& all, std::optional<ProcessId> process,
                                      std::uint64_t last_call) {
    const auto first = process ? all.lower_bound({*process, 0}) : all.begin();
    const auto end = process ? all.upper_bound({*process, last_call}) : all.end();
    const auto found = std::ranges::subrange(first, end) | std::views::values;
    return {found.begin(), found.end()};
  }
};

std::unique_ptr<MessageStore> make_message_store(kit::sqlite::Database& database);
std::unique_ptr<MessageStore> make_message_store(kit::redis::Database& database);

}  // namespace perdure::servers
