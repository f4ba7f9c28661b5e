#include "store/wal/batch.h"

#include <protozero/pbf_writer.hpp>

#include "base/invariant.h"

namespace perdure::store {
namespace {

/// The loop copies and sums so much in under a millisecond.
constexpr std::size_t small_bytes_max = 2 << 20;
constexpr std::size_t kept_bytes_max = 256 << 10;

}  // namespace

WalBatch::WalBatch(const disk::Batch& batch)
    : number_(batch.number()),
      oldest_needed_(batch.oldest_needed()),
      encoded_(batch.SerializeAsString()),
      changes_bytes_(encoded_.size()) {}

void WalBatch::begin(std::uint64_t number) {
  INVARIANT(number == number_ + 1 && put_off_.empty());
  number_ = number;
  changes_bytes_ = 0;
  encoded_.clear();
  if (encoded_.capacity() > kept_bytes_max) encoded_.shrink_to_fit();
}

void WalBatch::append(std::string_view state, std::uint64_t first_index, const auto& entries) {
  INVARIANT(encoded_.size() == changes_bytes_);
  {
    protozero::pbf_writer batch(encoded_);
    protozero::pbf_writer change(batch, disk::Batch::kChangesFieldNumber);
    change.add_uint64(disk::Change::kFirstIndexFieldNumber, first_index);
    encoded_ += state;
    for (const SavedEntry& saved : entries) saved.entry.append_to(encoded_);
  }
  changes_bytes_ = encoded_.size();
}

void WalBatch::add(const Log::Change& change) {
  if (changes_bytes_ + change.entry_bytes <= small_bytes_max) {
    return append(change.state, change.first_index, change.entries);
  }
  put_off_.push_back({std::string(change.state),
                      change.first_index,
                      {change.entries.begin(), change.entries.end()}});
}

void WalBatch::add(const wire::Lineage& change) {
  {
    protozero::pbf_writer batch(encoded_);
    const protozero::pbf_writer field(batch, disk::Batch::kLineageFieldNumber);
    change.AppendToString(&encoded_);
  }
  changes_bytes_ = encoded_.size();
}

std::string_view WalBatch::encode(std::uint64_t oldest_generation) {
  INVARIANT(oldest_needed_ <= number_);
  encoded_.resize(changes_bytes_);
  for (const auto& [state, first_index, entries] : put_off_) append(state, first_index, entries);
  put_off_.clear();
  protozero::pbf_writer batch(encoded_);
  batch.add_uint64(disk::Batch::kNumberFieldNumber, number_);
  batch.add_uint64(disk::Batch::kOldestNeededFieldNumber, oldest_needed_);
  batch.add_uint64(disk::Batch::kOldestGenerationFieldNumber, oldest_generation);
  return encoded_;
}

}  // namespace perdure::store
