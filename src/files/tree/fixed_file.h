#pragma once

#include <string>

#include "files/tree/named_file.h"

namespace perdure::files {

/// A file whose status and content were made up when it was opened: text in /proc, a folder above
/// a mount point, or anything opened with O_PATH.
class FixedFile final : public NamedFile {
 public:
  /// A folder's content is its entries, in name order and in the format of PERDURE_OP_LIST.
  explicit FixedFile(Opening opening, std::string content = {});

  static void add_kind(Restorer& restorer, Services& services);
  [[nodiscard]] std::string_view kind() const override;

 private:
  Result<std::string> read_at(Memo& memo, std::uint64_t offset, std::size_t size) override;
  Result<Page> list(Memo& memo, const std::string& after) override;
  void save_own(SavedNamedFile& saved, Saver& saver) const override;

  std::string content_;
};

}  // namespace perdure::files
