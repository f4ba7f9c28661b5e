#include "names/feed.h"

#include "names/protocol.h"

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
           std::uint32_t witnesses, SiteIdSource site, Start start)
    : loop_(loop),
      table_(table),
      witnesses_(witnesses),
      site_(std::move(site)),
      start_(start),
      is_for_replicas_(service == peer_service),
      serving_(port.serve(std::string(service), std::bind_front(&Feed::accept, this))) {}

void Feed::accept(std::unique_ptr<io::Link> link) {
  const auto list = std::make_shared<Links*>(start_ == Start::at_once ? &links_ : &askers_);
  const auto place = (*list)->insert((*list)->end(), std::move(link));
  const auto on_message = [this, list, place](std::string_view bytes) {
    Query query;
    if (*list == &links_ || !query.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
        !answer(**place, std::move(query))) {
      return;
    }
    links_.splice(links_.end(), askers_, place);
    *list = &links_;
  };
  (*place)->start({.on_message = on_message,
                   .on_close = [list, place](const Error&) { (*list)->erase(place); }});
  if (start_ == Start::at_once) send_table(**place);
}

bool Feed::answer(io::Link& link, Query query) {
  if (query.names().empty() && query.digest() != table_.digest()) {
    send_table(link);
    return true;
  }
  std::vector<std::string> known;
  for (std::string& name : *query.mutable_names()) {
    if (table_.find(name) != nullptr) known.push_back(std::move(name));
  }
  for (const std::string& batch : encode(known)) link.send(batch);
  return query.names().empty();
}

void Feed::send_table(io::Link& link) {
  if (snapshot_.empty()) {
    std::vector<std::string> names;
    for (const auto& [name, row] : table_.rows()) names.push_back(name);
    snapshot_ = encode(names);
    snapshot_expiry_ = loop_.after(snapshot_life, [this] { snapshot_.clear(); });
  }
  for (const std::string& batch : snapshot_) link.send(batch);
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
  if (links_.empty()) return;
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
    if (!is_for_replicas_) entry.clear_testament();
  }
  batch.set_complete(complete_);
  batches.push_back(batch.SerializeAsString());
  return batches;
}

}  // namespace perdure::names
