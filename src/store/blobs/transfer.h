#pragma once

#include <deque>
#include <optional>

#include "io/network.h"
#include "store/blobs/send_queue.h"
#include "store/blobs/types.h"

// The two ends of a link that carries blobs, as blobs.proto describes it.
namespace perdure::store {

struct Transfer {
  /// Without bytes if the sender has no good copy.
  Blob blob;
  Urgency urgency = Urgency::urgent;
  /// In place of the bytes.
  std::string recipe = {};
  /// As Need::pressed.
  bool is_pressed = false;
};

/// Sends a chunk at a time, so that a big blob holds up neither the loop nor memory.
class BlobSender {
 public:
  BlobSender(SendQueue& turns, io::Link& link) : turns_(turns), link_(link) {}
  BlobSender(const BlobSender&) = delete;
  BlobSender& operator=(const BlobSender&) = delete;
  ~BlobSender() { turns_.remove(*this); }

  void add(Transfer transfer);
  void on_drained() { ask_for_turn(false); }
  /// Its turn has come.
  void send_chunk();
  [[nodiscard]] std::size_t unsent_bytes() const { return unsent_bytes_; }

 private:
  void ask_for_turn(bool is_urgent);

  SendQueue& turns_;
  io::Link& link_;
  std::deque<Transfer> queue_;
  /// What is left of the first, once its header has gone.
  std::optional<std::string_view> rest_;
  std::size_t unsent_bytes_ = 0;
  bool awaits_turn_ = false;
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
