#include "store/blobs/fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/blobs/blobs.pb.h"
#include "store/blobs/fetch_server.h"

namespace perdure::store {
namespace {

constexpr Ticks round_pause_ticks = ticks(200ms);
constexpr Ticks answer_ticks = ticks(4s);
constexpr Ticks spell_pause_ticks = ticks(1s);
constexpr std::size_t noted_bytes_min = 16 << 20;

}  // namespace

Fetcher::Fetcher(io::Network& network, const Options& options, Mesh& mesh, BlobStore& blob_store)
    : network_(network), options_(options), mesh_(mesh), blob_store_(blob_store) {}

void Fetcher::want(BlobId id) {
  if (tried_.try_emplace(id).second) try_next_source(id);
}

void Fetcher::hurry(BlobId id) {
  for (auto& [node, source] : sources_) {
    if (std::erase(source.queued, id) > 0) source.queued.push_front(id);
  }
}

void Fetcher::try_next_source(BlobId id) {
  if (!blob_store_.misses(id)) {
    tried_.erase(id);
    return;
  }
  std::vector<NodeId>& tried = tried_.at(id);
  std::vector<NodeId> nodes = blob_store_.sources(id);
  std::erase_if(nodes, [&](NodeId node) {
    return mesh_.presence(node) != Presence::present || std::ranges::count(tried, node) > 0;
  });
  if (nodes.empty()) {
    tried.clear();
    return resting_.push_back(id);
  }
  tried.push_back(std::ranges::min(nodes, {}, [&](NodeId node) { return expected_wait(node); }));
  std::deque<BlobId>& queued = sources_[tried.back()].queued;
  blob_store_.has_reader(id) ? queued.push_front(id) : queued.push_back(id);
}

Ticks Fetcher::expected_wait(NodeId node) const {
  const auto found = sources_.find(node);
  if (found == sources_.end()) return 1;
  const Source& source = found->second;
  return (1 + source.queued.size() + source.asked.size()) *
         (1 + std::max(source.waited, source.last_wait));
}

void Fetcher::reset(NodeId node) {
  const auto entry = sources_.extract(node);
  if (entry.empty()) return;
  // With no record it would rank first, and cost each round its whole wait.
  if (entry.mapped().idle >= answer_ticks) sources_[node].last_wait = entry.mapped().waited;
  for (const BlobId id : entry.mapped().asked) try_next_source(id);
  for (const BlobId id : entry.mapped().queued) try_next_source(id);
}

void Fetcher::step() {
  if (tried_.empty()) return;
  for (auto& [node, source] : sources_) ask(node, source);
}

void Fetcher::ask(NodeId node, Source& source) {
  // What a failing disk cannot take has to be fetched again.
  const std::size_t asked_max = blob_store_.has_failed_lately() ? 1 : blob_requests_max;
  while (!source.queued.empty() && source.asked.size() < asked_max) {
    const BlobId id = source.queued.front();
    const bool is_missed = blob_store_.misses(id);
    const bool is_urgent = is_missed && blob_store_.has_reader(id);
    if (!blob_store_.has_room(is_urgent ? Need::urgent : Need::fetched)) return;
    source.queued.pop_front();
    if (!is_missed) {
      tried_.erase(id);
      continue;
    }
    if (!blob_store_.fits(id)) {
      tried_.at(id).clear();
      resting_.push_back(id);
      continue;
    }
    if (!source.link) {
      source.link = network_.dial(options_.nodes.at(node), fetch_service_name);
      source.link->start({
          .on_message = [this, node](std::string_view message) { on_message(node, message); },
          .on_close = [this, node](const Error&) { reset(node); },
          .on_progress = [this, node](io::Progress) { on_bytes(node); },
      });
    }
    wire::BlobRequest request;
    request.set_id(id.bytes());
    source.link->send(request.SerializeAsString());
    source.asked.push_back(id);
  }
}

void Fetcher::on_bytes(NodeId node) {
  sources_.at(node).idle = 0;
  mesh_.on_blob_bytes(node);
}

void Fetcher::on_message(NodeId node, std::string_view message) {
  Source& source = sources_.at(node);
  const auto taken = source.receiver.take(message);
  if (!taken || source.asked.empty()) return reset(node);
  on_bytes(node);
  if (!*taken) return;
  const Blob& blob = (*taken)->blob;
  if (blob.id != source.asked.front()) return reset(node);

  source.asked.pop_front();
  source.last_wait = std::exchange(source.waited, 0);
  if (blob.bytes) {
    blob_store_.store(blob, Need::fetched);
    count(blob);
  } else {
    blob_store_.note_denial(blob.id, node);
  }
  try_next_source(blob.id);
  step();
}

void Fetcher::count(const Blob& blob) {
  if (!spell_) spell_ = Spell{.began = now_};
  spell_->ended = now_;
  ++spell_->blobs;
  spell_->bytes += blob.bytes->size();
}

void Fetcher::end_spell() {
  const Spell spell = std::exchange(spell_, std::nullopt).value();
  if (spell.bytes < noted_bytes_min) return;
  spdlog::info("fetched {} blobs, {} MiB, from other nodes in {} ms", spell.blobs,
               spell.bytes >> 20, (spell.ended + 1 - spell.began) * (tick_length / 1ms));
}

void Fetcher::tick() {
  if (spell_ && now_ - spell_->ended >= spell_pause_ticks) end_spell();
  std::vector<NodeId> stalled;
  for (auto& [node, source] : sources_) {
    source.idle = source.asked.empty() ? 0 : source.idle + 1;
    if (!source.asked.empty()) ++source.waited;
    if (source.idle >= answer_ticks) stalled.push_back(node);
  }
  for (const NodeId node : stalled) reset(node);
  if (++now_ % round_pause_ticks != 0) return;
  for (const BlobId id : std::exchange(resting_, {})) try_next_source(id);
}

}  // namespace perdure::store
