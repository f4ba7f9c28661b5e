#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "guest/cpu/cpu_model.h"
#include "guest/cpu/processor.h"
#include "guest/host/launcher.h"
#include "guest/memory/memory.h"
#include "image/snapshot.h"

namespace perdure::guest {

struct HostOptions {
  /// Whom the host process runs as when the node is root. In place of root it runs as nobody.
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  /// The trace socket, or -1. The host process takes a copy, so the caller may close its own.
  int trace = -1;
};

/// What an address space holds of the host's memory, with the pages of its files.
struct Residence {
  std::uint64_t bytes = 0;
  /// Those of files and of shared memory.
  std::uint64_t shared_bytes = 0;
  /// In this life.
  std::uint64_t peak_bytes = 0;
};

/// One address space, with its first processor: a host process under the stub. Use it from one
/// thread at a time.
///
/// It can become lost during any call. A caller that has read or written its memory must check
/// `lost` before it lets the outcome have any effect.
class AddressSpace : public Processor {
 public:
  /// These two block, and leave the registers zeroed. A new address space is empty. One that joins
  /// an image must be given that image's `cpu`.
  static Result<std::unique_ptr<AddressSpace>> create(
      Launcher& launcher, const HostOptions& options,
      const CpuModel& cpu = CpuModel::of_this_machine());
  /// ENOTSUP, naming the feature, if this machine's CPU cannot stand in for the saved one.
  static Result<std::unique_ptr<AddressSpace>> restore(Launcher& launcher,
                                                       const HostOptions& options,
                                                       std::string_view saved,
                                                       image::Source& source);
  /// Kills the host process.
  ~AddressSpace();

  /// Readable when `listen` has something to do, which includes being lost while stopped.
  [[nodiscard]] int wake_fd() const;
  /// Never blocks. Hears from one processor.
  void listen();
  /// That, and `take_stop`.
  [[nodiscard]] std::optional<Stop> poll();

  /// The cause, once it is lost. Any other call is then harmless.
  [[nodiscard]] const std::optional<Error>& lost() const;

  // The rest of this block is for while the first processor is stopped. `save` and `fork` need
  // them all to be.

  [[nodiscard]] Memory& memory() { return memory_; }
  /// One more, which runs beside the others and must not outlive this. A failure leaves it lost.
  [[nodiscard]] Result<std::unique_ptr<Processor>> add_processor();
  /// Returns the small state, and puts the pages written since the last save into `snapshot`.
  /// Several address spaces may share one snapshot. A failure leaves it lost.
  [[nodiscard]] Result<std::string> save(image::Snapshot& snapshot);
  [[nodiscard]] static std::uint32_t saved_version();
  /// A new address space with the same memory, registers and CPU. It blocks while every touched
  /// page is copied. A failure is the host's doing, and replay would not repeat it.
  Result<std::unique_ptr<AddressSpace>> fork(Launcher& launcher, const HostOptions& options,
                                             const FileFinder& find_file);

  [[nodiscard]] const CpuModel& cpu() const { return cpu_; }
  [[nodiscard]] int host_pid() const;
  [[nodiscard]] Duration host_cpu_time() const;
  /// Its own pages in the host's memory, without the files that it shares with other processes.
  [[nodiscard]] std::uint64_t resident_bytes() const;
  /// Those, and the ones that a restore has yet to bring in.
  [[nodiscard]] std::uint64_t used_bytes() const;
  [[nodiscard]] Residence residence() const;

 private:
  AddressSpace(std::unique_ptr<HostProcess> host, CpuModel cpu);

  std::unique_ptr<HostProcess> host_;
  CpuModel cpu_;
  Memory memory_;
};

}  // namespace perdure::guest
