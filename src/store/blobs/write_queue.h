#pragma once

#include <array>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "store/blobs/types.h"

namespace perdure::store {

/// Why a blob is to be written.
enum class Need {
  /// A program, a user or a quorum waits for it.
  urgent,
  /// It is part of a small checkpoint of this node's.
  own,
  /// It is part of a small checkpoint of another node's.
  pushed,
  /// The same, and that has no quorum without this node, which its owner has found slow.
  pressed,
  /// It is part of a first or a large checkpoint.
  bulk,
  /// This node is catching up, or repairing.
  fetched,
};

/// Of a blob that is put here, or else pushed.
[[nodiscard]] constexpr Need need_of(Urgency urgency, bool is_own) {
  if (urgency == Urgency::background) return is_own ? Need::own : Need::pushed;
  return urgency == Urgency::urgent ? Need::urgent : Need::bulk;
}

/// The blobs that wait for the disk. Urgent ones go first. The other needs share the bytes, each in
/// order of arrival, so that none starves however much the others bring.
class WriteQueue {
 public:
  void add(Blob blob, Need need, Instant now);
  /// Gives a blob that need, if it waits here and is not urgent.
  void hurry(BlobId id, Need need);
  /// Ends with the blob that passes `bytes`. Those that are not urgent come only if `takes_all`,
  /// and then get a quarter of that at least.
  [[nodiscard]] std::vector<Blob> take(std::size_t bytes, bool takes_all);

  [[nodiscard]] std::size_t bytes(Need need) const { return line(need).bytes; }
  [[nodiscard]] std::size_t bytes() const;
  [[nodiscard]] bool has(Need need) const { return !line(need).blobs.empty(); }
  [[nodiscard]] bool empty() const;
  /// When the oldest waiting blob of a small checkpoint came.
  [[nodiscard]] std::optional<Instant> oldest_small() const;

 private:
  struct Waiting : Blob {
    Instant since;
  };

  struct Line {
    std::deque<Waiting> blobs;
    std::size_t bytes = 0;
    /// The line with the least goes next.
    std::uint64_t served = 0;
  };

  [[nodiscard]] const Line& line(Need need) const { return lines_[std::to_underlying(need)]; }
  /// Null if only urgent blobs wait.
  [[nodiscard]] Line* next_to_share();

  std::array<Line, 6> lines_;
  /// What the line that was last served had had before.
  std::uint64_t served_ = 0;
};

}  // namespace perdure::store
