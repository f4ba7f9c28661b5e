#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "guest/host/launcher.h"
#include "kernel/kernel.h"
#include "net/loop.h"
#include "tests/base/scratch_folder.h"
#include "tests/kernel/timed_outside.h"

namespace perdure::testing {

/// The path of one of programs/.
std::string program(std::string_view name);

struct Outcome {
  int status = 0;
  std::string output;

  bool operator==(const Outcome&) const = default;
  friend std::ostream& operator<<(std::ostream& out, const Outcome& outcome) {
    return out << "status " << outcome.status << ", output:\n" << outcome.output;
  }
};

/// What the command does on the host's own kernel.
Outcome run_natively(const std::vector<std::string>& command);

/// Plays the owner of one Kernel. Its working folder is a mount of `folder`.
class Run : private image::Source {
 public:
  explicit Run(const std::vector<std::string>& command);

  /// Runs until the program ends or is lost, or nothing more can happen.
  kernel::Kernel::State advance();
  /// The same, for a program that must end.
  Outcome finish();
  /// Saves the kernel, destroys it, and carries on with a restored one.
  void crash();
  /// Runs under an old emulation until the program sleeps, and then converts it and crashes.
  void convert_when_asleep(std::uint32_t version);
  [[nodiscard]] std::string stream(std::string_view name) {
    return outside.streams[std::string(name)];
  }

  ScratchFolder folder;
  TimedOutside outside;
  /// It may be changed until the first `advance`, like the next four.
  outside::Spec spec;
  ProcessId id{};
  perdure::outside::Emulation emulation;
  /// Crashes at every Nth chance. 0 for never.
  std::size_t crash_every = 0;
  /// Interrupts a program that computes for long, lets time pass, and pre-empts it.
  bool preempts = false;
  /// Only interrupts each run after so long, as a checkpoint would.
  std::optional<Duration> interrupt_after;
  /// The most that the kernel's own state has taken at a crash, leaving out blobs.
  std::size_t saved_bytes_max = 0;
  /// If not, `advance` stops where only a sleep or a timeout could end a wait.
  bool lets_time_pass = true;
  /// The fingerprint of each trap so far.
  std::vector<std::uint64_t> traps;
  /// How often the program has been let run.
  std::size_t runs = 0;
  /// If set, `advance` stops once this is true of a program that is ready to run.
  std::function<bool()> is_done;
  /// If set, it is called each millisecond of a doze. The kernel is then roused if it returns true.
  std::function<bool()> on_dozing;

  [[nodiscard]] kernel::Kernel& kernel() { return *kernel_; }
  /// Lets the kernel hear from the host.
  void await_stop();

 private:
  /// A kernel may be built after its Outside has gone, so `make` gets one that it cannot read.
  void adopt(const std::function<Result<std::unique_ptr<kernel::Kernel>>(outside::Outside&)>& make);
  void execute();
  void watch_for_doze();
  void crash_if_due();

  Result<std::string> blob(BlobId id) override;
  Result<image::PinnedFile> file(FileId id) override;

  struct alignas(4096) Page {
    outside::Outside outside;
  };

  net::Loop loop_;
  std::unique_ptr<Page> page_ = std::make_unique<Page>(Page{outside});
  std::unique_ptr<guest::Launcher> launcher_ = guest::Launcher::create().value();
  std::unique_ptr<kernel::Kernel> kernel_;
  /// Only what the last snapshot reaches.
  std::map<BlobId, std::string> blobs_;
  std::set<FileId> files_;
  std::size_t chances_ = 0;
  Hold doze_timer_;
};

}  // namespace perdure::testing
