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

/// Empty unless the file is a journal.
[[nodiscard]] std::string_view journal_of(const File& file);

/// The pieces that the call goes on to write to this journal make one write, which counts only once
/// `finish_long_write` has ended it. Nobody else may append there meanwhile.
void begin_long_write(Memo& memo, std::string_view journal);
[[nodiscard]] bool is_amid_long_write(const Memo& memo, std::string_view journal);
/// Does nothing unless the call is amid one.
Result<> finish_long_write(Memo& memo, File& file, Offset at);
/// Drops the pieces so far, which frees their room. Gives false if the call is amid none.
bool abandon_long_write(Memo& memo, outside::Outside& outside);

}  // namespace perdure::files
