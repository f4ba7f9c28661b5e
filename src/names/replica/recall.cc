#include "names/replica/recall.h"

#include "names/feed.h"
#include "names/protocol.h"

namespace perdure::names {

Recall::Recall(io::Loop& loop, io::Network& network, const std::vector<io::Address>& nodes,
               std::function<void(const Batch&)> on_batch, SiteIdSource site)
    : loop_(loop),
      on_batch_(std::move(on_batch)),
      site_(std::move(site)),
      needed_(nodes.empty() ? 0 : nodes.size() / 2 + 1) {
  for (const io::Address& address : nodes) {
    const auto on_message = [this, node = links_.size()](std::size_t, std::string_view message) {
      this->on_message(node, message);
    };
    links_.push_back(std::make_unique<Uplinks>(loop, network, std::vector{address}, recall_service,
                                               table_heartbeat,
                                               Uplinks::Events{.on_message = on_message}));
  }
}

void Recall::on_message(std::size_t node, std::string_view message) {
  const std::optional<Batch> batch = read_batch(message, site_());
  if (!batch) return;
  if (batch->complete()) heard_.insert(node);
  on_batch_(*batch);
  loop_.post(lifetime_.guard([this, node] {
    if (is_done()) return links_.clear();
    if (heard_.contains(node)) links_[node].reset();
  }));
}

}  // namespace perdure::names
