#pragma once

#include "files/systems/host_locks.h"
#include "files/tree/file_system.h"
#include "files/tree/services.h"

namespace perdure::files {

/// The host's files, read-only. Each operation is one query, and an open pins the file's content.
class HostSystem final : public FileSystem {
 public:
  explicit HostSystem(Services& services);

  void add_kinds(Restorer& restorer);
  [[nodiscard]] HostLocks& locks() { return locks_; }

  Result<Status> stat(Place& place) override;
  Result<FileRef> open(Place& place, int flags, std::uint32_t mode) override;
  Result<Space> space(Memo& memo) override;
  [[nodiscard]] bool holds_objects() const override { return true; }
  Result<> access(Place& place, int mode) override;
  Result<std::string> read_link(Place& place) override;

 private:
  Result<const outside::Answer*> ask(Place& place, std::uint32_t query, int argument = 0);
  /// ENOLCK if a writer may have removed that path in a lock's gap.
  Result<> allow_missing(Memo& memo, const std::string& path, bool is_opened);

  Services& services_;
  HostLocks locks_;
};

/// The one file that was uploaded, at the path that it had.
class ExecutableSystem final : public FileSystem {
 public:
  explicit ExecutableSystem(Services& services) : services_(services) {}

  [[nodiscard]] FileRef open_executable(int flags) const;

  Result<Status> stat(Place& place) override;
  Result<FileRef> open(Place& place, int flags, std::uint32_t mode) override;
  Result<Space> space(Memo& memo) override;

 private:
  [[nodiscard]] Status status() const;

  Services& services_;
};

/// The symbolic link by which an uploaded script was named, so that any node has it.
class ScriptLinkSystem final : public FileSystem {
 public:
  explicit ScriptLinkSystem(const outside::Spec& spec) : spec_(spec) {}

  Result<Status> stat(Place& place) override;
  Result<FileRef> open(Place& place, int flags, std::uint32_t mode) override;
  Result<Space> space(Memo& memo) override;
  Result<std::string> read_link(Place& place) override;

 private:
  const outside::Spec& spec_;
};

}  // namespace perdure::files
