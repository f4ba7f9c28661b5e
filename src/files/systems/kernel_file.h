#pragma once

#include <optional>
#include <string>

#include "files/tree/named_file.h"

namespace perdure::files {

/// An open file or folder of the KernelTree. As on Linux, each read from its start makes its
/// content afresh, and fails with ESRCH if what it tells of has gone.
class KernelFile final : public NamedFile {
 public:
  using NamedFile::NamedFile;

  static void add_kind(Restorer& restorer, Services& services);
  [[nodiscard]] std::string_view kind() const override;

 private:
  Result<std::string> read_at(Memo& memo, std::uint64_t offset, std::size_t size) override;
  Result<Page> list(Memo& memo, const std::string& after) override;
  void save_own(SavedNamedFile& saved, Saver& saver) const override;

  /// Empty until it is first read.
  std::string content_;
};

}  // namespace perdure::files
