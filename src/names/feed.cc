#include "names/feed.h"

namespace perdure::names {
namespace {

constexpr int entries_per_batch_max = 1000;
/// A subscriber this far behind is dropped. It gets a fresh table when it comes back.
constexpr std::size_t backlog_bytes_max = 16 << 20;
/// In a restart subscribers come all at once, and share one encoding of the table for this long.
constexpr Duration snapshot_life = 50ms;

}  // namespace

std::optional<Batch> read_batch(std::string_view message, SiteId own) {
  Batch batch;
  if (!batch.ParseFromArray(message.data(), static_cast<int>(message.size()))) return std::nullopt;
  if (are_different_sites(SiteId{batch.site()}, own)) return std::nullopt;
  return batch;
}

Feed::Feed(io::Loop& loop, io::Port& port, std::string_view service, const Table& table,
           std::uint32_t witnesses, SiteIdSource site)
    : loop_(loop),
      table_(table),
      witnesses_(witnesses),
      site_(std::move(site)),
      serving_(port.serve(std::string(service), std::bind_front(&Feed::accept, this))) {}

void Feed::accept(std::unique_ptr<io::Link> link) {
  const auto place = links_.insert(links_.end(), std::move(link));
  (*place)->start({.on_message = [](std::string_view) {},
                   .on_close = [this, place](const Error&) { links_.erase(place); }});
  if (snapshot_.empty()) {
    std::vector<std::string> names;
    for (const auto& [name, row] : table_.rows()) names.push_back(name);
    snapshot_ = encode(names);
    snapshot_expiry_ = loop_.after(snapshot_life, [this] { snapshot_.clear(); });
  }
  for (const std::string& batch : snapshot_) (*place)->send(batch);
}

void Feed::set_complete() {
  complete_ = true;
  snapshot_.clear();
}

void Feed::set_unchecked(bool unchecked) {
  unchecked_ = unchecked;
  snapshot_.clear();
}

void Feed::publish(const std::vector<std::string>& names) {
  snapshot_.clear();
  std::erase_if(links_, [](const auto& link) { return link->backlog_bytes() > backlog_bytes_max; });
  for (const std::string& batch : encode(names)) {
    for (const auto& link : links_) link->send(batch);
  }
}

std::vector<std::string> Feed::encode(const std::vector<std::string>& names) const {
  std::vector<std::string> batches;
  Batch batch;
  batch.set_site(site_().value());
  batch.set_unchecked(unchecked_);
  for (const std::string& name : names) {
    if (batch.entries_size() == entries_per_batch_max) {
      batches.push_back(batch.SerializeAsString());
      batch.clear_entries();
    }
    const Table::Row& row = table_.rows().at(name);
    Entry& entry = *batch.add_entries() = row.entry;
    entry.set_running((row.witnesses & witnesses_) != 0);
  }
  batch.set_complete(complete_);
  batches.push_back(batch.SerializeAsString());
  return batches;
}

}  // namespace perdure::names
