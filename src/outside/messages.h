#pragma once

#include <vector>

#include "base/id.h"

namespace perdure::outside {

/// What the program does with the messages that its calls get from queues. A queue is told which
/// of them it may have acted on, so that half-done work is not handed out again.
class Messages {
 public:
  [[nodiscard]] virtual bool is_take(CallId call) const = 0;
  /// A dequeue that ends at once if its queue is empty.
  [[nodiscard]] virtual bool is_immediate_dequeue(CallId call) const = 0;
  /// The call's own handle may have closed since.
  [[nodiscard]] virtual bool has_same_server(CallId call, HandleId handle) const = 0;
  /// The program has read the answer and keeps it. It may act on a message from now on.
  virtual void note_peek(CallId call) = 0;
  /// If it has peeked at that dequeue's message, it may have passed it to somebody who acts later.
  virtual void expect_work_on(CallId call) = 0;
  /// The handle is about to close while the program may hold writes in buffers of its own. So the
  /// messages that were taken on it count as acted on.
  virtual void expect_late_writes(HandleId handle) = 0;
  /// The handle is about to close, but the program runs on. Unless it has changed something since
  /// it took them, its messages stay taken until it does, or they are returned.
  virtual void keep_messages(HandleId handle) = 0;
  /// Those of that closed handle are still kept, and are of this queue.
  [[nodiscard]] virtual bool keeps_for(HandleId closed, HandleId queue) const = 0;
  /// The calls that wait for a message of their queue.
  [[nodiscard]] virtual std::vector<CallId> waits_for_kept(HandleId closed) const = 0;
  /// Lets go of those before any later call reaches their queue.
  virtual void return_kept(HandleId closed) = 0;
  /// Lets go of those if there has been a change, or if their work `is_over`. True if they stay.
  virtual bool review_kept(HandleId handle, bool is_over) = 0;
  /// The image has changed something since this was last asked. A replay may answer otherwise.
  virtual bool take_change() = 0;

 protected:
  ~Messages() = default;
};

}  // namespace perdure::outside
