#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/id.h"
#include "outside/time.h"
#include "stub/note.h"

namespace perdure::outside {

/// So many calls, with so many bytes in all.
inline constexpr struct {
  std::size_t count = 32;
  std::size_t bytes = 16 << 10;
} small_calls;

/// How a program may read clocks and write output in its next run without asking the kernel. With
/// neither of these, it may not.
struct LoanTerms {
  /// The readings that it got before, to be given again in order.
  std::span<const stub::Note> replay;
  /// What to add to the host's monotonic clock, or for `wall` to its real-time one.
  std::optional<Clocks> offsets;
  /// With `offsets`: until what running time it may sit out waits, unless Outside has a change.
  std::optional<Duration> doze_until;
  /// With `offsets`: if `small_calls` are the next to start, whatever is answered first, each is
  /// accepted and they are numbered from here.
  std::optional<CallId> next_call;

  /// The log is used up, so a turn may end wherever the kernel likes.
  bool is_live = false;
  /// An output has lately waited for the log.
  bool is_awaited = false;
  /// In a replay: what `note_turn_end` was given in the coming step, or null.
  const std::string* turn_end = nullptr;
};

/// The fast paths: what a program's stub may do by itself during one run, and what it did.
class Loans {
 public:
  /// Before and after each run of a program. The readings of a whole run cost one log entry.
  /// `has_cpu_time` says that some may be of a CPU clock, which must then never go back behind
  /// them. Each write in `output` is twice its size, plus 1 for standard error, in four bytes, and
  /// then its bytes.
  virtual LoanTerms lend() = 0;
  virtual void take_readings(std::span<const stub::Note> readings, bool has_cpu_time,
                             std::string_view output) = 0;
  /// True if that much more output, in any pieces, would not be refused.
  [[nodiscard]] virtual bool has_room_for_output(std::size_t bytes) const = 0;
  /// The first thing in a step that ends a thread's turn because its time is up. It costs a log
  /// entry.
  virtual void note_turn_end(std::string_view /*how*/) {}

 protected:
  ~Loans() = default;
};

}  // namespace perdure::outside
