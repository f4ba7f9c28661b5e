#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "base/time.h"
#include "guest/code/trapped_instructions.h"
#include "guest/host/command_queue.h"
#include "guest/host/doorbell.h"
#include "guest/host/host_thread.h"
#include "guest/host/launcher.h"
#include "guest/memory/lazy_mappings.h"
#include "image/pages.h"
#include "stub/abi.h"

namespace perdure::guest {

struct HostOptions;

/// The node's end of one stub: its process, its doorbell and its threads.
///
/// The first thread changes the process's memory map, so that must be stopped for any use of the
/// memory. Others may run meanwhile.
///
/// Any failure makes it lost for good: the process is killed, `wake_fd` becomes readable, and
/// every later call does nothing or fails with ESRCH.
class HostProcess {
 public:
  /// Blocks until the stub has shut itself in and made its first stop.
  static Result<std::unique_ptr<HostProcess>> start(Launcher& launcher, const HostOptions& options);
  ~HostProcess();

  /// For the stub's next turn.
  void queue(const stub::Command& command);
  /// The same, for a command that maps a file.
  void queue(const stub::Command& command, FileId id, const image::PinnedFile& file);
  /// Waits, for a bounded time, until the stub has run what is queued.
  Result<> flush();

  [[nodiscard]] HostThread& first_thread() const { return *threads_.front(); }
  /// Waits, for a bounded time, for its first stop. It lasts as long as the process.
  Result<HostThread*> add_thread();

  void resume(HostThread& thread, const stub::Registers& registers);
  void interrupt(HostThread& thread);
  /// Never blocks. Hears of one stop, of any thread.
  void listen();
  /// Listens, for a bounded time, until this one has stopped.
  Result<> await_stop(HostThread& thread);
  /// True once after each resume, when the program's stop has been heard of.
  [[nodiscard]] bool take_stop(HostThread& thread);
  [[nodiscard]] TrappedInstructions& instructions() { return instructions_; }
  [[nodiscard]] LazyMappings& lazy_mappings() { return lazy_mappings_; }

  /// The bytes of `ranges` lie end to end. The caller has checked that the pages allow it.
  Result<> read(std::span<const image::Range> ranges, char* into);
  Result<> write(std::span<const image::Range> ranges, const char* from);
  /// Shortcuts for a few bytes that no other process can reach, which save a system call. They may
  /// refuse. The first looks among the stub's excerpts. The second leaves it to the stub's next
  /// turn, or to `flush`.
  [[nodiscard]] bool read_excerpt(image::Address address, std::span<char> into) const;
  [[nodiscard]] bool write_soon(image::Address address, std::string_view bytes);

  /// A copy of one of the stub's descriptors.
  Result<Fd> borrow(int descriptor);

  /// Keeps the first cause. Returns it with the code ESRCH.
  std::unexpected<Error> lose(Error cause);
  std::unexpected<Error> lose_to_tampering() {
    return lose({EPROTO, "the program has tampered with its stub"});
  }
  [[nodiscard]] const std::optional<Error>& lost() const { return lost_; }

  [[nodiscard]] int wake_fd() const { return doorbell_.fd(); }
  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] CodeSurveys& surveys() { return launcher_.surveys(); }
  [[nodiscard]] std::shared_ptr<const CodeSurvey> survey_of(FileId id,
                                                            const image::PinnedFile& file) {
    return launcher_.surveys().of(id, file);
  }

 private:
  HostProcess(Launcher& launcher, pid_t pid, std::unique_ptr<HostThread> first);
  Result<> fetch_doorbell(int channel);
  void append(const stub::Command& command, int file,
              const std::shared_ptr<image::LazyFile>& lazy = nullptr);
  void add_command(const stub::Command& command, int file);
  Result<> send_commands();
  Result<> await_stop(HostThread& thread, Duration patience);
  [[nodiscard]] Error cause_of_exit() const;
  template <typename Transfer>
  Result<> transfer(Transfer call, std::span<const image::Range> ranges, char* bytes);

  Launcher& launcher_;
  pid_t pid_;
  Doorbell doorbell_{Fd()};
  std::vector<std::unique_ptr<HostThread>> threads_;
  bool may_start_thread_ = false;
  CommandQueue commands_;
  TrappedInstructions instructions_{[this](const stub::Command& command) { append(command, -1); }};
  LazyMappings lazy_mappings_{*this, std::bind_front(&HostProcess::add_command, this)};
  std::optional<Error> lost_;
};

}  // namespace perdure::guest
