#pragma once

#include "files/tree/file_system.h"
#include "files/tree/services.h"

namespace perdure::files {

/// The trees that `run --bundle` uploaded, read-only. Their archive is pinned, so nothing here
/// blocks or is logged, and nothing of it is kept in memory.
class BundleSystem final : public FileSystem {
 public:
  explicit BundleSystem(Services& services) : services_(services) {}

  void add_kind(Restorer& restorer);

  Result<Status> stat(Place& place) override;
  Result<FileRef> open(Place& place, int flags, std::uint32_t mode) override;
  Result<Space> space(Memo& memo) override;
  Result<> access(Place& place, int mode) override;
  Result<std::string> read_link(Place& place) override;

 private:
  [[nodiscard]] Result<outside::BundleEntry> find(Place& place) const;

  Services& services_;
};

}  // namespace perdure::files
