#include <iomanip>
#include <set>
#include <sstream>
#include <unordered_map>

#include "kit/redis/checked_hashes.h"
#include "servers/queue/message_store.h"

namespace perdure::servers {
namespace {

using kit::redis::number_in;
using Number = std::int64_t;

// The hashes: `queues` from name to ID, `limits` from that ID to the most deliveries, and
// `counters`. From a message's ID: `messages:QUEUE` to its body, `taken`, `dequeued` and `aside` to
// what `text_of` gives, `deliveries` to the count of one that has come back, and `times` to its
// queue and when it was added and last taken. A message that is not taken, dequeued or set aside is
// waiting. An older format is the same without what it lacked.
constexpr std::int64_t oldest_readable = 1;
constexpr const char* limits_hash = "limits";
constexpr const char* aside_hash = "aside";
constexpr const char* deliveries_hash = "deliveries";
constexpr const char* times_hash = "times";
constexpr const char* queues_hash = "queues";
constexpr const char* taken_hash = "taken";
constexpr const char* dequeued_hash = "dequeued";
constexpr const char* counters_hash = "counters";
constexpr const char* last_id_field = "last_message";

std::string messages_hash(MessageStore::Queue queue) { return fmt::format("messages:{}", queue); }

std::string text_of(const MessageStore::Taken& taken) {
  const auto& [process, handle] = taken.holder;
  return fmt::format("{} {} {} {} {} {} {:d} {}", taken.queue, handle.value(), process.high,
                     process.low, taken.deliveries, taken.sequence, taken.has_term, taken.taker);
}

MessageStore::Taken parse_taken(Number id, std::string_view text) {
  MessageStore::Taken taken{.id = id, .deliveries = 1};
  std::istringstream fields{std::string(text)};
  std::uint64_t handle = 0;
  ProcessId& process = taken.holder.process;
  fields >> taken.queue >> handle >> process.high >> process.low;
  taken.holder.handle = HandleId(handle);
  if (fields.eof()) return taken;
  fields >> taken.deliveries >> taken.sequence >> taken.has_term;
  std::getline(fields.ignore(), taken.taker);
  return taken;
}

std::string text_of(const MessageStore::Dequeued& one) {
  return fmt::format("{} {} {} {} {}", one.queue, one.process.high, one.process.low, one.call,
                     one.deliveries);
}

MessageStore::Dequeued parse_dequeued(Number id, std::string_view text) {
  MessageStore::Dequeued one{.id = id};
  std::istringstream(std::string(text)) >> one.queue >> one.process.high >> one.process.low >>
      one.call >> one.deliveries;
  return one;
}

std::string text_of(const MessageStore::Aside& aside) {
  std::ostringstream fields;
  fields << aside.queue << ' ' << aside.deliveries << ' ' << aside.wall_time.count() << ' '
         << std::quoted(aside.taker) << ' ' << std::quoted(aside.reason);
  return std::move(fields).str();
}

MessageStore::Aside parse_aside(Number id, std::string_view text) {
  MessageStore::Aside aside{.id = id};
  Number wall_ns = 0;
  std::istringstream(std::string(text)) >> aside.queue >> aside.deliveries >> wall_ns >>
      std::quoted(aside.taker) >> std::quoted(aside.reason);
  aside.wall_time = Duration(wall_ns);
  return aside;
}

template <typename Record>
std::optional<Record> next_in(const std::map<Number, Record>& records,
                              std::optional<MessageStore::Queue> queue, Number after) {
  for (auto next = records.upper_bound(after); next != records.end(); ++next) {
    if (!queue || next->second.queue == queue) return next->second;
  }
  return std::nullopt;
}

/// A body that is not in memory is read together with those behind it.
constexpr std::size_t bodies_per_read = 16;
constexpr std::size_t body_bytes_in_memory_max = 32 << 20;

/// All but the bodies is kept in memory, and so are the latest of those.
class RedisStore final : public MessageStore {
 public:
  explicit RedisStore(kit::redis::Database& database)
      : db_(database), transaction_(database.transaction) {}

  Result<> open() override {
    TRY(db_.declare("queue", redis_format, oldest_readable));
    hashes_.scan(counters_hash, [this](std::string_view name, std::string_view count) {
      if (name == last_id_field) last_id_ = number_in(count);
    });
    hashes_.scan(queues_hash, [this](std::string_view name, std::string_view id) {
      queues_.emplace(name, number_in(id));
      names_.emplace(number_in(id), name);
    });
    hashes_.scan(limits_hash, [this](std::string_view queue, std::string_view deliveries) {
      lines_[number_in(queue)].deliveries_max = number_in(deliveries);
    });
    hashes_.scan(deliveries_hash, [this](std::string_view id, std::string_view deliveries) {
      deliveries_[number_in(id)] = number_in(deliveries);
    });
    hashes_.scan(taken_hash, [this](std::string_view id, std::string_view text) {
      const Taken& taken = taken_[number_in(id)] = parse_taken(number_in(id), text);
      takers_.emplace(taken.holder.process, taken.id);
      lines_[taken.queue].taken.insert(taken.id);
    });
    hashes_.scan(dequeued_hash, [this](std::string_view id, std::string_view text) {
      const Dequeued one = parse_dequeued(number_in(id), text);
      dequeued_[{one.process, one.call}] = one;
      lines_[one.queue].dequeued.insert(one.id);
    });
    hashes_.scan(aside_hash, [this](std::string_view id, std::string_view text) {
      const Aside& aside = aside_[number_in(id)] = parse_aside(number_in(id), text);
      lines_[aside.queue].aside.insert(aside.id);
    });
    hashes_.scan(times_hash, std::bind_front(&RedisStore::load_times, this));
    for (const char* hash : {counters_hash, queues_hash, limits_hash, deliveries_hash, taken_hash,
                             dequeued_hash, aside_hash, times_hash}) {
      adopt(hash);
    }
    for (const auto& [name, queue] : queues_) adopt(messages_hash(queue));
    return transaction_.status();
  }

  Queue find_or_add(std::string_view name) override {
    const std::string key(name);
    if (const auto found = queues_.find(key); found != queues_.end()) return found->second;
    const Queue queue = first_queue + queues_.size();
    transaction_.put(queues_, key, queue);
    transaction_.put(names_, queue, key);
    hashes_.put(queues_hash, key, std::to_string(queue));
    return queue;
  }
  std::string name_of(Queue queue) override {
    const auto found = names_.find(queue);
    return found == names_.end() ? "" : found->second;
  }
  std::vector<Summary> summaries(Queue all_below) override {
    std::vector<Summary> found;
    for (const auto& [queue, name] : names_) {
      const Line& line = lines_[queue];
      const Number waiting = db_.count_fields(messages_hash(queue)) - std::ssize(line.taken) -
                             std::ssize(line.dequeued) - std::ssize(line.aside);
      if (queue >= all_below && waiting <= 0 && line.aside.empty()) continue;
      // A message with no time is older than any that has one.
      const Time first = line.timed_at_open < waiting ? Time{} : line.first_at_open;
      found.push_back({queue, name, std::max<Number>(waiting, 0), std::ssize(line.aside), first});
    }
    return found;
  }
  Number deliveries_max(Queue queue) override { return lines_[queue].deliveries_max; }
  void set_deliveries_max(Queue queue, Number deliveries) override {
    transaction_.set(lines_[queue].deliveries_max, deliveries);
    hashes_.put(limits_hash, std::to_string(queue), std::to_string(deliveries));
  }

  Number add(Queue queue, std::string_view body) override {
    transaction_.set(last_id_, last_id_ + 1);
    hashes_.put(counters_hash, last_id_field, std::to_string(last_id_));
    hashes_.put(messages_hash(queue), std::to_string(last_id_), std::string(body));
    transaction_.put(bodies_, last_id_, body);
    body_bytes_ += body.size() + sizeof(Message);
    return last_id_;
  }
  Result<std::string> body_of(Queue queue, Number id) override {
    const Line& line = line_of(queue);
    if (!line.waiting.contains(id) && !line.taken.contains(id) && !line.aside.contains(id)) {
      return fail(ENOENT);
    }
    if (!bodies_.contains(id)) read_bodies(queue, {id});
    const std::optional<std::string>& body = bodies_.at(id);
    if (!body) return fail(EBADMSG);
    return *body;
  }
  void erase(Queue queue, Number id) override {
    hashes_.put(messages_hash(queue), std::to_string(id), std::nullopt);
    transaction_.erase(bodies_, id);
    if (!added_.contains(id)) return;
    hashes_.put(times_hash, std::to_string(id), std::nullopt);
    transaction_.erase(added_, id);
  }

  void add_waiting(Queue queue, Number id, Number deliveries, Time added) override {
    transaction_.put(line_of(queue).waiting, id);
    if (added != added_at(id)) save_times(queue, id, added, {});
    if (deliveries == 0) return;
    transaction_.put(deliveries_, id, deliveries);
    hashes_.put(deliveries_hash, std::to_string(id), std::to_string(deliveries));
  }
  std::optional<Message> pop_waiting(Queue queue) override {
    std::set<Number>& waiting = line_of(queue).waiting;
    if (waiting.empty()) return std::nullopt;
    const Number id = *waiting.begin();
    if (!bodies_.contains(id)) read_bodies(queue, waiting);
    transaction_.erase(waiting, id);
    Message message{.id = id, .body = bodies_.at(id), .added = added_at(id)};
    if (const auto found = deliveries_.find(id); found != deliveries_.end()) {
      message.deliveries = found->second;
      transaction_.erase(deliveries_, id);
      hashes_.put(deliveries_hash, std::to_string(id), std::nullopt);
    }
    return message;
  }
  Number count_waiting(Queue queue) override { return std::ssize(line_of(queue).waiting); }
  Time first_added(Queue queue) override {
    const std::set<Number>& waiting = line_of(queue).waiting;
    return waiting.empty() ? Time{} : added_at(*waiting.begin());
  }

  void add_taken(const Taken& taken) override {
    transaction_.put(taken_, taken.id, taken);
    transaction_.put(takers_, {taken.holder.process, taken.id});
    transaction_.put(line_of(taken.queue).taken, taken.id);
    hashes_.put(taken_hash, std::to_string(taken.id), text_of(taken));
    save_times(taken.queue, taken.id, taken.added, taken.taken_at);
  }
  std::optional<Taken> erase_taken(ProcessId process, Queue queue, Number id) override {
    if (!takers_.contains({process, id}) || taken_.at(id).queue != queue) return std::nullopt;
    Taken taken = taken_.at(id);
    transaction_.erase(line_of(queue).taken, id);
    transaction_.erase(takers_, {process, id});
    transaction_.erase(taken_, id);
    hashes_.put(taken_hash, std::to_string(id), std::nullopt);
    return taken;
  }
  std::vector<Taken> taken_by(std::optional<ProcessId> process) override {
    std::vector<Taken> found;
    for (auto next = takers_.lower_bound({process.value_or(ProcessId{}), 0});
         next != takers_.end() && (!process || next->first == process); ++next) {
      found.push_back(taken_.at(next->second));
    }
    return found;
  }
  std::optional<Taken> next_taken(std::optional<Queue> queue, Number after) override {
    return next_in(taken_, queue, after);
  }
  Number count_taken(Queue queue) override { return std::ssize(line_of(queue).taken); }

  void add_dequeued(const Dequeued& one) override {
    transaction_.put(dequeued_, {one.process, one.call}, one);
    transaction_.put(line_of(one.queue).dequeued, one.id);
    hashes_.put(dequeued_hash, std::to_string(one.id), text_of(one));
  }
  void erase_dequeued(const Dequeued& one) override {
    transaction_.erase(line_of(one.queue).dequeued, one.id);
    transaction_.erase(dequeued_, {one.process, one.call});
    hashes_.put(dequeued_hash, std::to_string(one.id), std::nullopt);
  }
  bool is_dequeued(Queue queue, Number id) override { return lines_[queue].dequeued.contains(id); }
  std::vector<Dequeued> dequeued_by(std::optional<ProcessId> process,
                                    std::uint64_t last_call) override {
    return select(dequeued_, process, last_call);
  }

  void add_aside(const Aside& aside) override {
    transaction_.put(aside_, aside.id, aside);
    transaction_.put(line_of(aside.queue).aside, aside.id);
    hashes_.put(aside_hash, std::to_string(aside.id), text_of(aside));
  }
  std::optional<Aside> erase_aside(Queue queue, Number id) override {
    if (!line_of(queue).aside.contains(id)) return std::nullopt;
    Aside aside = aside_.at(id);
    transaction_.erase(line_of(queue).aside, id);
    transaction_.erase(aside_, id);
    hashes_.put(aside_hash, std::to_string(id), std::nullopt);
    return aside;
  }
  std::optional<Aside> next_aside(std::optional<Queue> queue, Number after) override {
    return next_in(aside_, queue, after);
  }
  Number count_aside(std::optional<Queue> queue) override {
    return queue ? std::ssize(lines_[*queue].aside) : std::ssize(aside_);
  }

  void on_committed() override {
    if (body_bytes_ <= body_bytes_in_memory_max) return;
    bodies_.clear();
    body_bytes_ = 0;
  }

 private:
  struct Line {
    std::set<Number> waiting;
    std::set<Number> taken;
    std::set<Number> dequeued;
    std::set<Number> aside;
    Number deliveries_max = 0;
    bool is_read = false;
    /// Of the waiting messages that had a time at `open`: how many, and the earliest time.
    Number timed_at_open = 0;
    Time first_at_open = Time::max();
  };

  void load_times(std::string_view field, std::string_view text) {
    const Number id = number_in(field);
    Queue queue = 0;
    Number added = 0;
    Number taken_at = 0;
    std::istringstream(std::string(text)) >> queue >> added >> taken_at;
    if (!added_.emplace(id, added).second) return;
    Line& line = lines_[queue];
    if (const auto found = taken_.find(id); found != taken_.end()) {
      found->second.added = Time(added);
      found->second.taken_at = Time(taken_at);
    } else if (!line.dequeued.contains(id) && !line.aside.contains(id)) {
      ++line.timed_at_open;
      line.first_at_open = std::min(line.first_at_open, Time(added));
    }
  }

  [[nodiscard]] Time added_at(Number id) const {
    const auto found = added_.find(id);
    return found == added_.end() ? Time{} : found->second;
  }

  void save_times(Queue queue, Number id, Time added, Time taken_at) {
    transaction_.put(added_, id, added);
    hashes_.put(times_hash, std::to_string(id),
                fmt::format("{} {} {}", queue, added.count(), taken_at.count()));
  }

  void adopt(const std::string& hash) {
    db_.check_at_commit(hash);
    hashes_.add_missing_sums(hash);
  }

  /// Reads the queue's IDs before this incarnation first changes any.
  Line& line_of(Queue queue) {
    Line& line = lines_[queue];
    if (std::exchange(line.is_read, true)) return line;
    for (const auto& id : hashes_.fields(messages_hash(queue))) line.waiting.insert(number_in(id));
    for (const Number id : line.taken) line.waiting.erase(id);
    for (const Number id : line.dequeued) line.waiting.erase(id);
    for (const Number id : line.aside) line.waiting.erase(id);
    return line;
  }

  /// A body that has yet to be committed is always in memory.
  void read_bodies(Queue queue, const std::set<Number>& waiting) {
    std::vector<std::string> ids;
    for (const Number id : waiting) {
      if (ids.size() == bodies_per_read || bodies_.contains(id)) break;
      ids.push_back(std::to_string(id));
    }
    std::vector<Result<std::string>> bodies = hashes_.get(messages_hash(queue), ids);
    for (std::size_t index = 0; index < ids.size(); ++index) {
      if (!bodies[index] && bodies[index].error().code == ENOENT) {
        transaction_.checked<void>(
            fail(kit::external::outage, "Redis no longer holds message {}", ids[index]));
      }
      std::optional<std::string>& body = bodies_[number_in(ids[index])];
      if (bodies[index]) body = *std::move(bodies[index]);
      body_bytes_ += (body ? body->size() : 0) + sizeof(Message);
    }
  }

  kit::redis::Database& db_;
  kit::redis::CheckedHashes hashes_{db_};
  kit::external::Transaction& transaction_;
  Number last_id_ = 0;
  std::map<std::string, Queue> queues_;
  std::map<Queue, std::string> names_;
  std::map<Queue, Line> lines_;
  std::unordered_map<Number, Time> added_;
  std::map<Number, Taken> taken_;
  std::set<std::pair<ProcessId, Number>> takers_;
  DequeuedMap dequeued_;
  std::map<Number, Aside> aside_;
  /// Of the waiting messages that have come back.
  std::map<Number, Number> deliveries_;
  /// A damaged one is empty.
  std::unordered_map<Number, std::optional<std::string>> bodies_;
  /// All that has gone into `bodies_` since it was last emptied.
  std::size_t body_bytes_ = 0;
};

}  // namespace

std::unique_ptr<MessageStore> make_message_store(kit::redis::Database& database) {
  return std::make_unique<RedisStore>(database);
}

}  // namespace perdure::servers
