#pragma once

#include <deque>
#include <optional>

#include "io/network.h"
#include "store/blobs/types.h"

// The two ends of a link that carries blobs, as blobs.proto describes it.
namespace perdure::store {

struct Transfer {
  /// Without bytes if the sender has no good copy.
  Blob blob;
  Urgency urgency = Urgency::urgent;
};

/// Sends a chunk at a time, so that a big blob holds up neither the loop nor memory.
class BlobSender {
 public:
  void add(Transfer transfer);
  /// Call it after `add`.
  void send_some(io::Link& link);
  void on_drained(io::Link& link);
  [[nodiscard]] std::size_t unsent_bytes() const { return unsent_bytes_; }

 private:
  std::deque<Transfer> queue_;
  /// What is left of the first, once its header has gone.
  std::optional<std::string_view> rest_;
  std::size_t unsent_bytes_ = 0;
  /// Sent since the link last drained.
  std::size_t burst_bytes_ = 0;
};

class BlobReceiver {
 public:
  /// Gives the blob that this message completes, if any.
  [[nodiscard]] Result<std::optional<Transfer>> take(std::string_view message);

 private:
  std::optional<Transfer> coming_;
  std::size_t size_ = 0;
  std::string received_;
};

}  // namespace perdure::store
