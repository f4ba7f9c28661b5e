#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "base/result.h"
#include "store/admin.pb.h"

namespace protozero {
class pbf_reader;
}

namespace perdure::store {

/// A record of the Owner's, or one of the store's own: the first of a ballot, or a step of a change
/// of members. It is kept as the bytes that a packet and the write-ahead log carry, and its copies
/// share them.
class Entry {
 public:
  Entry(Ballot ballot, std::string_view payload, std::span<const BlobId> blobs = {});
  [[nodiscard]] static Entry of_config(Ballot ballot, const ShardConfig& config);
  /// From the fields of a wire::Entry, which may make no sense.
  [[nodiscard]] static Result<Entry> from_fields(Ballot ballot, bool is_config,
                                                 std::string_view payload,
                                                 std::string_view blob_ids);
  /// From a wire::Entry. It throws as protozero does.
  [[nodiscard]] static Result<Entry> read(protozero::pbf_reader reader);

  [[nodiscard]] Ballot ballot() const { return ballot_; }
  [[nodiscard]] bool is_config() const { return is_config_; }
  /// Whether it holds something for the Owner.
  [[nodiscard]] bool is_record() const { return payload_bytes_ > 0 && !is_config_; }
  [[nodiscard]] std::string_view payload() const {
    return {encoded_.get() + payload_offset_, payload_bytes_};
  }
  [[nodiscard]] ShardConfig config() const;
  [[nodiscard]] bool names_blobs() const { return blob_id_bytes_ > 0; }
  [[nodiscard]] std::vector<BlobId> blobs() const;
  /// About what it takes in a message, for budgets.
  [[nodiscard]] std::size_t weight() const { return 16UZ + payload_bytes_ + blob_id_bytes_; }

  [[nodiscard]] Entry without_payload() const { return {ballot_, false, {}, blob_ids()}; }
  /// Adds it to the `entries` of the wire::Slice or disk::Change that ends `message`.
  void append_to(std::string& message) const;

 private:
  Entry(Ballot ballot, bool is_config, std::string_view payload, std::string_view blob_ids);

  [[nodiscard]] std::string_view blob_ids() const {
    return {encoded_.get() + encoded_bytes_ - blob_id_bytes_, blob_id_bytes_};
  }

  /// With its tag and length. Null if it has neither a payload nor blobs.
  std::shared_ptr<const char[]> encoded_;
  Ballot ballot_;
  std::uint32_t encoded_bytes_ = 0;
  std::uint32_t payload_bytes_;
  /// They come last.
  std::uint32_t blob_id_bytes_;
  std::uint8_t payload_offset_ = 0;
  bool is_config_;
};

}  // namespace perdure::store
