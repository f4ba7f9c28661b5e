#pragma once

#include <optional>

#include "servers/storage/pinned/holders/custody.h"

namespace perdure::servers::storage {

/// Shows a start whether a kill came before the append that the last incarnation was about to make.
///
/// No note before or after the system call can tell, and neither can the file, since another
/// program may have appended the same bytes. But the call moves its descriptor's position. So for
/// as long as it lasts, that descriptor lies in the queue of a socket, the **pouch**, of which the
/// custodian has a copy. The custodian itself does nothing for an append.
///
/// It shows nothing if the custodian has died too.
class AppendWitness {
 public:
  struct Unmade {
    /// Of the edit.
    std::int64_t number = 0;
    /// Of its file. All of those bytes are from other appends.
    std::int64_t size = 0;
  };

  explicit AppendWitness(Custody& custody) : custody_(custody) {}
  AppendWitness(const AppendWitness&) = delete;
  AppendWitness& operator=(const AppendWitness&) = delete;
  ~AppendWitness();

  /// Call it after Custody::inherit. Gives the append that is proven never to have been made.
  std::optional<Unmade> start();
  /// Call it just before the system call, which must write at the descriptor's own position.
  void begin(std::int64_t number, int writer);
  /// Call it once the outcome has been noted. It may be called without `begin`.
  void end();

 private:
  Custody& custody_;
  /// The two ends. They are made at the first append.
  Fd mouth_;
  std::shared_ptr<const Fd> pouch_;
  bool is_filled_ = false;
};

}  // namespace perdure::servers::storage
