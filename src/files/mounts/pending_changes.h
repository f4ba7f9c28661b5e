#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "files/file.h"
#include "files/state.pb.h"
#include "outside/outside.h"

namespace perdure::files {

class MountedFile;

/// Keeps the bytes of a PendingWrite in the stream that they come from, and other readers out.
class WriteSource : public File {
 public:
  WriteSource() : File(O_PATH) {}
  /// They have been written, and so leave the stream.
  virtual void consume(std::size_t size) = 0;
};

/// One write on a mount, from its call until its system call has the result. It is a File only so
/// that the writer's Memo can hold it.
///
/// Its answer moves the cursor even if the writer has been stopped or killed meanwhile, since other
/// processes may share that.
class PendingWrite final : public File {
 public:
  /// `offset` is empty for an append.
  PendingWrite(std::shared_ptr<MountedFile> file, std::size_t size, Offset offset,
               bool moves_cursor);
  static void add_kind(Restorer& restorer);

  [[nodiscard]] std::size_t size() const { return size_; }
  /// Its count, its error, or `blocked()`.
  [[nodiscard]] Result<std::size_t> result() const;
  [[nodiscard]] bool will_move_cursor_of(const MountedFile& file) const {
    return moves_cursor_ && file_.get() == &file;
  }
  void set_source(std::shared_ptr<WriteSource> source) { source_ = std::move(source); }
  void finish(const calls::Outcome& outcome);

  // For one that its server may refuse after a gap in its locks. The writer's bytes may be gone.

  void keep(calls::Operation operation) { operation_ = std::move(operation); }
  [[nodiscard]] const calls::Operation& operation() const { return operation_; }
  [[nodiscard]] bool is_refused() const;
  [[nodiscard]] std::uint32_t refusals() const { return refusals_; }
  [[nodiscard]] bool is_at_cursor() const { return moves_cursor_ && offset_; }
  void move_to(std::uint64_t offset);
  /// It has been sent again.
  void restart(std::shared_ptr<MountedFile> file);
  void give_up(int error) { error_ = error; }

  [[nodiscard]] std::string_view kind() const override;
  [[nodiscard]] std::string save(Saver& saver) const override;

 private:
  /// Null once it is answered. Until then the file stays open, and keeps its flock(2).
  std::shared_ptr<MountedFile> file_;
  std::size_t size_;
  Offset offset_;
  bool moves_cursor_;
  std::shared_ptr<WriteSource> source_;
  int error_ = 0;
  calls::Operation operation_;
  std::uint32_t refusals_ = 0;
};

/// An image's unanswered writes on mounts, and the other changes there that are *abandoned*: their
/// thread has ended, but a call cannot be taken back.
///
/// On Linux a thread's change is over by the time that the thread is. So here the image's later
/// calls to that server wait for an abandoned one, and the end of a process waits for its writes.
class PendingChanges {
 public:
  explicit PendingChanges(outside::Outside& outside) : outside_(outside) {}

  /// `device` is that of the server's mounts. It is abandoned once nobody else holds `write`.
  void add(CallId call, std::uint64_t device, int process, std::shared_ptr<PendingWrite> write);
  /// Takes over the unanswered changes of a system call that will not be run again.
  void adopt(Memo& memo);
  /// Acts on the answers that have come. The questions below are as of the last time.
  void reap();

  [[nodiscard]] bool has_abandoned() const;
  [[nodiscard]] bool has_abandoned(std::uint64_t device) const;
  [[nodiscard]] std::vector<CallId> abandoned() const;
  [[nodiscard]] bool has_writes() const;
  [[nodiscard]] bool has_writes_by(int process) const;
  [[nodiscard]] bool will_move_cursor_of(const MountedFile& file) const;

  void save(SavedVfs& saved, Saver& saver) const;
  Result<> restore(const SavedVfs& saved, Restorer& restorer);

 private:
  struct Change {
    CallId call;
    std::uint64_t device = 0;
    /// These two are set only for a write.
    int process = 0;
    std::shared_ptr<PendingWrite> write;

    [[nodiscard]] bool is_abandoned() const { return write.use_count() <= 1; }
  };

  outside::Outside& outside_;
  /// Oldest first.
  std::vector<Change> changes_;
};

}  // namespace perdure::files
