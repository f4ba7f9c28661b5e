#include "store/backup/store_writer.h"

#include "store/disk_room.h"

namespace perdure::store {
namespace {

/// Blobs are synced together until they pass this.
constexpr std::size_t group_bytes = 32 << 20;

}  // namespace

std::vector<BlobId> blobs_of(const LogSlice& slice) {
  std::vector<BlobId> blobs;
  for (const wire::Entry& entry : slice.entries()) {
    std::string_view ids = entry.blob_ids();
    while (const std::optional<BlobId> id = BlobId::parse(ids.substr(0, sizeof(BlobId)))) {
      blobs.push_back(*id);
      ids.remove_prefix(sizeof(BlobId));
    }
  }
  return blobs;
}

Result<std::unique_ptr<StoreWriter>> StoreWriter::create(io::Loop& loop, io::Disk& disk,
                                                         NodeId node, SiteId site,
                                                         ReadBlob read_blob) {
  SiteMark mark;
  mark.set_id(site.value());
  mark.set_is_sealed(true);
  TRY(Identity(loop, disk, {}, false).join(mark, Sponsor::founder));
  Options options{.self = node};
  options.log_file_bytes = std::min(options.log_file_bytes, log_file_bytes_max(TRY(disk.space())));
  Recovered nothing = TRY(recover(disk, {}, options));
  auto pack = TRY(Pack::open(disk, {}));
  return std::make_unique<StoreWriter>(disk, options, std::move(nothing), std::move(pack),
                                       std::move(read_blob));
}

StoreWriter::StoreWriter(io::Disk& disk, const Options& options, Recovered nothing,
                         std::unique_ptr<Pack> pack, ReadBlob read_blob)
    : wal_(disk, options.self, options.log_file_bytes, std::move(nothing.layout)),
      pack_(std::move(pack)),
      read_blob_(std::move(read_blob)),
      first_batch_(nothing.last_batch.number()),
      next_batch_(first_batch_) {}

Result<> StoreWriter::add(const LogSpan& span, const LogSlice& slice) {
  TRY(add_blobs(slice));
  disk::Batch batch;
  batch.set_number(next_batch_++);
  batch.set_oldest_needed(first_batch_);
  disk::Change& change = *batch.add_changes();
  *change.mutable_config() = span.config();
  const bool is_volume_shard = span.config().shard() >= span.config().shard_count();
  change.set_era(span.era() + (is_volume_shard ? 0 : 1));
  change.set_promise(span.ballot());
  change.set_whole(true);
  change.set_is_erased(true);
  *change.mutable_base() = span.base();
  change.set_first_index(slice.first_index());
  *change.mutable_entries() = slice.entries();
  WalBatch encoded(batch);
  TRY(wal_.write(encoded, BlobId::random().low));
  return {};
}

Result<> StoreWriter::add_blobs(const LogSlice& slice) {
  std::vector<Blob> group;
  std::size_t bytes = 0;
  for (const BlobId id : blobs_of(slice)) {
    if (!written_.insert(id).second) continue;
    Result<std::string> read = read_blob_(id);
    if (!read && read.error().code == ENODATA) continue;
    group.push_back({id, std::make_shared<const std::string>(TRY(std::move(read)))});
    bytes += group.back().bytes->size();
    if (bytes < group_bytes) continue;
    TRY(pack_->write(std::exchange(group, {}), Urgency::urgent));
    bytes = 0;
  }
  return group.empty() ? Result<>() : pack_->write(group, Urgency::urgent);
}

}  // namespace perdure::store
