#pragma once

#include <map>

#include "kit/copies/folder.h"

namespace perdure::kit::copies {

/// The blocks that were damaged in every copy: mending.h, lost_blocks.h. They fail the calls that
/// need them, and do not count against a copy. The file `copy-losses` has a line for each run of
/// them: its object, its first block and its length.
class Losses {
 public:
  /// It goes wherever the data goes, even to a folder that is no copy.
  static constexpr const char* file_name = "copy-losses";

  static Result<Losses> read(const Folder& folder);
  /// Only for the copy's own use: if the file cannot be read, the blocks count as damage, and are
  /// looked for again.
  [[nodiscard]] static Losses of(const Folder& folder);
  [[nodiscard]] static Losses parse(const std::string& text);

  [[nodiscard]] bool has(Block block) const;
  [[nodiscard]] bool has_all_of(const Losses& other) const;
  [[nodiscard]] std::vector<Block> blocks() const;
  void add(Block block);
  /// From `first` to before `end`, in the same object. Returns whether it had any of them.
  bool remove(Block first, std::uint64_t end);
  [[nodiscard]] std::string text() const;
  /// For an operator. Empty if there are none.
  [[nodiscard]] std::string summary() const;
  Result<> save(const Folder& folder) const;

 private:
  std::map<Block, std::uint64_t> runs_;
};

}  // namespace perdure::kit::copies
