#include "store/blobs/push_server.h"

#include <spdlog/spdlog.h>

#include "io/priority.h"
#include "store/blobs/pusher.h"
#include "store/blobs/recipe.h"

namespace perdure::store {
namespace {

/// With more than this waiting, the network is quicker than the disk.
constexpr std::size_t builds_max = 32;

Need need_of(const Transfer& transfer) {
  return transfer.is_pressed ? Need::pressed : need_of(transfer.urgency, /*is_own=*/false);
}

}  // namespace

PushServer::PushServer(io::Loop& loop, io::Port& port, BlobStore& blob_store, BuildBlob build,
                       std::function<void()> wake)
    : loop_(loop),
      blob_store_(blob_store),
      build_(std::move(build)),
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
  auto taken = senders_.at(sender).receiver.take(message);
  if (taken && !*taken) return;
  if (taken && !(*taken)->recipe.empty()) return build(sender, std::move(**taken));
  if (taken && (*taken)->blob.bytes) return store(sender, (*taken)->blob, need_of(**taken));
  senders_.erase(sender);
}

void PushServer::build(std::uint64_t sender, Transfer transfer) {
  const BlobId id = transfer.blob.id;
  if (!build_ || builds_ == builds_max || blob_store_.scheduler().is_saturated()) {
    return ask_for_bytes(sender, id);
  }
  if (!builder_) io::share_priority(*(builder_ = loop_.make_worker("blob-build", 1)));
  ++builds_;
  builder_->compute(
      [this, recipe = std::move(transfer.recipe)] {
        return follow_recipe(recipe, build_, [this](std::span<const BlobPart> parts) {
          return blob_store_.read(parts, Urgency::background);
        });
      },
      [this, sender, id, need = need_of(transfer)](const Result<Bytes>& built) {
        --builds_;
        if (built) return store(sender, {id, *built}, need);
        spdlog::debug("cannot build blob {}: {}", id.hex(), built.error().message);
        ask_for_bytes(sender, id);
      });
}

void PushServer::ask_for_bytes(std::uint64_t sender, BlobId id) {
  receipts_[sender].add_unbuilt(id.bytes());
  wake_();
}

void PushServer::store(std::uint64_t sender, const Blob& blob, Need need) {
  blob_store_.retain(blob.id, {});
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
