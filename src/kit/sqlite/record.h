#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "volumes/record_log.h"

namespace perdure::kit::sqlite {

using volumes::Stamp;

/// What one batch has changed in a replicated volume, as a protobuf message.
struct Changes {
  /// Field 1: the StatementFields of its statements, with the texts that they use, unless field 6
  /// stands for those.
  std::string_view fields;
  /// Field 2: how many statements those are.
  std::uint64_t statements = 0;
  /// Field 3, packed: the statements that it has superseded, counted back from its last, which is
  /// 0. They may be in earlier batches.
  std::vector<std::uint64_t> superseded;
  /// Field 4: each copy is to take a digest of its data as this batch leaves it.
  bool asks_for_digest = false;
  /// Field 5: the StatementFields of its edits.
  std::string_view edits;
  /// Field 6, packed: for each text that field 1 would begin with, its number in the TextTable, or
  /// 0 if it is not used.
  std::string_view text_numbers;

  /// The result views `bytes`.
  static Result<Changes> decode(std::string_view bytes);
  /// `texts` goes before `fields`.
  [[nodiscard]] std::string encode(std::string_view texts) const;
};

/// A record of a replicated volume's log: a batch's Changes or, if those are large, a part of them.
/// A batch counts only once its last part has come.
///
/// It is stored as its hash, its index and the hash of the record before, of 8 little-endian bytes
/// each, then a byte of flags, and then the part. The hash covers all that follows it.
struct Record {
  static constexpr std::size_t part_bytes_max = 2 << 20;
  static constexpr std::size_t header_bytes = 25;

  Stamp stamp;
  Stamp previous;
  /// The flags 1 and 2.
  bool is_first_part = true;
  bool is_last_part = true;
  std::string_view part;

  /// The result views `bytes`. It fails with EBADMSG.
  static Result<Record> decode(std::string_view bytes);
  /// A quick test of a header, which nearly all other bytes fail.
  [[nodiscard]] static bool may_begin_with(std::string_view bytes);
  /// Sets `stamp`.
  [[nodiscard]] std::string encode();
};

}  // namespace perdure::kit::sqlite
