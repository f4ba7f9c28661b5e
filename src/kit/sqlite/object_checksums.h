#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <map>
#include <optional>
#include <span>
#include <unordered_map>

#include "kit/sqlite/database.h"

namespace perdure::kit::sqlite {

/// The checksums of objects' blocks, in the table `kit_checksums`. Since they are not in the files,
/// they also show a write or a file that the disk has lost.
class ObjectChecksums {
 public:
  static constexpr std::uint64_t block_bytes = 4096;
  /// A row covers a **span** of blocks. One that is missing, or ends early, stands for zeros.
  static constexpr std::uint64_t span_blocks = 32;
  static constexpr std::uint64_t span_bytes = span_blocks * block_bytes;
  using Sum = boost::endian::little_uint32_at;
  using Sums = std::array<Sum, span_blocks>;

  /// 0 only for a block of zeros.
  [[nodiscard]] static std::uint32_t sum_of(std::string_view block);
  /// Gives the places of those blocks that fail their checksums. One whose checksum is 0 cannot: it
  /// becomes zeros, whatever the file had there.
  [[nodiscard]] static std::vector<std::size_t> check(std::string& blocks,
                                                      std::span<const Sum> sums);
  [[nodiscard]] static Sums parse(std::string_view row);
  [[nodiscard]] static Sums read(Database& database, std::uint64_t object, std::uint64_t span);

  explicit ObjectChecksums(Database& database);

  [[nodiscard]] std::uint32_t get(std::uint64_t object, std::uint64_t block);
  /// For these whole blocks, of which that one is the first.
  void set(std::uint64_t object, std::uint64_t block, std::string_view blocks);
  /// The blocks from `first` up to, and without, `end` are zeros now.
  void clear(std::uint64_t object, std::uint64_t first, std::uint64_t end);

 private:
  struct Span {
    Sums sums{};
    Ticket row;
  };
  struct Object {
    std::map<std::uint64_t, Span> spans;
    /// Any other span from this one on has been deleted.
    std::uint64_t empty_from = UINT64_MAX;
  };

  Object& object_at(std::uint64_t object);
  Span& span_at(std::uint64_t object, std::uint64_t span);
  /// Gives the blocks in that range the sums `sum_at(block)`.
  void change(std::uint64_t object, std::uint64_t first, std::uint64_t end, auto sum_at);

  Database& db_;
  /// It is dropped only as a whole. So a span that it lacks has nothing deferred.
  std::optional<std::unordered_map<std::uint64_t, Object>> memory_;
  std::size_t remembered_ = 0;
};

}  // namespace perdure::kit::sqlite
