#pragma once

#include "kit/sqlite/database.h"
#include "kit/sqlite/objects.h"
#include "servers/storage/owned/node.h"

namespace perdure::servers::storage::owned {

/// The bytes of files, and the targets of links. A large file's are one of the kit's objects. A
/// small one's are rows of the table `pieces`, which spares it an inode and a sync of its own. So a
/// file's size says where they are, and they move when that passes the limit.
///
/// Each method takes the attributes from before the change. Its caller saves the new size.
class Contents {
 public:
  /// Each fills about a page of the database.
  static constexpr std::int64_t piece_bytes = 992;
  static constexpr std::int64_t pieces_max = 32;
  static constexpr std::int64_t small_bytes_max = piece_bytes * pieces_max;

  explicit Contents(kit::sqlite::Database& database)
      : database_(database), objects_(database.objects()) {}

  /// Fewer bytes only at the end of the file.
  [[nodiscard]] Result<std::string> read(const Attributes& file, std::int64_t offset,
                                         std::int64_t count_max);
  Result<> write(const Attributes& file, std::int64_t offset, std::string_view bytes);
  Result<> resize(const Attributes& file, std::int64_t size);
  /// Takes room on the disk for these bytes, if that leaves the file a large one.
  Result<> allocate(const Attributes& file, std::int64_t offset, std::int64_t count);
  /// Makes zeros of bytes within the file.
  Result<> clear(const Attributes& file, std::int64_t offset, std::int64_t count);
  void remove(const Attributes& file);

 private:
  [[nodiscard]] std::string read_pieces(const Attributes& file, std::int64_t offset,
                                        std::int64_t count);
  void write_pieces(const Attributes& file, std::int64_t offset, std::string_view bytes);

  kit::sqlite::Database& database_;
  kit::sqlite::Objects& objects_;
};

}  // namespace perdure::servers::storage::owned
