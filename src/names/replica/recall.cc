#include "names/replica/recall.h"

#include <algorithm>

#include "names/feed.h"
#include "names/protocol.h"

namespace perdure::names {

Recall::Recall(io::Loop& loop, io::Network& network, const std::vector<io::Address>& nodes,
               std::function<void(const Batch&)> on_batch, SiteIdSource site, const Wish& wish)
    : loop_(loop),
      on_batch_(std::move(on_batch)),
      site_(std::move(site)),
      needed_(nodes.empty() ? 0 : nodes.size() / 2 + 1),
      follows_(wish.follows) {
  const auto greeting = [query = wish.query] { return query().SerializeAsString(); };
  for (const io::Address& address : nodes) {
    const auto on_message = [this, node = links_.size()](std::size_t, std::string_view message) {
      this->on_message(node, message);
    };
    links_.push_back(std::make_unique<Uplinks>(
        loop, network, std::vector{address}, recall_service, table_heartbeat,
        Uplinks::Events{.greeting = greeting, .on_message = on_message}));
  }
}

void Recall::on_message(std::size_t node, std::string_view message) {
  const std::optional<Batch> batch = read_batch(message, site_());
  if (!batch || (!follows_ && heard_.contains(node))) return;
  if (batch->complete()) heard_.insert(node);
  if (known_ != nullptr && batch->unchecked()) {
    std::ranges::copy(batch->entries(), std::back_inserter(arriving_[node]));
    if (batch->complete()) held_.insert(arriving_.extract(node));
  } else {
    on_batch_(*batch);
  }
  if (!batch->complete()) return;
  judge_held_tables();
  hang_up_soon();
}

void Recall::on_bindings_read() {
  has_read_bindings_ = true;
  judge_held_tables();
  hang_up_soon();
}

void Recall::judge_held_tables() {
  if (held_.empty()) return;
  const std::vector<Entry> ours = known_->rows().empty() ? agreed_table() : known_->entries();
  if (ours.empty()) return;
  Batch believed;
  for (const auto& [node, table] : std::exchange(held_, {})) {
    if (share_a_volume(table, ours)) believed.mutable_entries()->Add(table.begin(), table.end());
  }
  on_batch_(believed);
}

std::vector<Entry> Recall::agreed_table() const {
  const std::size_t enough = has_read_bindings_ ? held_.size() / 2 + 1 : needed_;
  if (heard_.size() < needed_ || held_.size() < enough) return {};
  for (const auto& held : held_) {
    const std::size_t agreeing = std::ranges::count_if(
        held_, [&](const auto& other) { return share_a_volume(held.second, other.second); });
    if (agreeing >= enough) return held.second;
  }
  return {};
}

void Recall::hang_up_soon() {
  if (follows_) return;
  loop_.post(lifetime_.guard([this] {
    if (is_done()) return links_.clear();
    for (const std::size_t node : heard_) links_[node].reset();
  }));
}

}  // namespace perdure::names
