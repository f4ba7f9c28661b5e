#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>

#include "base/hash.h"
#include "servers/queue/key_store.h"

namespace perdure::servers {
namespace {

using kit::sqlite::Blob;
using kit::sqlite::Ticket;
using Number = std::int64_t;

/// Every change is deferred, and is also kept in memory until it is flushed. So the tables are read
/// as they stand, and only for what memory lacks. Their schema is in sqlite_store.cc.
class SqliteKeys final : public KeyStore {
 public:
  explicit SqliteKeys(kit::sqlite::Database& database) : db_(database) {
    db_.on_undo([this] { memory_.reset(); });
  }

  Result<> open() override { return db_.status(); }

  std::optional<Key> find(const Name& name) override {
    const Memory& known = memory();
    if (const auto first = known.firsts.find(name); first != known.firsts.end()) {
      return known.keys.at(first->second).first;
    }
    auto key = select("SELECT * FROM keys WHERE queue = ? AND client = ? AND key = ?", name.queue,
                      Blob{name.client}, Blob{name.key});
    return key && !known.erased.contains(key->first) ? key : std::nullopt;
  }
  std::optional<Key> find_holder(Number id) override {
    const Memory& known = memory();
    if (auto next = known.keys.upper_bound(id); next != known.keys.begin()) {
      if (const Key& key = (--next)->second.first; key.holds(id)) return key;
    }
    auto key = select("SELECT * FROM keys WHERE first <= ? ORDER BY first DESC LIMIT 1", id);
    return key && key->holds(id) ? key : std::nullopt;
  }
  // A finished key never changes, so its row is right once it is there.
  std::optional<Key> first_finished(Queue queue) override {
    Memory& known = memory();
    auto& [finished_at, first] = known.erased_to[queue];
    for (;;) {
      auto key = select(
          "SELECT * FROM keys WHERE unfinished = 0 AND queue = ? AND finished_ns = ? AND first > ? "
          "ORDER BY first LIMIT 1",
          queue, finished_at.count(), first);
      if (!key) {
        key = select(
            "SELECT * FROM keys WHERE unfinished = 0 AND queue = ? AND finished_ns > ? "
            "ORDER BY finished_ns, first LIMIT 1",
            queue, finished_at.count());
      }
      if (!key || !known.erased.contains(key->first)) return key;
      finished_at = key->finished_at;
      first = key->first;
    }
  }
  std::optional<Key> last_finished(Queue queue) override {
    return select(
        "SELECT * FROM keys WHERE unfinished = 0 AND queue = ? ORDER BY finished_ns DESC LIMIT 1",
        queue);
  }
  void save(const Key& key) override {
    Memory& known = memory();
    const auto [entry, is_new] = known.keys.try_emplace(key.first);
    auto& [kept, row] = entry->second;
    kept = key;
    db_.replace(
        row, db_.defer("REPLACE INTO keys VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", key.first,
                       key.name.queue, Blob{key.name.client}, Blob{key.name.key}, key.count,
                       Blob{key.fingerprint}, key.unfinished, key.bytes, key.finished_at.count()));
    known.changes.push_back({row, Change::key, key.first});
    if (is_new) known.firsts[key.name] = key.first;
  }
  void erase(const Key& key) override {
    Memory& known = memory();
    const Ticket row = db_.defer("DELETE FROM keys WHERE first = ?", key.first);
    db_.defer("DELETE FROM endings WHERE id >= ? AND id < ?", key.first, key.first + key.count);
    known.keys.erase(key.first);
    known.firsts.erase(key.name);
    known.erased.insert(key.first);
    known.changes.push_back({row, Change::erasure, key.first});
  }

  std::optional<Ending> ending_of(Number id) override {
    const Memory& known = memory();
    if (const auto found = known.endings.find(id); found != known.endings.end())
      return found->second;
    const Hold as_it_stands = db_.ignore_deferred();
    auto row = db_.row<Number, std::string>("SELECT state, result FROM endings WHERE id = ?", id);
    if (!row) return std::nullopt;
    return std::make_from_tuple<Ending>(*std::move(row));
  }
  void add_ending(Number id, const Ending& ending) override {
    Memory& known = memory();
    const Ticket row =
        db_.defer("INSERT INTO endings VALUES (?, ?, ?)", id, ending.state, Blob{ending.result});
    known.endings.emplace(id, ending);
    known.changes.push_back({row, Change::ending, id});
  }

  Number space_used(const Name& name) override {
    const auto found = memory().space.find({name.queue, name.client});
    return found == memory_->space.end() ? 0 : found->second.first;
  }
  void set_space_used(const Name& name, Number bytes) override {
    const auto entry = memory().space.try_emplace({name.queue, name.client}).first;
    auto& [used, row] = entry->second;
    used = bytes;
    const Blob client{name.client};
    if (bytes > 0) {
      return db_.replace(
          row, db_.defer("REPLACE INTO key_space VALUES (?, ?, ?)", name.queue, client, bytes));
    }
    db_.defer("DELETE FROM key_space WHERE queue = ? AND client = ?", name.queue, client);
    memory_->space.erase(entry);
  }
  bool has_keys(Queue queue) override { return has_users(memory().space, queue); }
  std::vector<Queue> queues_with_keys() override { return queues_in(memory().space); }

  std::optional<Terms> terms_of(Queue queue) override {
    const auto found = memory().terms.find(queue);
    return found == memory_->terms.end() ? std::nullopt : std::optional(found->second);
  }
  void set_terms(Queue queue, Terms terms) override {
    memory().terms[queue] = terms;
    db_.defer("REPLACE INTO key_terms VALUES (?, ?, ?, ?)", queue, terms.keep.count(),
              terms.bytes_max, terms.origin.count());
  }

  void on_committed() override {
    if (!memory_) return;
    auto& changes = memory_->changes;
    for (; !changes.empty() && db_.deferred().is_flushed(changes.front().row);
         changes.pop_front()) {
      memory_->forget(changes.front());
    }
  }

 private:
  struct HashOfName {
    std::size_t operator()(const Name& name) const {
      return hash64(name.key, hash64(name.client, name.queue));
    }
  };

  struct Change {
    enum Kind : std::uint8_t { key, erasure, ending };
    Ticket row;
    Kind kind = key;
    /// Of the message, or of a key's first.
    Number id = 0;
  };

  /// Whatever it lacks has nothing deferred.
  struct Memory {
    void forget(const Change& change) {
      if (change.kind == Change::erasure) {
        erased.erase(change.id);
        // A row that was deferred may have landed behind those places.
        erased_to.clear();
      }
      if (change.kind == Change::ending) endings.erase(change.id);
      const auto found = keys.find(change.id);
      if (found == keys.end() || found->second.second != change.row) return;
      firsts.erase(found->second.first.name);
      keys.erase(found);
    }

    /// Those that have put something in the next four, oldest first.
    std::deque<Change> changes;
    /// By their first messages, with the statements that write their rows.
    std::map<Number, std::pair<Key, Ticket>> keys;
    boost::unordered_flat_map<Name, Number, HashOfName> firsts;
    boost::unordered_flat_set<Number> erased;
    boost::unordered_flat_map<Number, Ending> endings;
    /// These two are whole.
    std::map<User, std::pair<Number, Ticket>> space;
    std::map<Queue, Terms> terms;
    /// The time and first message of the last erased row that `first_finished` has passed.
    std::map<Queue, std::pair<Duration, Number>> erased_to;
  };

  /// Its queries run all that is deferred.
  Memory& memory() {
    if (memory_) return *memory_;
    Memory& known = memory_.emplace(Memory{});
    db_.each<Queue, std::string, Number>("SELECT * FROM key_space",
                                         [&](Queue queue, std::string client, Number bytes) {
                                           known.space[{queue, std::move(client)}].first = bytes;
                                         });
    db_.each<Queue, Duration, Number, Duration>(
        "SELECT * FROM key_terms",
        [&](Queue queue, auto... terms) { known.terms[queue] = {terms...}; });
    return known;
  }

  template <typename... Args>
  std::optional<Key> select(std::string_view query, const Args&... args) {
    const Hold as_it_stands = db_.ignore_deferred();
    auto row = db_.row<Number, Queue, std::string, std::string, Number, std::string, Number, Number,
                       Duration>(query, args...);
    if (!row) return std::nullopt;
    auto& [first, queue, client, key, count, fingerprint, unfinished, bytes, finished_at] = *row;
    return Key{{queue, std::move(client), std::move(key)},
               first,
               count,
               std::move(fingerprint),
               unfinished,
               bytes,
               finished_at};
  }

  kit::sqlite::Database& db_;
  std::optional<Memory> memory_;
};

}  // namespace

std::unique_ptr<KeyStore> make_key_store(kit::sqlite::Database& database) {
  return std::make_unique<SqliteKeys>(database);
}

}  // namespace perdure::servers
