#pragma once

#include <memory>

#include "kernel/kernel.h"
#include "kernel/system.h"

namespace perdure::kernel {

/// Moves a System between the states of a Kernel. A subclass runs its threads on the host.
class HostedKernel : public Kernel {
 public:
  HostedKernel(guest::Launcher& launcher, outside::Outside& outside, const outside::Spec& spec)
      : system_(launcher, outside, spec) {}

  /// Asking whether it is lost records the cause, which nobody can see.
  [[nodiscard]] System& system() const { return system_; }

  void attach(io::Loop& loop, Task on_stop) override;
  [[nodiscard]] State state() const override;
  void signal(int number) override;
  void limit_memory(std::uint64_t bytes) override { system_.limit_memory(bytes); }
  [[nodiscard]] outside::Emulation emulation() const override { return system_.emulation(); }
  void convert() override { system_.convert(); }
  [[nodiscard]] Result<std::string> save(image::Snapshot& snapshot) override;
  [[nodiscard]] std::vector<guest::PageKeeper*> page_keepers() override;
  [[nodiscard]] Ending ending() const override;
  [[nodiscard]] std::vector<std::string> servers_with_locks() const override;
  [[nodiscard]] std::uint64_t lock_token(const std::string& server) const override;
  bool on_lease_ended(const std::string& server, std::uint64_t token) override;
  [[nodiscard]] bool holds_host_locks() const override;
  [[nodiscard]] int early_status() const override {
    return system_.aftermath ? system_.aftermath->ending.status : 0;
  }
  [[nodiscard]] bool is_ending() const override { return system_.ending.has_value(); }
  [[nodiscard]] bool has_untold_failure() const override {
    return system_.vfs().has_untold_failure();
  }
  [[nodiscard]] bool has_dropped_bytes() const override {
    return system_.lines().has_dropped_bytes();
  }
  [[nodiscard]] bool has_cut_stream() const override { return system_.lines().has_cut_stream(); }
  [[nodiscard]] Stance stance() const override;
  [[nodiscard]] std::string name_leftovers() const override {
    return system_.vfs().name_leftovers();
  }
  [[nodiscard]] bool has_private_files() const override {
    return system_.vfs().has_private_files();
  }
  [[nodiscard]] std::uint64_t weigh_leftovers() const override {
    return system_.vfs().weigh_leftovers();
  }
  void pack_leftovers(std::string& archive, std::uint64_t size) const override {
    system_.vfs().pack_leftovers(archive, size);
  }
  [[nodiscard]] bool has_untaken_signal() const override;
  [[nodiscard]] Duration host_cpu_time() const override { return system_.host_cpu_time(); }
  [[nodiscard]] int host_pid() const override;
  [[nodiscard]] std::uint64_t resident_bytes() const override;
  [[nodiscard]] std::vector<ThreadInfo> threads() const override { return threads_of(system_); }
  [[nodiscard]] HandlePaths handle_paths() const override { return handle_paths_of(system_); }

 protected:
  /// Of one that is neither lost nor ended.
  [[nodiscard]] virtual State activity() const = 0;
  /// The space may have news. True if a thread has stopped.
  virtual bool hear_from(Space& space) = 0;

  [[nodiscard]] io::Loop& loop() const { return *loop_; }
  void watch(Space& space);
  /// Calls `on_stop` from the loop.
  void announce();
  void announce_any_loss();

  [[nodiscard]] std::uint64_t fingerprint(const guest::Stop& trap, Thread& thread) const;
  /// Takes in why the thread has stopped on that processor.
  void accept(const guest::Stop& stop, Thread& thread, guest::Processor& processor);
  /// Serves whatever can be served.
  void advance();

 private:
  void on_readable(Space& space);
  void call_on_stop() const;

  mutable System system_;
  io::Loop* loop_ = nullptr;
  std::shared_ptr<Task> on_stop_;
  bool drained_ = false;
  bool loss_announced_ = false;
  Lifetime lifetime_;
};

/// Runs one thread at a time, so that a replay can repeat what they do.
[[nodiscard]] std::unique_ptr<HostedKernel> make_serial_kernel(guest::Launcher& launcher,
                                                               outside::Outside& outside,
                                                               const outside::Spec& spec);
/// Runs all that can run at once. Nothing can repeat that.
[[nodiscard]] std::unique_ptr<HostedKernel> make_parallel_kernel(guest::Launcher& launcher,
                                                                 outside::Outside& outside,
                                                                 const outside::Spec& spec);

}  // namespace perdure::kernel
