#include "store/blobs/transfer.h"

#include "store/blobs/blobs.pb.h"

namespace perdure::store {
namespace {

constexpr std::size_t chunk_bytes = 256 << 10;
/// A link to a quick peer has no backlog, however much it is given.
constexpr std::size_t burst_bytes_max = 2 * chunk_bytes;

}  // namespace

void BlobSender::add(Transfer transfer) {
  if (transfer.blob.bytes) unsent_bytes_ += transfer.blob.bytes->size();
  queue_.push_back(std::move(transfer));
}

void BlobSender::send_some(io::Link& link) {
  while (!queue_.empty() && burst_bytes_ < burst_bytes_max && link.backlog_bytes() < chunk_bytes) {
    if (!rest_) {
      const auto& [blob, urgency] = queue_.front();
      rest_ = blob.bytes ? std::string_view(*blob.bytes) : std::string_view();
      wire::BlobHeader header;
      header.set_id(blob.id.bytes());
      header.set_size(rest_->size());
      header.set_lacking(!blob.bytes);
      header.set_background(urgency != Urgency::urgent);
      header.set_bulk(urgency == Urgency::bulk);
      link.send(header.SerializeAsString());
    }
    const std::string_view chunk = rest_->substr(0, chunk_bytes);
    if (!chunk.empty()) link.send(chunk);
    rest_->remove_prefix(chunk.size());
    unsent_bytes_ -= chunk.size();
    burst_bytes_ += chunk.size();
    if (!rest_->empty()) continue;
    rest_.reset();
    queue_.pop_front();
  }
}

void BlobSender::on_drained(io::Link& link) {
  burst_bytes_ = 0;
  send_some(link);
}

Result<std::optional<Transfer>> BlobReceiver::take(std::string_view message) {
  if (coming_) {
    if (message.size() > size_ - received_.size()) return fail(EBADMSG);
    received_ += message;
  } else {
    wire::BlobHeader header;
    const bool parsed = header.ParseFromArray(message.data(), static_cast<int>(message.size()));
    const auto id = BlobId::parse(header.id());
    if (!parsed || !id || header.size() > blob_bytes_max) return fail(EBADMSG);
    Transfer transfer{{*id}, header.background() ? Urgency::background : Urgency::urgent};
    if (header.bulk()) transfer.urgency = Urgency::bulk;
    if (header.lacking()) return transfer;
    coming_ = transfer;
    size_ = header.size();
    received_.reserve(size_);
  }
  if (received_.size() < size_) return std::nullopt;
  coming_->blob.bytes = std::make_shared<const std::string>(std::exchange(received_, {}));
  return std::exchange(coming_, std::nullopt);
}

}  // namespace perdure::store
