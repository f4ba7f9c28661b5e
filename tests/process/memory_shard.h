#pragma once

#include <map>

#include "store/store.h"
#include "tests/store/whole_log_owner.h"

namespace perdure::testing {

/// One shard in memory. The test says when its records are committed.
class MemoryShard : public store::Store {
 public:
  std::vector<store::Record> records;
  /// Those that the latest record names.
  std::vector<BlobId> last_blobs;
  std::map<BlobId, std::string> blobs;
  store::Room left;
  bool congested = false;

  store::LogIndex append(ShardId, std::string_view payload,
                         std::span<const BlobId> named) override {
    last_blobs.assign(named.begin(), named.end());
    last_ = last_.next();
    records.push_back({last_, std::string(payload)});
    return last_;
  }
  [[nodiscard]] bool is_congested(ShardId) const override { return congested; }
  void trim(ShardId, store::LogIndex keep_from) override {
    std::erase_if(records, [&](const store::Record& record) { return record.index < keep_from; });
  }
  void confirm(ShardId, Task done) override { done(); }
  Hold put_blob(ShardId, BlobId id, std::shared_ptr<const std::string> bytes, store::PutHints,
                Task done) override {
    if (!bytes) return {};
    blobs[id] = *bytes;
    done();
    return {};
  }
  Result<std::string> read_blob(BlobId id) override {
    if (!blobs.contains(id)) return fail(ENOENT);
    return blobs.at(id);
  }
  std::vector<Result<std::string>> read_blob_parts(std::span<const store::BlobPart> parts,
                                                   store::Urgency) override {
    std::vector<Result<std::string>> results;
    for (const store::BlobPart& part : parts) {
      Result<std::string>& bytes = results.emplace_back(read_blob(part.id));
      if (bytes) *bytes = bytes->substr(std::min(part.offset, bytes->size()), part.size);
    }
    return results;
  }
  [[nodiscard]] std::size_t size_of(BlobId id) const override {
    return blobs.contains(id) ? blobs.at(id).size() : 0;
  }
  [[nodiscard]] store::Room room(ShardId) const override { return left; }
  [[nodiscard]] std::vector<store::ShardStatus> status() const override { return {}; }
  [[nodiscard]] std::optional<store::ShardStatus> find_status(ShardId /*shard*/) const override {
    return own_status;
  }

  std::optional<store::ShardStatus> own_status;

 private:
  store::LogIndex last_;
};

}  // namespace perdure::testing
