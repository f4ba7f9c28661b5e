#include "servers/queue/keys.h"

#include "base/strong_hash.h"
#include "calls/encoding.h"

namespace perdure::servers {
namespace {

using Number = std::int64_t;

constexpr KeyStore::Terms usual_terms{.keep = 24h, .bytes_max = Number{4} << 30};
constexpr Duration keep_max = 366 * 24h;
/// About what the rows of a key and of a job take, besides the names and the result.
constexpr Number key_bytes = 96;
constexpr Number job_bytes = 32;
/// This bounds how long the chores hold up calls.
constexpr Number expired_jobs_per_turn = 1000;
/// A restart lengthens a term by about two such parts at most.
constexpr int parts_of_a_term = 32;

/// It is stored, so changing it is a change of format.
std::string fingerprint_of(std::uint32_t code, std::string_view payload) {
  Hash128 hash = public_hash128(payload);
  hash.first ^= code;
  return std::string(calls::bytes_of(hash));
}

}  // namespace

Result<> Keys::open(Duration now, Duration wall_time) {
  TRY(store_->open());
  seen_at_ = saved_at_ = now;
  for (const Queue queue : store_->queues_with_keys()) {
    may_have_any_ = true;
    // Format 6 stored expiries since 1970. Read as times of finishing they keep their order and
    // spacing. With this origin the last key starts its term afresh, and none goes before its
    // expiry.
    KeyStore::Terms terms = terms_of(queue);
    const auto last = terms.origin == 0ns ? store_->last_finished(queue) : std::nullopt;
    if (!last || last->finished_at <= now) continue;
    terms.origin = std::min(last->finished_at, wall_time + terms.keep) - now;
    store_->set_terms(queue, terms);
  }
  return {};
}

Result<Keys::Key> Keys::claim(KeyStore::Name name, std::uint32_t code, std::string_view payload,
                              Number count) {
  if (name.key.empty() || name.key.size() > PERDURE_KEY_MAX) {
    return fail(EINVAL, "a key holds 1 to {} bytes", +PERDURE_KEY_MAX);
  }
  if (name.client.size() > PERDURE_KEY_MAX) {
    return fail(EINVAL, "a client's name holds at most {} bytes", +PERDURE_KEY_MAX);
  }
  std::string fingerprint = fingerprint_of(code, payload);
  if (std::optional<Key> kept = store_->find(name)) {
    if (kept->fingerprint == fingerprint) return *std::move(kept);
    return fail(EEXIST, "that key was used for message {}, with another body", kept->first);
  }
  // The names are in the row and in its index.
  const Number bytes =
      key_bytes + 2 * (std::ssize(name.client) + std::ssize(name.key)) + count * job_bytes;
  if (const Number most = terms_of(name.queue).bytes_max; store_->space_used(name) + bytes > most) {
    return fail(EDQUOT,
                "this client's keys and results fill their {} bytes in this queue; wait until some "
                "expire, or change that with `perdure queue keep`",
                most);
  }
  return Key{std::move(name), 0, count, std::move(fingerprint), count, bytes};
}

void Keys::add(const Key& key, Duration now) {
  may_have_any_ = true;
  seen_at_ = now;
  store_->save(key);
  charge(key, key.bytes);
  if (is_behind_) erase_expired(key.name.queue, now, 2 * key.count);
}

Result<Keys::Key> Keys::find(const KeyStore::Name& name) {
  std::optional<Key> key = store_->find(name);
  if (!key) return fail(ENOENT, "this queue keeps no such key");
  return *std::move(key);
}

std::optional<KeyStore::Ending> Keys::ending_of(const Key& key, Number id) {
  return key.unfinished == key.count ? std::nullopt : store_->ending_of(id);
}

bool Keys::finish(Queue queue, Number id, int state, std::string_view result, Duration now) {
  if (!may_have_any_ || !store_->has_keys(queue)) return false;
  std::optional<Key> key = store_->find_holder(id);
  if (!key) return false;
  seen_at_ = now;
  store_->add_ending(id, {state, std::string(result)});
  key->bytes += std::ssize(result);
  if (--key->unfinished == 0) key->finished_at = terms_of(queue).origin + now;
  store_->save(*key);
  if (!result.empty()) charge(*key, std::ssize(result));
  return true;
}

Result<KeyStore::Terms> Keys::change_terms(Queue queue, Number seconds, Number bytes_max) {
  if (seconds < 0 || seconds > keep_max / 1s) {
    return fail(EINVAL, "keys are kept for 1 s to {} days", keep_max / 24h);
  }
  if (bytes_max < 0) return fail(EINVAL, "the space for keys cannot be negative");
  KeyStore::Terms terms = terms_of(queue);
  if (seconds > 0) {
    terms.keep = seconds * 1s;
    looks_.erase(queue);
  }
  if (bytes_max > 0) terms.bytes_max = bytes_max;
  if (seconds > 0 || bytes_max > 0) store_->set_terms(queue, terms);
  return terms;
}

// The flag stays set for one more turn, in case this batch is undone.
void Keys::expire(Duration now) {
  if (!may_have_any_) return;
  const std::vector<Queue> queues = store_->queues_with_keys();
  may_have_any_ = !queues.empty();
  if (!may_have_any_) looks_.clear();
  seen_at_ = now;
  Number jobs = expired_jobs_per_turn;
  for (const Queue queue : queues) {
    if (looks_[queue] <= now && jobs > 0) jobs = erase_expired(queue, now, jobs);
  }
  is_behind_ = jobs <= 0;
}

Number Keys::erase_expired(Queue queue, Duration now, Number jobs) {
  const KeyStore::Terms terms = terms_of(queue);
  while (jobs > 0) {
    const std::optional<Key> key = store_->first_finished(queue);
    const Duration due = key ? key->finished_at - terms.origin + terms.keep : Duration::max();
    // The store may not show all that have finished.
    looks_[queue] = std::min(due, now + terms.keep / parts_of_a_term);
    if (due > now) {
      if (key && now - saved_at_ >= terms.keep / parts_of_a_term) needs_commit_ = true;
      break;
    }
    store_->erase(*key);
    has_erased_ = true;
    charge(*key, -key->bytes);
    jobs -= key->count;
  }
  return jobs;
}

KeyStore::Terms Keys::terms_of(Queue queue) {
  return store_->terms_of(queue).value_or(usual_terms);
}

void Keys::charge(const Key& key, Number bytes) {
  store_->set_space_used(key.name, store_->space_used(key.name) + bytes);
}

}  // namespace perdure::servers
