#include "names/replica/replica.h"

#include <spdlog/spdlog.h>

#include "base/back_off.h"
#include "base/invariant.h"
#include "names/bindings.h"
#include "names/protocol.h"

namespace perdure::names {
namespace {

/// A lone change leaves at once. In a storm changes gather, and for longer the more subscribers a
/// batch must be sent to, so that pushing leaves most of the time for registering.
constexpr Duration batch_gap_min = 10ms;
constexpr Duration batch_gap_per_subscriber = 300us;
/// After a calm, so many changes need only the short gap, as when one shard's servers move.
constexpr int prompt_changes_max = 32;
constexpr Duration prompt_gap = 2ms;
constexpr Duration save_delay = 20ms;
constexpr Duration first_read_pause = 100ms;
/// Picks up a rebind that it was not told of, and mends a wiped control store.
constexpr Duration reread_pause = 30s;
constexpr Duration peer_patience = 2s;

}  // namespace

Replica::Replica(io::Loop& loop, io::Network& network, io::Port& port, control::Store& control,
                 Options options)
    : loop_(loop),
      network_(network),
      control_(control),
      site_(options.cached.site()),
      registry_(loop, port, control, site_, table_, options.retire_volumes,
                std::bind_front(&Replica::may_judge, this),
                std::bind_front(&Replica::on_local_change, this)),
      subscribers_(loop, port, table_service, table_, ~0U, options.cached.site),
      peers_(loop, port, peer_service, table_, 1U << Registry::source, options.cached.site),
      started_at_(loop.now()),
      had_cache_(!options.cached.entries.empty()),
      unasked_nodes_(had_cache_ ? options.nodes : std::vector<io::Address>()),
      reread_serving_(
          port.serve(std::string(reread_service), std::bind_front(&Replica::reread_for, this))),
      recall_(loop, network, had_cache_ ? std::vector<io::Address>() : options.nodes,
              std::bind_front(&Replica::on_recalled, this), options.cached.site),
      saver_(loop, table_, save_delay, std::move(options.cached.save)) {
  recall_.check_against(table_);
  for (const Entry& entry : options.cached.entries) remember(entry);
  std::ignore = table_.take_changes();
  set_peers(options.peers);
  read_bindings();
  beat();
}

/// Most addresses do not outlive a restart, and a server that lives will give its own.
void Replica::report(metrics::Page& page) const {
  const auto runs = [](const auto& row) { return row.second.witnesses != 0; };
  page.gauge("perdure_names_servers", "Names that are bound.", table_.rows().size());
  page.gauge("perdure_names_servers_running", "Those whose servers are connected to a replica.",
             std::ranges::count_if(table_.rows(), runs));
  page.gauge("perdure_names_subscribers", "Nodes and commands that follow this replica.",
             subscribers_.size());
  page.gauge("perdure_names_complete", "1 once it knows every binding.", complete_ ? 1 : 0);
}

void Replica::remember(Entry entry) {
  entry.clear_address();
  table_.learn(entry);
}

void Replica::on_recalled(const Batch& batch) {
  for (const Entry& entry : batch.entries()) remember(entry);
  publish_soon();
  if (recall_.is_done() && !table_.rows().empty()) read_bindings();
}

void Replica::set_peers(const std::vector<io::Address>& peers) {
  INVARIANT(peers.size() < replicas_max);
  std::set<io::Address> added(peers.begin(), peers.end());
  std::erase_if(followed_, [&](const auto& followed) {
    const auto& [source, peer] = followed;
    if (added.erase(peer.address) > 0) return false;
    table_.forget(source);
    peers_heard_.erase(source);
    return true;
  });
  for (const io::Address& peer : added) follow(peer);
  publish_soon();
}

void Replica::follow(const io::Address& peer) {
  Table::Source source = Registry::source + 1;
  while (followed_.contains(source)) ++source;
  followed_[source].address = peer;
  followed_[source].link = std::make_unique<Uplinks>(
      loop_, network_, std::vector{peer}, peer_service, table_heartbeat,
      Uplinks::Events{
          .on_message = [this, source](std::size_t,
                                       std::string_view batch) { on_peer_batch(source, batch); },
          .on_lost =
              [this, source](std::size_t) {
                table_.forget(source);
                publish_soon();
              }});
}

void Replica::on_peer_batch(Table::Source source, std::string_view message) {
  const std::optional<Batch> batch = read_batch(message, site_);
  if (!batch) return;
  for (const Entry& entry : batch->entries()) table_.merge(entry, source);
  peers_heard_.insert(source);
  if (batch->complete()) set_complete();
  publish_soon();
  if (complete_ && table_.has_progress()) saver_.save_soon();
}

void Replica::on_local_change(const std::string& name) {
  local_changes_.insert(name);
  publish_soon();
}

void Replica::doubt_cache() {
  if (second_opinion_) return;
  doubted_at_ = loop_.now();
  const auto on_batch = [this](const Batch& batch) {
    for (const Entry& entry : batch.entries()) remember(entry);
    publish_soon();
  };
  second_opinion_ = std::make_unique<Recall>(loop_, network_, unasked_nodes_, on_batch,
                                             [site = site_] { return site; });
  second_opinion_->check_against(table_);
}

/// The control store may have been wiped or rolled back, and then only the other replicas and the
/// nodes know what our cache does not. With no word from them, a new site looks just the same.
bool Replica::may_judge(const Entry& announced) {
  const Entry* known = table_.find(announced.name());
  if (!recall_.is_done() && known == nullptr) return false;
  if (known == nullptr || known->volume() != announced.volume()) {
    doubt_cache();
    if (!second_opinion_->is_done() && loop_.now() - doubted_at_ < peer_patience) return false;
  }
  if (peers_heard_.size() == followed_.size()) return true;
  if (had_cache_ && known != nullptr && known->volume() == announced.volume()) return true;
  return !table_.rows().empty() && loop_.now() - started_at_ >= peer_patience;
}

void Replica::read_bindings() {
  list_bindings(control_, lifetime_.guard([this](const Result<std::vector<Entry>>& bindings) {
    const Duration retry_pause =
        back_off(loop_.now() - started_at_, first_read_pause, reread_pause);
    bindings_timer_ =
        loop_.after(bindings ? reread_pause : retry_pause, [this] { read_bindings(); });
    if (!bindings && bindings.error().code == ENOTSUP) spdlog::warn("{}", bindings.error().message);
    if (complete_) saver_.save_soon();
    if (bindings) on_bindings(*bindings);
  }));
}

void Replica::reread_for(std::unique_ptr<io::Link> link) {
  link->start({.on_message = [](std::string_view) {}, .on_close = [](const Error&) {}});
  list_bindings(control_, lifetime_.guard([this, link = std::move(link)](const auto& bindings) {
    if (bindings) on_bindings(*bindings);
  }));
}

void Replica::on_bindings(const std::vector<Entry>& bindings) {
  std::map<std::string, std::uint64_t> stored;
  for (const Entry& binding : bindings) {
    table_.learn(binding);
    stored[binding.name()] = binding.binding();
  }
  set_complete();
  publish_soon();

  if (!to_restore_.empty()) return;
  for (const auto& [name, row] : table_.rows()) {
    if (stored[name] < row.entry.binding()) to_restore_.push_back(name);
  }
  restore_next_binding();
}

void Replica::restore_next_binding() {
  if (to_restore_.empty()) return;
  names::bind(control_, *table_.find(to_restore_.back()),
              lifetime_.guard([this](const Result<Entry>& binding) {
                // After a failure, the next reading finds them again.
                if (!binding) return to_restore_.clear();
                to_restore_.pop_back();
                if (to_restore_.empty()) spdlog::info("all bindings are back in the control store");
                restore_next_binding();
              }));
}

void Replica::set_complete() {
  if (!recall_.is_done()) recall_.on_bindings_read();
  if (std::exchange(complete_, true)) return;
  subscribers_.set_complete();
  peers_.set_complete();
  publish();
}

Duration Replica::batch_gap() const {
  return std::max(batch_gap_min, batch_gap_per_subscriber * subscribers_.size());
}

void Replica::publish_soon() {
  if (publish_timer_ || (!table_.has_changes() && local_changes_.empty())) return;
  const Duration gap = prompt_changes_ > 0 ? prompt_gap : batch_gap();
  const Duration delay = std::max<Duration>(published_at_ + gap - loop_.now(), 0s);
  publish_timer_ = loop_.after(delay, [this] { publish(); });
}

void Replica::publish() {
  publish_timer_ = {};
  const std::vector<std::string> changes = table_.take_changes();
  const Duration pause = loop_.now() - std::exchange(published_at_, loop_.now());
  const std::int64_t earned =
      std::min<std::int64_t>(prompt_changes_ + pause / batch_gap(), prompt_changes_max);
  prompt_changes_ = std::max<std::int64_t>(earned - std::ssize(changes), 0);
  std::set<std::string> for_peers = std::exchange(local_changes_, {});
  for_peers.insert(changes.begin(), changes.end());
  subscribers_.publish(changes);
  peers_.publish({for_peers.begin(), for_peers.end()});
  for (const std::string& name : changes) registry_.review(name);
  if (!changes.empty()) saver_.save_soon();
}

void Replica::beat() {
  heartbeat_timer_ = loop_.after(table_heartbeat, [this] {
    // A server reports to only two replicas, and any other may be the one to judge its next start.
    if (complete_ && table_.has_progress()) saver_.save_soon();
    local_changes_.merge(table_.take_progress());
    publish();
    beat();
  });
}

}  // namespace perdure::names
