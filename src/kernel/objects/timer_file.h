#pragma once

#include "files/file.h"
#include "files/saving.h"
#include "kernel/objects/edge_source.h"
#include "kernel/time/countdown.h"

namespace perdure::kernel {

class System;

/// timerfd_create(2). It is in System::timer_files while it exists.
class TimerFile final : public files::File, public EdgeSource {
 public:
  static void add_kind(files::Restorer& restorer, System& system);

  /// `flags` may hold O_NONBLOCK.
  TimerFile(System& system, clockid_t clock, int flags);
  ~TimerFile() override;

  [[nodiscard]] clockid_t clock() const { return clock_; }
  [[nodiscard]] const Countdown& countdown() const { return countdown_; }
  /// `is_cancellable` is TFD_TIMER_CANCEL_ON_SET: a jump of the wall clock fails the next read.
  void set(Countdown countdown, bool is_cancellable);

  Result<std::string> read(files::Memo& memo, std::size_t size, files::Offset at) override;
  int poll() override;
  [[nodiscard]] std::uint64_t changes() const override;
  [[nodiscard]] std::string_view kind() const override { return "timerfd"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  [[nodiscard]] bool is_due() const;
  [[nodiscard]] bool is_cancelled() const;

  System& system_;
  clockid_t clock_;
  /// Only a read moves it past its expiries.
  Countdown countdown_;
  /// Of the wall clock, if it is cancellable.
  std::optional<Duration> watched_offset_;
  /// Reads and settings.
  std::uint64_t uses_ = 0;
};

}  // namespace perdure::kernel
