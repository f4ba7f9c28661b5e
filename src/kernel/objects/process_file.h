#pragma once

#include "files/file.h"
#include "files/saving.h"
#include "kernel/syscall.h"

namespace perdure::kernel {

/// pidfd_open(2). It is readable once its process has ended.
class ProcessFile final : public files::File {
 public:
  static void add_kind(files::Restorer& restorer, System& system);
  /// The ID of the process that a descriptor stands for, or EBADF.
  [[nodiscard]] static Result<int> process_behind(const Syscall& call, int descriptor);

  /// `flags` may hold O_NONBLOCK.
  ProcessFile(System& system, int process, int flags)
      : File(O_RDWR | (flags & O_NONBLOCK)), system_(system), process_(process) {}

  int poll() override;
  /// It becomes ready only once.
  [[nodiscard]] std::optional<std::uint64_t> edges(int) const override { return 0; }
  [[nodiscard]] std::string_view kind() const override { return "pidfd"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  System& system_;
  /// No ID is ever reused.
  int process_;
};

}  // namespace perdure::kernel
