#pragma once

#include <sys/types.h>

#include "base/result.h"
#include "base/time.h"
#include "guest/host/host_process.h"
#include "image/page_store.h"

namespace perdure::guest {

/// Learns now and then which pages a program touches, even if it only reads them.
///
/// The CPU marks each page that is touched, at no cost. Linux shows an unprivileged process only
/// how many are marked in each mapping. So a survey clears the marks, waits, has the stub divide
/// the memory into many small mappings, reads their counts, and has them joined again. The program
/// cannot tell. Each step rides on a checkpoint.
class UseSurvey {
 public:
  /// Whether this checkpoint should call `clear_use`.
  [[nodiscard]] bool should_begin(Instant now) const { return !began_ && next_ && now >= *next_; }
  /// Whether this checkpoint should call `read_use`.
  [[nodiscard]] bool should_end() const { return is_divided_; }
  /// Whatever touches a page before the next checkpoint marks it.
  [[nodiscard]] bool is_watching() const { return began_ && !is_divided_; }
  void on_begun(Instant now, const image::PageStore& store);
  void on_ended();
  /// One has ended, in this life or an earlier one.
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  /// The image holds what an earlier life's survey found, so the next is in no hurry.
  void on_restored() {
    has_ended_ = true;
    next_.reset();
  }

  /// After each checkpoint. What it asks of the stub rides with the next resume.
  void advance(Instant now, const image::PageStore& store, std::span<const image::Range> anonymous,
               HostProcess& host);

 private:
  std::optional<Instant> began_;
  std::uint64_t arrivals_at_start_ = 0;
  bool is_divided_ = false;
  bool owes_join_ = false;
  bool has_ended_ = false;
  /// Empty if the rest before the next one begins at the coming checkpoint.
  std::optional<Instant> next_ = Instant{};
  Duration rest_ = 2min;
};

/// These two block. A failure costs only some faults after a restore.
void clear_use(pid_t pid);
/// A mapping too large to be a part counts as used if half of its pages are.
Result<image::Ranges> read_use(pid_t pid);

}  // namespace perdure::guest
