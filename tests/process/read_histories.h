#pragma once

#include "process/history/history_reader.h"
#include "tests/store/whole_log_owner.h"

namespace perdure::process {

/// One that has read and digested `records`.
inline HistoryReader reader_of(const std::vector<store::Record>& records) {
  HistoryReader reader;
  for (const auto& [index, payload] : records) reader.read(index, payload);
  while (!reader.digest()) {
  }
  return reader;
}

inline Result<std::vector<std::unique_ptr<History>>> read_histories(
    ShardLog& log, const std::vector<store::Record>& records) {
  return reader_of(records).finish(log);
}

}  // namespace perdure::process
