#pragma once

#include <optional>
#include <string>

#include "kernel/records.h"
#include "stub/abi.h"

namespace perdure::kernel {

class System;

/// The calls of perdure_start that a stub has answered by itself, with the numbers that it was told
/// the calls would get. Each is then served as a step of its own, just as if it had trapped, which
/// is what it does in a replay. So the log cannot tell, and none of this is saved.
class KeptStarts {
 public:
  /// A program that never starts a call need not have its descriptors searched.
  void on_trapped_start() { is_wanted_ = true; }
  /// `next_call` is as outside::LoanTerms has it.
  [[nodiscard]] stub::StartTerms terms(System& system, const Process& process, CallId next_call);

  /// As Lender::report gives them. They may be anything.
  void set_next(std::string_view bytes);
  /// The oldest that has yet to be served.
  [[nodiscard]] const std::optional<stub::KeptStart>& next() const { return next_; }
  /// The thread's registers, as far as they mattered when it made that call.
  [[nodiscard]] guest::Registers registers() const;
  /// Loses the image if the calls do not start as the stub said.
  void serve_next(System& system, Thread& thread);

 private:
  bool is_wanted_ = false;
  /// Which descriptors were handles, in which process, as of DescriptorTable::changes.
  stub::StartTerms terms_{};
  int process_ = 0;
  std::uint64_t descriptor_changes_ = 0;

  std::optional<stub::KeptStart> next_;
  /// Its requests and their bytes.
  std::string_view copies_;
};

}  // namespace perdure::kernel
