#pragma once

#include "files/file.h"
#include "files/saving.h"
#include "kernel/signals/signal_set.h"

namespace perdure::kernel {

class System;

/// signalfd(2). It gives the pending signals of whichever thread reads or polls it.
class SignalFile final : public files::File {
 public:
  static void add_kind(files::Restorer& restorer, System& system);

  /// `flags` may hold O_NONBLOCK.
  SignalFile(System& system, SignalSet wanted, int flags)
      : File(O_RDWR | (flags & O_NONBLOCK)), system_(system), wanted_(wanted) {}

  void set_wanted(SignalSet wanted) { wanted_ = wanted; }

  Result<std::string> read(files::Memo& memo, std::size_t size, files::Offset at) override;
  int poll() override;
  [[nodiscard]] std::optional<std::uint64_t> edges(int) const override;
  [[nodiscard]] std::string_view kind() const override { return "signalfd"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  System& system_;
  SignalSet wanted_;
  std::uint64_t reads_ = 0;
};

}  // namespace perdure::kernel
