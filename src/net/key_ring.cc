#include "net/key_ring.h"

#include <spdlog/spdlog.h>

#include <list>

#include "base/invariant.h"
#include "base/time.h"
#include "net/cipher.h"
#include "net/key_file.h"

namespace perdure::net {

struct KeyRing::State {
  KeySet held;
  Path file;
  Rereads rereads = Rereads::never;
  Instant doubted_at;
  std::list<std::function<void()>> watchers;
};

KeyRing::KeyRing(Keys keys) : state_(std::make_shared<State>(KeySet{std::move(keys)})) {
  INVARIANT(!held().keys.empty());
}

Result<KeyRing> KeyRing::open(const Path& file, Rereads rereads) {
  TRY(check_cipher());
  const KeySet held = TRY(read_keys(file));
  KeyRing ring(held.keys);
  *ring.state_ = {.held = held, .file = file, .rereads = rereads};
  return ring;
}

const KeySet& KeyRing::held() const { return state_->held; }

void KeyRing::replace(KeySet keys) const {
  if (keys == held()) return;
  spdlog::info("now holding key {}", keys.ids().text());
  state_->held = std::move(keys);
  for (const auto& watcher : std::list(state_->watchers)) watcher();
}

Hold KeyRing::watch(std::function<void()> watcher) const {
  const auto place = state_->watchers.insert(state_->watchers.end(), std::move(watcher));
  return Hold([state = state_, place] { state->watchers.erase(place); });
}

void KeyRing::reread() const {
  if (state_->file.empty()) return;
  if (Result<KeySet> keys = read_keys(state_->file)) replace(std::move(*keys));
}

void KeyRing::before_dial() const {
  if (state_->rereads == Rereads::before_dials) reread();
}

void KeyRing::after_refusal() const {
  if (Instant::clock::now() - state_->doubted_at < 1s) return;
  state_->doubted_at = Instant::clock::now();
  reread();
}

}  // namespace perdure::net
