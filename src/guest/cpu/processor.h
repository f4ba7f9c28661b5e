#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "guest/code/random_sites.h"
#include "guest/cpu/cpu_model.h"
#include "guest/cpu/vector_area.h"
#include "guest/memory/memory.h"
#include "stub/abi.h"
#include "stub/note.h"

namespace perdure::guest {

class HostThread;
struct XsaveInstruction;

/// General registers, with the fs and gs bases. Plain bytes, fit to be saved as they are.
using Registers = stub::Registers;

/// Why the program is no longer running.
struct Stop {
  enum class Kind {
    /// The number is in `rax`, and `rip` is past the instruction. Put the result in `rax`.
    /// A 32-bit call (int 0x80) has the number -1.
    system_call,
    timestamp,    ///< It is about to run rdtsc or rdtscp. Call `answer_timestamp`.
    random,       ///< It is about to run rdrand or rdseed. Call `answer_random`.
    fault,        ///< By its own doing. The fields below are those of Linux's siginfo.
    interrupted,  ///< Between two instructions.
    lost,         ///< The host killed it or ran short. Drop the watch on `wake_fd`.
  };

  Kind kind = Kind::lost;
  int signal = 0;
  int code = 0;
  Address address = 0;
  /// Of a system call that the stub has dozed in: the running time at which it was made, if its
  /// timeout counts from then. Otherwise 0. It may be anything.
  std::int64_t began_at_ns = 0;
  /// Of a fault: REG_TRAPNO and REG_ERR.
  std::uint32_t trap_number = 0;
  std::uint32_t trap_error = 0;
};

/// Runs a program in an AddressSpace: one of the host process's threads.
///
/// It starts stopped, and runs only from `resume` to the next Stop. The program's threads take
/// turns on it by swapping registers, which therefore are the owner's to save.
class Processor {
 public:
  /// It only keeps the references.
  Processor(HostProcess& host, HostThread& thread, Memory& memory, const CpuModel& cpu,
            VectorArea vectors);
  Processor(const Processor&) = delete;
  Processor& operator=(const Processor&) = delete;
  ~Processor() = default;

  void resume();
  /// Brings on a Stop soon, of any kind: at once if it dozes. Does nothing unless it is running.
  void interrupt();
  /// The same, and waits for it, for a bounded time. It must be running.
  [[nodiscard]] Stop halt();
  /// Keeps it from dozing in this run. If it dozes already, it has now rung.
  void rouse();
  /// Has it stop at its next fresh reading of a clock.
  void stop_at_next_reading();
  /// The number of the system call in which it dozes.
  [[nodiscard]] std::optional<std::uint64_t> dozes_in() const;
  /// The address space has heard something for `take_stop`. Any use of its memory may bring that.
  [[nodiscard]] bool has_rung() const;
  /// Empty if nothing has happened that concerns the caller.
  [[nodiscard]] std::optional<Stop> take_stop();

  [[nodiscard]] bool running() const;
  /// The stub has taken output in this run.
  [[nodiscard]] bool holds_output() const;
  /// The program can write to these at any time.
  [[nodiscard]] stub::ProbeCounters& probe_counters() const;

  // The rest is for while it is stopped.

  /// Changes take effect at `resume`. The bases must be below 2^47.
  [[nodiscard]] Registers& registers() { return registers_; }
  /// The x87, SSE and AVX registers as a Linux signal frame holds them: a standard XSAVE area with
  /// its closing magic number. It has the layout of the program's CpuModel.
  [[nodiscard]] std::string vector_state() const { return vectors_.get(); }
  /// EINVAL if the CPU would refuse it, so it may come from the program's own signal frame.
  Result<> set_vector_state(std::string_view state) { return vectors_.set(state); }
  /// As at the start of a program or a signal handler.
  void reset_vector_state() { vectors_.reset(); }
  /// Completes the instruction of a `timestamp` stop.
  void answer_timestamp(std::uint64_t ticks);
  void answer_random(std::uint64_t number) { draw_.perform(registers_, number); }
  /// Lets the stub move the end of this brk(2) heap in the next run, and says where it then is.
  void lend_heap(Range heap, Address room_end = 0);
  [[nodiscard]] Address heap_end() const;
  /// Lets the stub answer some calls in the next run: from `replay` if that has any, else afresh.
  void lend(stub::Loan loan, std::span<const stub::Note> replay);
  /// Gives the records of the last run, which may hold anything.
  [[nodiscard]] std::string end_loan();

 protected:
  [[nodiscard]] const VectorArea& vectors() const { return vectors_; }

 private:
  std::optional<Stop> explain_stop();
  std::optional<Stop> explain_protection_fault();
  std::optional<Stop> explain_illegal_instruction();
  std::optional<Stop> perform(const XsaveInstruction& instruction);
  [[nodiscard]] std::string next_code();
  [[nodiscard]] Stop as_fault() const;
  std::optional<Stop> go_on();

  HostProcess& host_;
  HostThread& thread_;
  Memory& memory_;
  const CpuModel& cpu_;
  VectorArea vectors_;
  Registers registers_{};
  /// The address of the last stop, if the host lacked a page there.
  std::optional<Address> unsupplied_;
  bool interrupt_wanted_ = false;
  bool timestamp_has_core_ = false;
  RandomDraw draw_;
};

}  // namespace perdure::guest
