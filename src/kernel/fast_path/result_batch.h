#pragma once

#include <string>
#include <vector>

#include "kernel/syscall.h"
#include "perdure/perdure.h"

namespace perdure::kernel {

/// For a request of the calling process. A take whose message has been let go of fails instead.
[[nodiscard]] const outside::Answer* answer_to_give(const Syscall& call, CallId id);

/// Lays out calls' results as perdure.h gives them. None is used up until `deliver` succeeds.
class ResultBatch {
 public:
  /// Their strings go into the program's `buffer`.
  ResultBatch(const Syscall& call, Address buffer, std::size_t buffer_size)
      : call_(call), buffer_(buffer), buffer_size_(buffer_size) {}

  /// Adds one of Requests::ready, unless its strings do not fit.
  [[nodiscard]] bool add(CallId id);
  [[nodiscard]] std::size_t size() const { return results_.size(); }

  /// Writes them to the program, and uses none up.
  Result<> show(Address results) const;
  Result<> deliver(Address results);
  /// After `add` has failed: ERANGE, having told the program what size of buffer it needs.
  [[nodiscard]] std::unexpected<Error> refuse(CallId id, Address result) const;

 private:
  void describe(perdure_result& result, const outside::Answer& answer);
  [[nodiscard]] perdure_bytes place(const std::string& bytes);

  const Syscall& call_;
  Address buffer_;
  std::size_t buffer_size_;
  std::vector<perdure_result> results_;
  std::string bytes_;
  int lowest_descriptor_ = 0;
};

}  // namespace perdure::kernel
