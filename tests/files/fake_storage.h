#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/fd.h"
#include "base/file.h"
#include "outside/outside.h"

namespace perdure::testing {

/// The storage operations of ops.h, done straight on a folder of the host.
class FakeStorage {
 public:
  explicit FakeStorage(Path root) : root_(std::move(root)) {}

  outside::Answer attach(std::string_view folder);
  outside::Answer run(HandleId handle, const calls::Operation& operation);
  void close(HandleId handle) { INVARIANT(handles_.erase(handle) == 1); }

  /// By the MACs of their capabilities, the bytes of all that have been taken.
  std::map<std::string, std::string> snapshots;
  bool has_room_for_snapshots = true;

  /// As when the server is bound to another volume.
  void make_handles_stale();
  void fail_writes_with(int error) { write_error_ = error; }
  [[nodiscard]] std::size_t open_handles() const { return handles_.size(); }

  /// At each PERDURE_OP_SYNC, the size of its handle's file, or -1 if it was for all files.
  std::vector<std::int64_t> synced_sizes;

  /// Of each lock that it grants.
  std::int64_t lock_token = 1;
  /// What it promises a write that asks, if anything.
  std::int64_t promised_bytes = 0;
  /// By code, how many calls it has run.
  std::map<std::uint32_t, int> counts;
  /// If set, it is called before each of them.
  std::function<void(const calls::Operation&)> before_call;

  /// As release 0.1.0, which cannot start a path at an open object, nor say where one is.
  bool knows_only_names = false;

  /// What a path is relative to, and how many of its bytes said so.
  struct Start {
    int fd = -1;
    std::size_t size = 0;
  };

 private:
  Result<Start> take_start(int fd, std::string& path) const;
  Result<> serve(int own_fd, calls::Operation operation, outside::Answer& answer);
  Result<> keep(int fd, outside::Answer& answer);

  Path root_;
  /// A stale handle has no descriptor.
  std::map<HandleId, Fd> handles_;
  HandleId last_handle_;
  int write_error_ = 0;
};

}  // namespace perdure::testing
