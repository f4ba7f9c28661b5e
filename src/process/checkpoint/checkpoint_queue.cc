#include "process/checkpoint/checkpoint_queue.h"

#include <algorithm>
#include <vector>

namespace perdure::process {
namespace {

/// These sizes are before compression.
constexpr std::size_t large_bytes = 8 << 20;
/// One that takes 3.5 s to store is still in time, at the default interval. So none is kept waiting
/// for those.
constexpr store::Window::Limits small_limits{.span = 2s,
                                             .extra_bytes = 4 << 20,
                                             .bytes_max = 64 << 20,
                                             .excuses_overtaken = true,
                                             .extra_share = 0.75};
constexpr store::Window::Limits bulk_limits{
    .span = 2s, .extra_bytes = 32 << 20, .bytes_max = 512 << 20};
/// However large checkpoints are, so many may be under way.
constexpr std::size_t turns_min = 4;

constexpr Duration review_every = 100ms;
constexpr Duration congested_wait = 250ms;
/// Of a checkpoint that is not large, from its copy until it is stored.
constexpr Duration congested_flight = 1s;
constexpr Duration congestion_memory = 5s;
constexpr Duration frugality_fades_in = 20s;

bool counts_as_bulk(const CheckpointQueue::Request& request) {
  return request.is_first || request.bytes >= large_bytes;
}

}  // namespace

CheckpointQueue::Turn::Turn(CheckpointQueue& queue, Request request)
    : queue_(queue),
      request_(std::move(request)),
      ticket_(++queue.last_ticket_),
      since_(queue.loop_.now()),
      is_bulk_(counts_as_bulk(request_)) {
  queue_.line_of(*this).waiting[place_of(*this)] = this;
  queue_.review_after({});
}

CheckpointQueue::Turn::~Turn() {
  Line& line = queue_.line_of(*this);
  line.waiting.erase(place_of(*this));
  line.window.release(ticket_);
  if (!line.waiting.empty()) queue_.review_after({});
}

bool CheckpointQueue::Turn::is_large() const { return request_.bytes >= large_bytes; }

void CheckpointQueue::Turn::on_copied(std::size_t bytes) {
  queue_.line_of(*this).window.release(ticket_);
  request_.bytes = bytes;
  is_bulk_ = counts_as_bulk(request_);
  since_ = queue_.loop_.now();
  queue_.charge(*this);
  queue_.review_after({});
}

void CheckpointQueue::Turn::on_progress() { queue_.charge(*this); }

void CheckpointQueue::Turn::on_stored() {
  const Instant now = queue_.loop_.now();
  if (request_.bytes < large_bytes && now - since_ > congested_flight) queue_.congested_at_ = now;
  queue_.line_of(*this).window.on_progress(ticket_, request_.bytes);
}

CheckpointQueue::CheckpointQueue(io::Loop& loop)
    : loop_(loop), lines_{{{.window{loop, small_limits}}, {.window{loop, bulk_limits}}}} {}

Duration CheckpointQueue::delay() const {
  Duration delay{};
  for (const Line& line : lines_) {
    const auto oldest = line.waiting.lower_bound({true, Instant::min(), 0});
    if (oldest == line.waiting.end()) continue;
    delay = std::max(delay, loop_.now() - oldest->second->request_.deadline);
  }
  return delay;
}

bool CheckpointQueue::is_congested() const {
  return congested_at_ && loop_.now() - *congested_at_ < congestion_memory;
}

bool CheckpointQueue::must_be_frugal() {
  if (!congested_at_) return false;
  const Duration calm = loop_.now() - *congested_at_ - congestion_memory;
  return calm < Duration(loop_.random() % frugality_fades_in.count());
}

std::size_t CheckpointQueue::capacity() const { return lines_.back().window.finished_bytes(); }

CheckpointQueue::Place CheckpointQueue::place_of(const Turn& turn) {
  return {!turn.request_.is_first, turn.request_.deadline, turn.ticket_};
}

void CheckpointQueue::charge(const Turn& turn) {
  store::Window& window = line_of(turn).window;
  window.charge(turn.ticket_, turn.request_.shard,
                std::min(turn.request_.bytes, window.size() / turns_min));
}

void CheckpointQueue::review_after(Duration delay) {
  timer_ = loop_.after(delay, [this] { review(); });
}

void CheckpointQueue::review() {
  const Instant now = loop_.now();
  std::vector<Task> called;
  for (auto& [window, waiting] : lines_) {
    window.review();
    for (auto next = waiting.begin(); next != waiting.end() && window.has_room();) {
      Turn& turn = *next->second;
      if (window.is_stuck(turn.request_.shard)) {
        ++next;
        continue;
      }
      next = waiting.erase(next);
      if (now - turn.since_ > congested_wait) congested_at_ = now;
      charge(turn);
      called.push_back(std::exchange(turn.request_.on_turn, nullptr));
    }
    if (!waiting.empty()) review_after(review_every);
  }
  for (Task& on_turn : called) on_turn();
}

}  // namespace perdure::process
