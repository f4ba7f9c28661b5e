#pragma once

#include <functional>
#include <string>

#include "outside/host.h"
#include "process/calls/call_table.h"
#include "process/calls/lock_keeper.h"
#include "process/history/checkpoint_writer.h"
#include "process/life/facilities.h"
#include "process/log/tape.h"
#include "process/pins/pinned_files.h"

namespace perdure::process {

/// What a process learns of its node without a call, and the host files that it has pinned. Each
/// reading is on the tape.
class LoggedHost final : public outside::Host {
 public:
  struct Events {
    std::function<std::uint64_t()> resident_bytes;
    /// The host has failed it, and nothing that the program does next may count.
    std::function<void(std::string)> on_lost;
    std::function<Duration(Duration)> time_frozen;
  };

  LoggedHost(Snapshots* snapshots, const History& history, Tape& tape,
             const LockKeeper& lock_keeper, Events events)
      : snapshots_(snapshots),
        history_(history),
        tape_(tape),
        lock_keeper_(lock_keeper),
        events_(std::move(events)) {}

  /// `files` are those that the image and the log name.
  void restore(PinnedFiles files) { files_ = std::move(files); }
  /// Names the files that the draft's snapshot, the spec or a call uses, and lets go of the rest.
  void save(const CallTable& table, Image& image, CheckpointWriter::Draft& draft);
  [[nodiscard]] PinnedFiles& files() { return files_; }
  [[nodiscard]] std::optional<PageWait> page_wait() const;

  std::uint64_t read_resident_bytes() override;
  Duration read_time_frozen(Duration span) override;
  std::string read_random(std::size_t count) override;
  std::string observe(const std::function<std::string()>& look) override;
  bool read_lease_is_fresh(const std::string& server, std::uint64_t token) override;
  [[nodiscard]] image::PinnedFile pinned(FileId file) const override;
  Result<> pin_snapshot(FileId file, std::uint64_t size, const std::string& server,
                        const calls::Capability& capability) override;

 private:
  /// The next input comes from the host, and not from the log.
  bool is_fresh();

  Snapshots* snapshots_;
  const History& history_;
  Tape& tape_;
  const LockKeeper& lock_keeper_;
  Events events_;
  PinnedFiles files_;
};

}  // namespace perdure::process
