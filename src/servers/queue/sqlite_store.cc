#include <algorithm>
#include <boost/container/devector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "kit/sqlite/checksum.h"
#include "servers/queue/message_store.h"

namespace perdure::servers {
namespace {

constexpr std::int64_t sqlite_format = 7;

using kit::sqlite::checksum_of;
using kit::sqlite::Ticket;
using Number = std::int64_t;

/// So many of a queue's first messages may be in memory, and so many are read at a time.
constexpr std::size_t head_size_max = 256;
constexpr Number head_read_max = 16;
/// A larger body is read only when it is wanted.
constexpr Number read_ahead_bytes_max = 8 << 10;
/// Past this, memory is emptied.
constexpr std::size_t memory_bytes_max = 16 << 20;
/// What a queue or a message takes there, besides a name or a body.
constexpr std::size_t item_bytes = 128;

// A message's body stands apart from its state, so that a take does not rewrite it.
constexpr const char* schema = R"(
  CREATE TABLE queues (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
  CREATE TABLE messages (id INTEGER PRIMARY KEY AUTOINCREMENT, queue INT, body BLOB);
  CREATE TABLE waiting (queue INT, id INT, PRIMARY KEY (queue, id)) WITHOUT ROWID;
  CREATE TABLE taken (
    process BLOB, id INT, handle INT, queue INT, PRIMARY KEY (process, id)) WITHOUT ROWID;
)";

constexpr const char* to_format_2 = R"(
  ALTER TABLE queues ADD deliveries_max INT DEFAULT 0;
  ALTER TABLE waiting ADD deliveries INT DEFAULT 0;
  ALTER TABLE taken ADD deliveries INT DEFAULT 1;
  ALTER TABLE taken ADD sequence INT DEFAULT 0;
  ALTER TABLE taken ADD has_term INT DEFAULT 0;
  ALTER TABLE taken ADD taker TEXT DEFAULT '';
  CREATE TABLE aside (
    queue INT, id INTEGER PRIMARY KEY, deliveries INT, wall_ns INT, taker TEXT, reason TEXT);
  CREATE INDEX aside_by_queue ON aside (queue);
  ALTER TABLE queues ADD waiting_count INT DEFAULT 0;
  ALTER TABLE queues ADD aside_count INT DEFAULT 0;
  CREATE INDEX queues_with_aside ON queues (aside_count) WHERE aside_count > 0;
  UPDATE queues SET waiting_count = (SELECT count(*) FROM waiting WHERE queue = queues.id);
)";

// Older messages may be too many to rewrite, and keep a checksum of 0.
constexpr const char* to_format_3 = "ALTER TABLE messages ADD checksum INT DEFAULT 0;";

constexpr const char* to_format_4 = R"(
  CREATE TABLE dequeued (process BLOB, call INT, queue INT, id INTEGER PRIMARY KEY, deliveries INT);
)";

// These are for sqlite_keys.cc. A key's row has the ID of its first message.
constexpr const char* to_format_5 = R"(
  CREATE TABLE keys (first INTEGER PRIMARY KEY, queue INT, client BLOB, key BLOB, count INT,
                     fingerprint BLOB, unfinished INT, bytes INT, expiry_ns INT);
  CREATE UNIQUE INDEX keys_by_name ON keys (queue, client, key);
  CREATE INDEX keys_by_expiry ON keys (expiry_ns) WHERE unfinished = 0;
  CREATE TABLE endings (id INTEGER PRIMARY KEY, state INT, result BLOB);
  CREATE TABLE key_space (
    queue INT, client BLOB, bytes INT, PRIMARY KEY (queue, client)) WITHOUT ROWID;
  CREATE TABLE key_terms (queue INTEGER PRIMARY KEY, keep_ns INT, bytes_max INT);
)";

// A queue's row has its first message's time, so that a start need not look for that.
constexpr const char* to_format_6 = R"(
  ALTER TABLE waiting ADD added_ms INT DEFAULT 0;
  ALTER TABLE taken ADD added_ms INT DEFAULT 0;
  ALTER TABLE taken ADD taken_ms INT DEFAULT 0;
  ALTER TABLE queues ADD first_added_ms INT DEFAULT 0;
)";

// Keys may be too many to rewrite. Keys::open sets each queue's clock to suit the old expiries.
constexpr const char* to_format_7 = R"(
  DROP INDEX keys_by_expiry;
  ALTER TABLE keys RENAME expiry_ns TO finished_ns;
  CREATE INDEX finished_keys ON keys (queue, finished_ns) WHERE unfinished = 0;
  ALTER TABLE key_terms ADD origin_ns INT DEFAULT 0;
)";

bool is_sound(Number checksum, Number id, MessageStore::Queue queue, std::string_view body) {
  return checksum == 0 || checksum == checksum_of(id, queue, body);
}

/// Every change is deferred, and memory answers the usual questions.
class SqliteStore final : public MessageStore {
 public:
  explicit SqliteStore(kit::sqlite::Database& database) : db_(database) {
    db_.on_undo([this] { memory_.reset(); });
  }

  Result<> open() override {
    db_.check_pages();
    return db_.declare(
        "queue", sqlite_format, schema,
        {to_format_2, to_format_3, to_format_4, to_format_5, to_format_6, to_format_7});
  }

  Queue find_or_add(std::string_view name) override {
    Memory& known = memory();
    const auto [entry, is_new] = known.queues.try_emplace(std::string(name));
    if (!is_new) return entry->second;
    known.bytes += item_bytes + name.size();
    const Hold as_it_stands = db_.ignore_deferred();
    if (const auto id = db_.value<Queue>("SELECT id FROM queues WHERE name = ?", name)) {
      return entry->second = *id;
    }
    db_.defer("INSERT INTO queues (id, name) VALUES (?, ?)", ++known.last_queue, name);
    return entry->second = known.last_queue;
  }
  std::string name_of(Queue queue) override {
    const auto select = [&] {
      return db_.value<std::string>("SELECT name FROM queues WHERE id = ?", queue);
    };
    // A name never changes, so only a new queue needs the deferred statements.
    Hold as_it_stands = db_.ignore_deferred();
    if (auto name = select()) return *std::move(name);
    as_it_stands = {};
    return select().value_or("");
  }
  std::vector<Summary> summaries(Queue all_below) override {
    std::vector<Summary> found;
    db_.each<Queue, std::string, Number, Number, Time>(
        "SELECT id, name, waiting_count, aside_count, first_added_ms FROM queues "
        "WHERE id < ? OR waiting_count > 0 OR aside_count > 0",
        [&](auto... fields) { found.push_back({std::move(fields)...}); }, all_below);
    return found;
  }
  Number deliveries_max(Queue queue) override { return line_of(queue).deliveries_max; }
  void set_deliveries_max(Queue queue, Number deliveries) override {
    Line& line = line_of(queue);
    line.deliveries_max = deliveries;
    save(queue, line);
  }

  Number add(Queue queue, std::string_view body) override {
    Memory& known = memory();
    const Number id = ++known.last_message;
    const Ticket row = db_.defer("INSERT INTO messages VALUES (?, ?, ?, ?)", id, queue,
                                 kit::sqlite::Blob{body}, checksum_of(id, queue, body));
    // That row may be skipped, and its ID must not be used again.
    db_.replace(
        known.last_message_row,
        db_.defer("REPLACE INTO sqlite_sequence (rowid, name, seq) VALUES (1, 'messages', ?)", id));
    if (line_of(queue).takes_more()) remember(id, queue, body, row);
    return id;
  }
  Result<std::string> body_of(Queue queue, Number id) override {
    if (memory().dequeued_rows.contains(id)) return fail(ENOENT);
    const auto found = memory_->bodies.find(id);
    if (found != memory_->bodies.end() && found->second.queue == queue) return found->second.bytes;
    auto row = db_.row<Queue, std::string, Number>(
        "SELECT queue, body, checksum FROM messages WHERE id = ?", id);
    if (!row) return fail(ENOENT);
    auto& [owner, body, checksum] = *row;
    if (!is_sound(checksum, id, owner, body)) return fail(EBADMSG);
    if (owner != queue) return fail(ENOENT);
    return std::move(body);
  }
  void erase(Queue, Number id) override {
    Memory& known = memory();
    db_.defer("DELETE FROM messages WHERE id = ?", id);
    const auto found = known.bodies.find(id);
    if (found == known.bodies.end()) return;
    db_.supersede(found->second.row);
    known.bytes -= item_bytes + found->second.bytes.size();
    known.bodies.erase(found);
  }

  void add_waiting(Queue queue, Number id, Number deliveries, Time added) override {
    Line& line = line_of(queue);
    const Ticket row =
        db_.defer("INSERT INTO waiting VALUES (?, ?, ?, ?)", queue, id, deliveries, added.count());
    line.first_added = line.waiting == 0 ? added : std::min(line.first_added, added);
    const auto place = std::ranges::upper_bound(line.head, id, {}, &Waiting::id);
    if (place != line.head.end() || line.takes_more())
      line.head.insert(place, {id, deliveries, added, row});
    if (line.head.size() > head_size_max) line.head.pop_back();
    ++line.waiting;
    save(queue, line);
  }
  std::optional<Message> pop_waiting(Queue queue) override {
    Line& line = line_of(queue);
    if (line.head.empty() && line.waiting > 0) read_head(queue, line);
    if (line.head.empty()) return std::nullopt;
    const Waiting first = line.head.front();
    Message message{.id = first.id, .deliveries = first.deliveries, .added = first.added};
    if (auto body = body_of(queue, first.id)) message.body = *std::move(body);
    db_.defer("DELETE FROM waiting WHERE queue = ? AND id = ?", queue, first.id);
    db_.supersede(first.row);
    line.head.pop_front();
    --line.waiting;
    if (line.head.empty() && line.waiting > 0) read_head(queue, line);
    line.first_added = line.head.empty() ? Time{} : line.head.front().added;
    save(queue, line);
    return message;
  }
  Number count_waiting(Queue queue) override { return line_of(queue).waiting; }
  Time first_added(Queue queue) override { return line_of(queue).first_added; }

  void add_taken(const Taken& taken) override {
    Memory& known = memory();
    known.add(taken, db_.defer("INSERT INTO taken VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                               taken.holder.process, taken.id, taken.holder.handle, taken.queue,
                               taken.deliveries, taken.sequence, Number{taken.has_term ? 1 : 0},
                               taken.taker, taken.added.count(), taken.taken_at.count()));
  }
  std::optional<Taken> erase_taken(ProcessId process, Queue queue, Number id) override {
    Memory& known = memory();
    if (!known.takers.contains({process, id}) || !known.taken_from.contains({queue, id})) {
      return std::nullopt;
    }
    auto [taken, row] = std::move(known.taken.extract(id).mapped());
    known.takers.erase({process, id});
    known.taken_from.erase({queue, id});
    if (--known.taken_counts[queue] == 0) known.taken_counts.erase(queue);
    db_.defer("DELETE FROM taken WHERE process = ? AND id = ?", process, id);
    db_.supersede(row);
    return taken;
  }
  std::vector<Taken> taken_by(std::optional<ProcessId> process) override {
    const Memory& known = memory();
    std::vector<Taken> found;
    for (auto next = known.takers.lower_bound({process.value_or(ProcessId{}), 0});
         next != known.takers.end() && next->first == process.value_or(next->first); ++next) {
      found.push_back(known.taken.at(next->second).first);
    }
    return found;
  }
  std::optional<Taken> next_taken(std::optional<Queue> queue, Number after) override {
    const Memory& known = memory();
    auto found = known.taken.upper_bound(after);
    if (queue) {
      const auto next = known.taken_from.upper_bound({*queue, after});
      if (next == known.taken_from.end() || next->first != *queue) return std::nullopt;
      found = known.taken.find(next->second);
    }
    return found == known.taken.end() ? std::nullopt : std::optional(found->second.first);
  }
  Number count_taken(Queue queue) override {
    const auto found = memory().taken_counts.find(queue);
    return found == memory_->taken_counts.end() ? 0 : found->second;
  }

  void add_dequeued(const Dequeued& one) override {
    Memory& known = memory();
    known.add(one, db_.defer("INSERT INTO dequeued VALUES (?, ?, ?, ?, ?)", one.process, one.call,
                             one.queue, one.id, one.deliveries));
  }
  void erase_dequeued(const Dequeued& one) override {
    Memory& known = memory();
    known.dequeued.erase({one.process, one.call});
    db_.defer("DELETE FROM dequeued WHERE id = ?", one.id);
    db_.supersede(known.dequeued_rows.at(one.id));
    known.dequeued_rows.erase(one.id);
  }
  bool is_dequeued(Queue, Number id) override { return memory().dequeued_rows.contains(id); }
  std::vector<Dequeued> dequeued_by(std::optional<ProcessId> process,
                                    std::uint64_t last_call) override {
    return select(memory().dequeued, process, last_call);
  }

  void add_aside(const Aside& aside) override {
    count_aside_of(aside.queue, 1);
    db_.defer("INSERT INTO aside VALUES (?, ?, ?, ?, ?, ?)", aside.queue, aside.id,
              aside.deliveries, aside.wall_time.count(), aside.taker, aside.reason);
  }
  std::optional<Aside> erase_aside(Queue queue, Number id) override {
    auto found = select_aside("SELECT * FROM aside WHERE queue = ? AND id = ?", queue, id);
    if (!found) return std::nullopt;
    count_aside_of(queue, -1);
    db_.defer("DELETE FROM aside WHERE id = ?", id);
    return found;
  }
  std::optional<Aside> next_aside(std::optional<Queue> queue, Number after) override {
    if (!queue) return select_aside("SELECT * FROM aside WHERE id > ? ORDER BY id LIMIT 1", after);
    return select_aside("SELECT * FROM aside WHERE queue = ? AND id > ? ORDER BY id LIMIT 1",
                        *queue, after);
  }
  Number count_aside(std::optional<Queue> queue) override {
    return queue ? line_of(*queue).aside : memory().aside;
  }

  void on_committed() override {
    if (memory_ && memory_->bytes > memory_bytes_max) memory_.reset();
  }

 private:
  // Each Ticket below is of the statement that writes the thing's row, if that is deferred.

  struct Waiting {
    Number id = 0;
    Number deliveries = 0;
    Time added{};
    Ticket row;
  };

  struct Line {
    Number waiting = 0;
    Number aside = 0;
    Number deliveries_max = 0;
    Time first_added{};
    Ticket row;
    /// The first few of those that wait, with none left out.
    boost::container::devector<Waiting> head;

    [[nodiscard]] bool takes_more() const {
      return std::ssize(head) == waiting && head.size() < head_size_max;
    }
  };

  struct Body {
    Queue queue = 0;
    std::string bytes;
    Ticket row;
  };

  /// It is dropped only as a whole. So a queue or a name that it lacks has nothing deferred.
  struct Memory {
    Queue last_queue = 0;
    Number last_message = 0;
    Ticket last_message_row;
    /// In all queues.
    Number aside = 0;
    /// Of the next three.
    std::size_t bytes = 0;
    boost::unordered_flat_map<std::string, Queue> queues;
    boost::unordered_flat_map<Queue, Line> lines;
    boost::unordered_flat_map<Number, Body> bodies;
    /// Every taken message, by ID, by process and by queue.
    std::map<Number, std::pair<Taken, Ticket>> taken;
    std::set<std::pair<ProcessId, Number>> takers;
    std::set<std::pair<Queue, Number>> taken_from;
    boost::unordered_flat_map<Queue, Number> taken_counts;
    /// Every dequeued message, and its row by its ID.
    DequeuedMap dequeued;
    boost::unordered_flat_map<Number, Ticket> dequeued_rows;

    void add(const Dequeued& one, Ticket row) {
      dequeued[{one.process, one.call}] = one;
      dequeued_rows[one.id] = row;
    }
    void add(const Taken& one, Ticket row) {
      taken.try_emplace(one.id, one, row);
      takers.emplace(one.holder.process, one.id);
      taken_from.emplace(one.queue, one.id);
      ++taken_counts[one.queue];
    }
  };

  Memory& memory() {
    if (memory_) return *memory_;
    Memory& known = memory_.emplace(Memory{});
    known.last_queue =
        std::max(first_queue - 1, db_.value<Queue>("SELECT max(id) FROM queues").value_or(0));
    known.last_message = db_.value<Number>("SELECT seq FROM sqlite_sequence").value_or(0);
    known.aside =
        db_.value<Number>("SELECT sum(aside_count) FROM queues WHERE aside_count > 0").value_or(0);
    db_.each<ProcessId, Number, HandleId, Queue, Number, std::uint64_t, bool, std::string, Time,
             Time>("SELECT * FROM taken",
                   [&](ProcessId process, Number id, HandleId handle, Queue queue, auto... rest) {
                     known.add(Taken{{process, handle}, queue, id, std::move(rest)...}, {});
                   });
    db_.each<ProcessId, std::uint64_t, Queue, Number, Number>(
        "SELECT * FROM dequeued", [&](auto... fields) { known.add(Dequeued{fields...}, {}); });
    return known;
  }

  Line& line_of(Queue queue) {
    const auto [entry, is_new] = memory().lines.try_emplace(queue);
    Line& line = entry->second;
    if (!is_new) return line;
    memory_->bytes += item_bytes;
    const Hold as_it_stands = db_.ignore_deferred();
    std::tie(line.waiting, line.aside, line.deliveries_max, line.first_added) =
        db_.row<Number, Number, Number, Time>(
               "SELECT waiting_count, aside_count, deliveries_max, first_added_ms FROM queues "
               "WHERE id = ?",
               queue)
            .value_or(std::tuple<Number, Number, Number, Time>());
    return line;
  }

  void save(Queue queue, Line& line) {
    db_.replace(line.row, db_.defer("UPDATE queues SET waiting_count = ?, aside_count = ?, "
                                    "deliveries_max = ?, first_added_ms = ? WHERE id = ?",
                                    line.waiting, line.aside, line.deliveries_max,
                                    line.first_added.count(), queue));
  }

  void count_aside_of(Queue queue, Number change) {
    Line& line = line_of(queue);
    line.aside += change;
    memory_->aside += change;
    save(queue, line);
  }

  void read_head(Queue queue, Line& line) {
    db_.each<Number, Number, Time, bool, std::string_view, Number>(
        "SELECT waiting.id, deliveries, added_ms, length(body) <= ?1, "
        "iif(length(body) <= ?1, body, ''), iif(length(body) <= ?1, checksum, 0) "
        "FROM waiting LEFT JOIN messages USING (id) "
        "WHERE waiting.queue = ?2 ORDER BY waiting.id LIMIT ?3",
        [&](Number id, Number deliveries, Time added, bool is_small, std::string_view body,
            Number checksum) {
          line.head.push_back({id, deliveries, added});
          if (is_small && is_sound(checksum, id, queue, body)) remember(id, queue, body);
        },
        read_ahead_bytes_max, queue, head_read_max);
  }

  void remember(Number id, Queue queue, std::string_view body, Ticket row = {}) {
    const auto [entry, is_new] = memory_->bodies.try_emplace(id);
    if (!is_new) return;
    entry->second = {queue, std::string(body), row};
    memory_->bytes += item_bytes + body.size();
  }

  template <typename... Args>
  std::optional<Aside> select_aside(std::string_view query, const Args&... args) {
    auto row = db_.row<Queue, Number, Number, Duration, std::string, std::string>(query, args...);
    if (!row) return std::nullopt;
    return std::make_from_tuple<Aside>(*std::move(row));
  }

  kit::sqlite::Database& db_;
  std::optional<Memory> memory_;
};

}  // namespace

std::unique_ptr<MessageStore> make_message_store(kit::sqlite::Database& database) {
  return std::make_unique<SqliteStore>(database);
}

}  // namespace perdure::servers
