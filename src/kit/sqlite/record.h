#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "volumes/record_log.h"

namespace perdure::kit::sqlite {

using volumes::Stamp;

/// One batch of a replicated volume. It is stored as its hash, its index and the hash of the record
/// before, of 8 little-endian bytes each, and then a protobuf message. The hash covers all that
/// follows it.
struct Record {
  Stamp stamp;
  Stamp previous;
  /// Field 1: StatementFields, with every text that they use. It is a view of the encoded record.
  std::string_view fields;
  /// Field 2: how many statements and edits those are.
  std::uint64_t count = 0;
  /// Field 3, packed: the statements that it has superseded, counted back from its last, which is
  /// 0. They may be in earlier records.
  std::vector<std::uint64_t> superseded;
  /// Field 4: each copy is to take a digest of its data as this record leaves it.
  bool asks_for_digest = false;

  /// Fails with EBADMSG.
  static Result<Record> decode(std::string_view bytes);
  /// Sets `stamp`. `texts` goes before `fields`.
  [[nodiscard]] std::string encode(std::string_view texts);
};

}  // namespace perdure::kit::sqlite
