#pragma once

#include <string>

#include "process/history/record.pb.h"

namespace perdure::process {

/// A Batch in the form that the log has it. Entries are encoded once, as they are recorded, and few
/// are ever decoded.
class EncodedBatch {
 public:
  EncodedBatch() = default;
  explicit EncodedBatch(const Batch& batch) {
    for (const Entry& entry : batch.entries()) add(entry);
  }
  /// `bytes` are those that `batch` was parsed from.
  EncodedBatch(const Batch& batch, std::string_view bytes);

  void add(const Entry& entry);
  /// The memory is kept.
  void clear();

  /// A Batch's, in which the number may be missing.
  [[nodiscard]] const std::string& bytes() const { return bytes_; }
  /// No entry changes a stream or pins a file, so only a replay need look inside.
  [[nodiscard]] bool is_plain() const { return is_plain_; }
  [[nodiscard]] Batch decode() const;

 private:
  std::string bytes_;
  bool is_plain_ = true;
};

}  // namespace perdure::process
