#pragma once

#include <vector>

#include "servers/storage/pinned/log/intent_log.h"

namespace perdure::servers::storage {

/// Bytes are seen in blocks of this size. Only a power cut leaves one partly old and partly new.
inline constexpr std::int64_t block_bytes = 4096;

/// Zeros at the end do not count, so a block's hash says nothing of its file's size.
[[nodiscard]] std::int64_t hash_of_block(std::string_view bytes);

/// The blocks from `first` to just before `end`.
struct Blocks {
  std::int64_t first = 0;
  std::int64_t end = 0;

  [[nodiscard]] static Blocks holding(std::int64_t offset, std::int64_t count);
  /// Those that it may change.
  [[nodiscard]] static Blocks of(const Intent& edit);
};

/// A file as it will be once its unfinished edits are made.
class FileView {
 public:
  FileView(Inode file, std::vector<Edit> unfinished);

  [[nodiscard]] const Inode& file() const { return file_; }
  /// As it is now.
  [[nodiscard]] const Status& status() const { return status_; }
  [[nodiscard]] std::int64_t size() const;
  [[nodiscard]] std::string block(std::int64_t index) const;

  /// The number of the last unfinished edit that may change the size or time, or else 0.
  [[nodiscard]] std::int64_t last_edit() const;
  /// The same for that block's bytes.
  [[nodiscard]] std::int64_t last_edit_of(std::int64_t index) const;
  /// Whether some sector of that block already has what an unfinished write puts there.
  [[nodiscard]] bool has_begun_write_in(std::int64_t index) const;

 private:
  Inode file_;
  Status status_;
  std::vector<Edit> unfinished_;
};

[[nodiscard]] std::int64_t size_after(const Intent& edit, std::int64_t size);
/// Makes the edit in the bytes of one block.
void edit_block(const Intent& edit, std::int64_t index, std::string& bytes);

}  // namespace perdure::servers::storage
