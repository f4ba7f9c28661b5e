#pragma once

#include "outside/messages.h"
#include "process/calls/logged_calls.h"
#include "process/claims/takes.h"

namespace perdure::process {

/// Answers the kernel's questions about messages from the call table, and passes its news of them
/// to Takes.
class LoggedMessages final : public outside::Messages {
 public:
  LoggedMessages(LoggedCalls& calls, Takes& takes) : calls_(calls), takes_(takes) {}

  [[nodiscard]] bool is_take(CallId id) const override;
  [[nodiscard]] bool is_immediate_dequeue(CallId id) const override;
  [[nodiscard]] bool has_same_server(CallId id, HandleId handle) const override;
  void note_peek(CallId id) override;
  void expect_work_on(CallId id) override;
  void expect_late_writes(HandleId handle) override;
  void keep_messages(HandleId handle) override;
  [[nodiscard]] bool keeps_for(HandleId closed, HandleId queue) const override;
  [[nodiscard]] std::vector<CallId> waits_for_kept(HandleId closed) const override;
  void return_kept(HandleId closed) override;
  bool review_kept(HandleId handle, bool is_over) override;
  bool take_change() override;

 private:
  LoggedCalls& calls_;
  Takes& takes_;
};

}  // namespace perdure::process
