#include "store/blobs/transfer.h"

#include <algorithm>

#include "store/blobs/blobs.pb.h"

namespace perdure::store {
namespace {

/// A link sends so much in one system call. With its headers it fits two segments of 60,000 bytes,
/// which is about the most that an interface takes at once.
constexpr std::size_t chunk_bytes = 116 << 10;
/// A longer message would not share its packets with the ones before it.
constexpr std::size_t message_bytes = chunk_bytes / 2;

}  // namespace

void BlobSender::add(Transfer transfer) {
  if (transfer.blob.bytes) unsent_bytes_ += transfer.blob.bytes->size();
  const bool is_urgent = transfer.urgency == Urgency::urgent;
  const auto may_wait = [](const Transfer& other) { return other.urgency != Urgency::urgent; };
  const auto unbegun = queue_.begin() + (rest_ ? 1 : 0);
  queue_.insert(is_urgent ? std::find_if(unbegun, queue_.end(), may_wait) : queue_.end(),
                std::move(transfer));
  ask_for_turn(is_urgent);
}

void BlobSender::ask_for_turn(bool is_urgent) {
  if (queue_.empty() || link_.backlog_bytes() >= 2 * chunk_bytes) return;
  if (!std::exchange(awaits_turn_, true)) turns_.add(*this, is_urgent);
}

void BlobSender::send_chunk() {
  awaits_turn_ = false;
  for (std::size_t left = chunk_bytes; !queue_.empty() && left > 0;) {
    if (!rest_) {
      const auto& [blob, urgency, recipe, is_pressed] = queue_.front();
      rest_ = blob.bytes ? std::string_view(*blob.bytes) : std::string_view();
      wire::BlobHeader header;
      header.set_id(blob.id.bytes());
      header.set_size(rest_->size());
      header.set_lacking(!blob.bytes);
      header.set_background(urgency != Urgency::urgent);
      header.set_bulk(urgency == Urgency::bulk);
      header.set_recipe(recipe);
      header.set_pressed(is_pressed);
      link_.send(header.SerializeAsString());
    }
    const std::string_view chunk = rest_->substr(0, std::min(left, message_bytes));
    if (!chunk.empty()) link_.send(chunk);
    rest_->remove_prefix(chunk.size());
    unsent_bytes_ -= chunk.size();
    left -= chunk.size();
    if (!rest_->empty()) continue;
    rest_.reset();
    queue_.pop_front();
  }
  ask_for_turn(false);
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
    transfer.recipe = std::move(*header.mutable_recipe());
    transfer.is_pressed = header.pressed();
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
