#include "store/blobs/push_server.h"

#include "store/blobs/pusher.h"

namespace perdure::store {

PushServer::PushServer(io::Port& port, BlobStore& blob_store, std::function<void()> wake)
    : blob_store_(blob_store),
      wake_(std::move(wake)),
      service_(port.serve(std::string(push_service_name),
                          [this](std::unique_ptr<io::Link> link) { accept(std::move(link)); })) {}

void PushServer::accept(std::unique_ptr<io::Link> link) {
  const std::uint64_t sender = ++accepted_;
  link->start({
      .on_message = [this, sender](std::string_view message) { on_message(sender, message); },
      .on_close = [this, sender](const Error&) { senders_.erase(sender); },
  });
  senders_[sender].link = std::move(link);
}

void PushServer::on_message(std::uint64_t sender, std::string_view message) {
  const auto taken = senders_.at(sender).receiver.take(message);
  if (taken && !*taken) return;
  if (!taken || !(*taken)->blob.bytes) {
    senders_.erase(sender);
    return;
  }
  const auto& [blob, urgency] = **taken;
  blob_store_.retain(blob.id, {});
  const Need need = need_of(urgency, /*is_own=*/false);
  if (blob_store_.has_room(need)) blob_store_.store(blob, need);
  if (blob_store_.has(blob.id) || blob_store_.misses(blob.id)) {
    answer(sender, blob.id, blob_store_.has(blob.id));
  } else {
    unanswered_.emplace(blob.id, sender);
  }
  blob_store_.release(blob.id);
}

void PushServer::on_written(BlobId id, bool stored) {
  while (const auto waiting = unanswered_.extract(id)) answer(waiting.mapped(), id, stored);
}

void PushServer::answer(std::uint64_t sender, BlobId id, bool stored) {
  if (stored) {
    receipts_[sender].add_stored(id.bytes());
  } else {
    receipts_[sender].set_refused(true);
  }
  wake_();
}

void PushServer::step() {
  for (const auto& [number, receipt] : std::exchange(receipts_, {})) {
    const auto sender = senders_.find(number);
    if (sender != senders_.end()) sender->second.link->send(receipt.SerializeAsString());
  }
}

}  // namespace perdure::store
