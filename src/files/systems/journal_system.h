#pragma once

#include "files/tree/file_system.h"
#include "files/tree/services.h"

namespace perdure::files {

inline constexpr std::string_view journal_folder = "/perdure/journal";

/// The process's journals, as append-only files in one folder.
class JournalSystem final : public FileSystem {
 public:
  explicit JournalSystem(Services& services) : services_(services) {}

  void add_kinds(Restorer& restorer);

  Result<Status> stat(Place& place) override;
  Result<FileRef> open(Place& place, int flags, std::uint32_t mode) override;
  Result<Space> space(Memo& memo) override;

 private:
  Services& services_;
};

}  // namespace perdure::files
