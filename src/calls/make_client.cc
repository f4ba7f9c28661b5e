#include "calls/make_client.h"

#include <algorithm>
#include <map>
#include <unordered_set>
#include <utility>

#include "calls/channel.h"
#include "calls/open_database.h"
#include "calls/unlogged_session.h"

namespace perdure::calls {
namespace {

/// Nodes that have dialled this machine in vain take this long to pass signals on to it again.
constexpr Duration deaf_after_start = 4s;

std::optional<io::Address> trunk_of(const names::Entry& entry) {
  const Result<io::Address> address = io::Address::parse(entry.address());
  if (!address || entry.trunk_port() == 0) return std::nullopt;
  return io::Address{address->host, static_cast<std::uint16_t>(entry.trunk_port())};
}

class ChannelClient final : public Client {
 public:
  ChannelClient(io::Loop& loop, io::Network& network, const Subscribe& subscribe, Paths* paths)
      : loop_(loop),
        network_(network),
        paths_(paths),
        table_(subscribe([this](const std::vector<std::string>& names) { on_change(names); })) {
    if (paths == nullptr) return;
    paths->watch(lifetime_.guard([this](const Paths::Host& host) {
      for (auto& [name, channel] : channels_) channel.on_path_changed(host);
    }));
  }

  std::unique_ptr<Session> open_session(Caller caller, Session::Events events) override {
    return std::make_unique<UnloggedSession>(loop_, *this, std::move(caller), std::move(events));
  }

  Channel& channel_to(const std::string& server) override {
    const auto [found, is_new] =
        channels_.try_emplace(server, loop_, network_, server, paths_, &multiplexer_);
    if (is_new) on_change({server});
    return found->second;
  }

  void prepare(const std::string& server) override {
    if (!connect_early(channel_to(server))) unlisted_.insert(server);
  }

  ServerState state_of(const std::string& server) const override {
    const auto* entry = table_->find(server);
    const bool known = !table_->complete() || entry != nullptr;
    const bool is_retired =
        entry != nullptr && entry->volume().empty() && !entry->former_volumes().empty();
    const auto found = channels_.find(server);
    if (found == channels_.end())
      return {.known = known, .is_retired = is_retired, .trouble = "not called yet"};
    const Channel& channel = found->second;
    const Instant now = loop_.now();
    const Instant starting_until = std::min(now, awaited_start_until(server, channel));
    const bool is_starting = starting_until == now;
    std::string trouble = channel.trouble();
    if (is_starting && !trouble.empty()) {
      trouble = "starting, or waiting for the name service or its shard";
    }
    return {.known = known,
            .is_retired = is_retired,
            .rebuilt_at = std::max(starting_until, channel.rebuilt_at()),
            .served_at = channel.served_at(),
            .transfer_time = channel.transfer_time(),
            .refused_at = channel.refused_at(),
            .volume = channel.volume(),
            .trouble = std::move(trouble),
            .is_down = !is_starting && channel.is_down(),
            .down_since = std::max(starting_until, channel.down_since()),
            .is_said_down = !channel.is_in_touch() && table_->is_said_down(server),
            .may_have_restarted =
                !channel.is_in_touch() && (table_->may_be_behind() || now < deaf_until_),
            .lost_at = channel.lost_at(),
            .incarnation = channel.entry().position().incarnation(),
            .address = channel.entry().address()};
  }

  Sighting last_seen(const std::string& server) const override {
    const auto found = channels_.find(server);
    return found == channels_.end() ? Sighting{} : found->second.last_seen();
  }

  void recall(const std::string& server, const Sighting& sighting) override {
    channel_to(server).recall(sighting);
  }

  std::vector<std::string> servers_open_at(std::string_view peer) const override {
    std::vector<std::string> servers;
    for (const names::Entry* entry : table_->with_open_databases()) {
      if (may_reach(peer, entry->open_database())) servers.push_back(entry->name());
    }
    return servers;
  }

 private:
  /// Until when a start of that server is known to run that the channel has yet to reach. One that
  /// only stands beside a server that still answers holds no call up.
  [[nodiscard]] Instant awaited_start_until(const std::string& server,
                                            const Channel& channel) const {
    const auto start = table_->starting(server, channel.reached_nonce());
    if (!start || (channel.is_in_touch() && channel.heard_at() > start->first_heard)) return {};
    return start->until;
  }

  void on_change(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      const auto found = channels_.find(name);
      if (found == channels_.end()) continue;
      if (const names::Entry* entry = table_->find(name)) found->second.announce(*entry);
      if (unlisted_.contains(name) && connect_early(found->second)) unlisted_.erase(name);
    }
  }

  /// Opens the server's trunk, or else its own link. False if it has no address yet.
  ///
  /// One channel is enough for a trunk. The others' hellos ride with their first calls, where they
  /// cost no time, and no packets of their own.
  bool connect_early(Channel& channel) {
    if (channel.entry().address().empty()) return false;
    if (openers_.size() > channels_.size()) openers_.clear();
    const std::optional<io::Address> trunk = trunk_of(channel.entry());
    Channel* opener = &channel;
    if (trunk) {
      Channel*& known = openers_[*trunk];
      if (known == nullptr || !known->entry().running() || trunk_of(known->entry()) != trunk)
        known = &channel;
      opener = known;
    }
    opener->prepare();
    return true;
  }

  io::Loop& loop_;
  io::Network& network_;
  Paths* paths_;
  io::Multiplexer multiplexer_{loop_, network_};
  Lifetime lifetime_;
  Instant deaf_until_ = loop_.now() + deaf_after_start;
  /// Never erased, since a channel's connection numbers must go on rising.
  std::map<std::string, Channel> channels_;
  /// The servers that are to be prepared once they have an address.
  std::unordered_set<std::string> unlisted_;
  /// By trunk: the channel that has opened it.
  std::map<io::Address, Channel*> openers_;
  std::unique_ptr<names::Subscriber> table_;
};

}  // namespace

std::unique_ptr<Client> make_client(io::Loop& loop, io::Network& network,
                                    const Subscribe& subscribe, Paths* paths) {
  return std::make_unique<ChannelClient>(loop, network, subscribe, paths);
}

std::unique_ptr<Client> make_client(io::Loop& loop, io::Network& network,
                                    std::vector<io::Address> names) {
  return make_client(loop, network, [&](names::Subscriber::OnChange on_change) {
    return names::subscribe(loop, network, std::move(names), std::move(on_change));
  });
}

}  // namespace perdure::calls
