#include <iomanip>
#include <map>
#include <set>
#include <sstream>

#include "kit/redis/checked_hashes.h"
#include "servers/queue/key_store.h"

namespace perdure::servers {
namespace {

using kit::redis::number_in;
using Number = std::int64_t;

// From the ID of a key's first message to what `text_of` gives; from a message's ID to a digit for
// its state, and then its result; and from a queue's ID to its terms.
constexpr const char* keys_hash = "keys";
constexpr const char* endings_hash = "endings";
constexpr const char* terms_hash = "key_terms";

std::string text_of(const KeyStore::Key& key) {
  std::ostringstream fields;
  fields << key.name.queue << ' ' << key.count << ' ' << key.unfinished << ' ' << key.bytes << ' '
         << key.finished_at.count() << ' ' << std::quoted(key.name.client) << ' '
         << std::quoted(key.name.key) << ' ' << std::quoted(key.fingerprint);
  return std::move(fields).str();
}

KeyStore::Key parse_key(Number first, std::string_view text) {
  KeyStore::Key key{.first = first};
  Number finished_ns = 0;
  std::istringstream(std::string(text)) >> key.name.queue >> key.count >> key.unfinished >>
      key.bytes >> finished_ns >> std::quoted(key.name.client) >> std::quoted(key.name.key) >>
      std::quoted(key.fingerprint);
  key.finished_at = Duration(finished_ns);
  return key;
}

/// All but the endings is kept in memory.
class RedisKeys final : public KeyStore {
 public:
  explicit RedisKeys(kit::redis::Database& database)
      : db_(database), transaction_(database.transaction) {}

  Result<> open() override {
    hashes_.scan(keys_hash, [this](std::string_view first, std::string_view text) {
      const Key& key = keys_[number_in(first)] = parse_key(number_in(first), text);
      firsts_[key.name] = key.first;
      if (key.unfinished == 0) finished_.insert(place_of(key));
      space_[{key.name.queue, key.name.client}] += key.bytes;
    });
    hashes_.scan(terms_hash, [this](std::string_view queue, std::string_view text) {
      Terms& terms = terms_[number_in(queue)];
      Number keep_ns = 0;
      // Format 6 had none.
      Number origin_ns = 0;
      std::istringstream(std::string(text)) >> keep_ns >> terms.bytes_max >> origin_ns;
      terms.keep = Duration(keep_ns);
      terms.origin = Duration(origin_ns);
    });
    for (const char* hash : {keys_hash, endings_hash, terms_hash}) db_.check_at_commit(hash);
    return transaction_.status();
  }

  std::optional<Key> find(const Name& name) override {
    const auto first = firsts_.find(name);
    return first == firsts_.end() ? std::nullopt : std::optional(keys_.at(first->second));
  }
  std::optional<Key> find_holder(Number id) override {
    const auto next = keys_.upper_bound(id);
    if (next == keys_.begin() || !std::prev(next)->second.holds(id)) return std::nullopt;
    return std::prev(next)->second;
  }
  std::optional<Key> first_finished(Queue queue) override {
    const auto first = finished_.lower_bound({queue, Duration::min(), 0});
    return first == finished_.end() ? std::nullopt : key_at(*first, queue);
  }
  std::optional<Key> last_finished(Queue queue) override {
    const auto next = finished_.lower_bound({queue, Duration::max(), 0});
    return next == finished_.begin() ? std::nullopt : key_at(*std::prev(next), queue);
  }
  void save(const Key& key) override {
    transaction_.put(keys_, key.first, key);
    transaction_.put(firsts_, key.name, key.first);
    if (key.unfinished == 0) transaction_.put(finished_, place_of(key));
    hashes_.put(keys_hash, std::to_string(key.first), text_of(key));
  }
  void erase(const Key& key) override {
    transaction_.erase(keys_, key.first);
    transaction_.erase(firsts_, key.name);
    transaction_.erase(finished_, place_of(key));
    hashes_.put(keys_hash, std::to_string(key.first), std::nullopt);
    for (Number id = key.first; key.holds(id); ++id) {
      hashes_.put(endings_hash, std::to_string(id), std::nullopt);
    }
  }

  std::optional<Ending> ending_of(Number id) override {
    if (const auto found = uncommitted_.find(id); found != uncommitted_.end()) return found->second;
    const Result<std::string> text = hashes_.get(endings_hash, {std::to_string(id)}).front();
    if (text && !text->empty()) return Ending{text->front() - '0', text->substr(1)};
    if (text || text.error().code != ENOENT) {
      transaction_.checked<void>(fail(kit::external::outage,
                                      "Redis's data is damaged: the result of message {} fails its "
                                      "checksum; put it right, or restore a backup",
                                      id));
    }
    return std::nullopt;
  }
  void add_ending(Number id, const Ending& ending) override {
    transaction_.put(uncommitted_, id, ending);
    hashes_.put(endings_hash, std::to_string(id), std::to_string(ending.state) + ending.result);
  }

  Number space_used(const Name& name) override {
    const auto found = space_.find({name.queue, name.client});
    return found == space_.end() ? 0 : found->second;
  }
  void set_space_used(const Name& name, Number bytes) override {
    const User user{name.queue, name.client};
    bytes > 0 ? transaction_.put(space_, user, bytes) : transaction_.erase(space_, user);
  }
  bool has_keys(Queue queue) override { return has_users(space_, queue); }
  std::vector<Queue> queues_with_keys() override { return queues_in(space_); }

  std::optional<Terms> terms_of(Queue queue) override {
    const auto found = terms_.find(queue);
    return found == terms_.end() ? std::nullopt : std::optional(found->second);
  }
  void set_terms(Queue queue, Terms terms) override {
    transaction_.put(terms_, queue, terms);
    hashes_.put(terms_hash, std::to_string(queue),
                fmt::format("{} {} {}", terms.keep.count(), terms.bytes_max, terms.origin.count()));
  }

  void on_committed() override { uncommitted_.clear(); }

 private:
  using Place = std::tuple<Queue, Duration, Number>;

  static Place place_of(const Key& key) { return {key.name.queue, key.finished_at, key.first}; }
  [[nodiscard]] std::optional<Key> key_at(const Place& place, Queue wanted) const {
    const auto& [queue, finished_at, first] = place;
    return queue == wanted ? std::optional(keys_.at(first)) : std::nullopt;
  }

  kit::redis::Database& db_;
  kit::redis::CheckedHashes hashes_{db_};
  kit::external::Transaction& transaction_;
  /// By their first messages.
  std::map<Number, Key> keys_;
  std::map<Name, Number> firsts_;
  std::set<Place> finished_;
  std::map<Number, Ending> uncommitted_;
  std::map<User, Number> space_;
  std::map<Queue, Terms> terms_;
};

}  // namespace

std::unique_ptr<KeyStore> make_key_store(kit::redis::Database& database) {
  return std::make_unique<RedisKeys>(database);
}

}  // namespace perdure::servers
