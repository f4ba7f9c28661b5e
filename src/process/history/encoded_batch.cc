#include "process/history/encoded_batch.h"

#include <algorithm>

#include "base/invariant.h"
#include "calls/encoding.h"

namespace perdure::process {
namespace {

bool is_plain_entry(const Entry& entry) {
  return !entry.has_append() && !entry.has_trim() && !entry.has_expired() &&
         entry.readings().output().empty() && !entry.answered().has_pinned();
}

}  // namespace

EncodedBatch::EncodedBatch(const Batch& batch, std::string_view bytes)
    : bytes_(bytes), is_plain_(std::ranges::all_of(batch.entries(), is_plain_entry)) {}

void EncodedBatch::add(const Entry& entry) {
  calls::append_field(bytes_, Batch::kEntriesFieldNumber, entry);
  is_plain_ = is_plain_ && is_plain_entry(entry);
}

void EncodedBatch::clear() {
  bytes_.clear();
  is_plain_ = true;
}

Batch EncodedBatch::decode() const {
  Batch batch;
  INVARIANT(batch.ParseFromString(bytes_));
  return batch;
}

}  // namespace perdure::process
