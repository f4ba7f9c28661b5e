#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/result.h"
#include "files/memo.h"
#include "kernel/objects/internet/internet.pb.h"
#include "outside/outside.h"

namespace perdure::kernel {

class Line;

/// All of an image's Lines, for what must happen to them while the program attends to other things.
/// It must outlive them. Only `tidy` calls anything in Outside.
class Lines {
 public:
  explicit Lines(outside::Outside& outside) : outside_(outside) {}

  /// Each is named by the call that opened it.
  void add(CallId opening, Line& line) { open_.emplace(opening, &line); }
  void remove(CallId opening) { open_.erase(opening); }
  /// Ends the stream behind its last byte, and then forgets that call. Any other end is a reset.
  /// `sending_in` is the count of resumes at its opening, if the host has yet to take some of its
  /// bytes. If the program has `left_input` unread, a reset follows them, as on Linux.
  void close_in_order(CallId opening, std::optional<std::uint64_t> sending_in, bool left_input) {
    closing_.push_back({opening, {}, sending_in, left_input});
  }

  /// Call at the start and end of each step and wake. It acts on answered sends, which would
  /// otherwise fill the table of calls, and moves the closes on.
  void tidy();
  /// For an image that ends. It blocks until the host has taken all that was sent, and fails if a
  /// peer was ever given up on, or cut off by a resume after the close.
  [[nodiscard]] Result<> check_drained() const;
  /// It does not block, and need not follow a `tidy`.
  [[nodiscard]] bool has_dropped_bytes() const;
  /// The same, for the streams that are still open.
  [[nodiscard]] bool has_cut_stream() const;

  [[nodiscard]] SavedLines save() const;
  void restore(const SavedLines& saved);

 private:
  struct Closing {
    CallId opening;
    /// 0 until it has been started.
    CallId call;
    std::optional<std::uint64_t> sending_in;
    bool left_input = false;
  };

  /// True once it is over.
  bool advance(Closing& closing);
  /// Null unless its close has been answered, and has dropped bytes.
  [[nodiscard]] const char* loss_of(const Closing& closing) const;

  outside::Outside& outside_;
  std::map<CallId, Line*> open_;
  std::vector<Closing> closing_;
  bool has_dropped_bytes_ = false;
};

}  // namespace perdure::kernel
