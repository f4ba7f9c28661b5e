#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "files/file.h"
#include "files/saving.h"
#include "kernel/objects/edge_source.h"

namespace perdure::files {
class WriteSource;
}

namespace perdure::kernel {

/// What a pipe holds at first, and the most that F_SETPIPE_SZ allows. Both are Linux's.
inline constexpr std::size_t pipe_bytes_default = 64 << 10;
inline constexpr std::size_t pipe_bytes_max = 1 << 20;
/// For all the pipes of an image, since they are in the node's own memory: else ENFILE or EPERM.
inline constexpr std::uint64_t all_pipes_bytes_max = 256 << 20;

class Pipe;
class SavedPipe;
class Syscall;
class System;

/// What an image keeps about all its pipes. They see to it themselves, so it is not saved.
struct Pipes {
  System* system = nullptr;
  std::uint64_t capacity = 0;
  /// The named pipes that are open, by inode.
  std::map<std::uint64_t, Pipe*> named;
};

/// One end of a pipe.
class PipeEnd final : public files::File, public EdgeSource {
 public:
  /// The end to read, and the end to write. `flags` may hold O_NONBLOCK.
  static Result<std::pair<files::FileRef, files::FileRef>> make_pipe(const Syscall& call,
                                                                     int flags);
  /// open(2) of a named pipe. It waits for the other end, as fifo(7) says.
  static Result<files::FileRef> open_named(const Syscall& call, const files::FileRef& node,
                                           int flags);
  static void add_kinds(files::Restorer& restorer, Pipes& pipes);

  PipeEnd(std::shared_ptr<Pipe> pipe, int flags);
  ~PipeEnd() override;

  /// Another end of the same pipe, with flags of its own.
  [[nodiscard]] files::FileRef reopen(int flags) const;

  [[nodiscard]] std::size_t capacity() const;
  [[nodiscard]] const SavedPipe& state() const;
  /// F_SETPIPE_SZ, which rounds up to a power of two.
  Result<> set_capacity(std::size_t size);

  [[nodiscard]] bool shares_pipe_with(const PipeEnd& other) const { return pipe_ == other.pipe_; }
  /// What `read` would give, without taking it.
  [[nodiscard]] Result<std::string> peek(std::size_t size) const;

  /// For a write on a mount of what `peek` gave. Readers block for as long as the result lives, as
  /// they do on the lock that Linux holds during a splice(2).
  [[nodiscard]] std::shared_ptr<files::WriteSource> hold() const;

  Result<std::string> read(files::Memo& memo, std::size_t size, files::Offset at) override;
  Result<std::size_t> write(files::Memo& memo, std::string_view bytes, files::Offset at) override;
  Result<files::Status> stat(files::Memo& memo) override;
  Result<> change(files::Memo& memo, const files::Change& change) override;
  int poll() override;
  [[nodiscard]] std::optional<std::uint64_t> edges(int events) const override;
  Result<std::uint64_t> bytes_ready(files::Memo& memo) override;
  [[nodiscard]] std::uint64_t changes() const override;
  [[nodiscard]] std::string name() const override;
  [[nodiscard]] std::string_view kind() const override { return "pipe-end"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  /// For an end that is new, and not restored.
  static std::shared_ptr<PipeEnd> open(const std::shared_ptr<Pipe>& pipe, int flags);
  /// True if the other end is open, or has been since this one was.
  [[nodiscard]] bool has_met_peer() const;

  std::shared_ptr<Pipe> pipe_;
  /// Of a named pipe: the file in the tree, whose status it shows.
  files::FileRef node_;
  /// The other ends that had come and gone before this one was opened.
  std::uint64_t peers_missed_ = 0;
};

}  // namespace perdure::kernel
