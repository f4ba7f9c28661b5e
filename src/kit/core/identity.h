#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "kit/backend.h"

namespace perdure::kit {

/// Every state that a volume has passed through. A position that someone saw, and that is not
/// here, proves that this folder is a backup or a clone.
class Lineage {
 public:
  Lineage(const std::vector<names::Position>& earlier, names::Position current);

  [[nodiscard]] const names::Position& current() const { return current_; }
  /// The end of the incarnation before that, if any.
  [[nodiscard]] names::Position previous() const;
  /// Call it once the position is synced, and before anyone is told of it.
  void advance(std::uint64_t position) { current_.set_commit(position); }
  /// Incarnation 0, which stands for knowing nothing, is on every lineage.
  [[nodiscard]] bool contains(const names::Position& position) const;

 private:
  std::map<std::uint64_t, names::Position> ends_;
  names::Position current_;
};

/// How far the identity's incarnation has come.
[[nodiscard]] names::Position position_of(const Identity& identity, const Progress& progress);

struct Incarnation {
  Identity identity;
  /// No earlier incarnation served this volume ID, so whatever handles held is to be let go.
  bool first_of_volume = false;
};

/// Saves the next incarnation in the open transaction. It makes a volume in a new folder, and
/// refuses one that is another server's or is known to be stale.
Result<Incarnation> next_incarnation(Backend& backend, const std::string& name,
                                     const std::string& kind, std::uint64_t nonce);

/// Commits that the folder lacks confirmed writes, and returns what to tell the operator.
Error condemn_volume(Backend& backend, const std::string& evidence);

/// Gives a new folder a volume ID that suits, and commits it. It leaves any other folder alone.
Result<> choose_volume(Backend& backend, const std::function<bool(VolumeId)>& suits);

/// Commits a new volume ID and key.
Result<VolumeId> renew_volume(Backend& backend,
                              const std::function<bool(VolumeId)>& suits = nullptr);

}  // namespace perdure::kit
