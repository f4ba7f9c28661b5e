#include "calls/paths.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "calls/protocol.h"
#include "calls/relay.h"
#include "calls/relay.pb.h"
#include "liveness/timing.h"

namespace perdure::calls {
namespace {

constexpr Duration tick_period = 100ms;
/// A doubt that is not repeated for this long has ended with its calls.
constexpr Duration doubt_life = 3s;
constexpr Duration trial_gap = 1s;
constexpr Duration trial_time = 3s;
/// The direct dial gets as long again as the relay took, and at least this.
constexpr Duration handicap_min = 200ms;
/// One host behind a cut means that its rack's others are too.
constexpr int trials_per_success = 4;
/// Of two other racks, one is not the server's.
constexpr std::size_t relays_per_trial = 2;
/// A path that comes and goes is worse than a relay.
constexpr Duration direct_period = 2s;
constexpr int direct_answers_needed = 2;
constexpr Duration idle_time_max = 1min;
/// It fills a jumbo frame.
constexpr std::size_t padding_bytes = 9000;

}  // namespace

Instant Paths::Host::answered_at() const {
  return owed_ == Owed::message ? heard_at_ : owed_ == Owed::greeting ? greeted_at_ : passed_at_;
}

void Paths::set_nodes(const std::string& own_rack, const std::vector<Node>& nodes) {
  std::map<std::string, std::vector<io::Address>> racks;
  for (const Node& node : nodes) racks[node.rack].push_back(node.address);
  // With fewer racks, a relay can only mend the path between two machines.
  if (racks.size() > relays_per_trial) racks.erase(own_rack);
  const auto each = std::views::values(racks);
  racks_.assign(each.begin(), each.end());
}

std::unique_ptr<io::Link> Paths::dial(const Server& server) {
  Host& host = to(server.address.host);
  host.witness_ = server;
  return dial_by(host.relay_, server);
}

std::unique_ptr<io::Link> Paths::dial_by(const std::optional<io::Address>& relay,
                                         const Server& server) {
  if (!relay) return network_.dial(server.address, service_name);
  RelayRequest request;
  request.set_server(server.name);
  request.set_address(server.address.text());
  std::unique_ptr<io::Link> tunnel = network_.dial(*relay, relay_service);
  tunnel->send(request.SerializeAsString());
  return tunnels_.dial(std::move(tunnel), service_name);
}

// A server refuses a probe, which so can have no effect there.
std::unique_ptr<io::Link> Paths::probe(const std::optional<io::Address>& relay,
                                       const Server& server, bool trusts_refusal,
                                       const std::function<void(bool)>& on_end) {
  std::unique_ptr<io::Link> link = dial_by(relay, server);
  link->start({.on_message = [on_end](std::string_view) { on_end(true); },
               .on_close =
                   [on_end, is_direct = !relay, trusts_refusal](const Error& error) {
                     on_end(is_direct && !is_silence(error) &&
                            (trusts_refusal || !is_refusal(error)));
                   }});
  ToServer message;
  message.set_padding(std::string(padding_bytes, ' '));
  link->send(message.SerializeAsString());
  return link;
}

void Paths::doubt(const Server& server, Owed owed) {
  if (racks_.empty()) return;
  Host& host = to(server.address.host);
  host.doubted_at_ = loop_.now();
  if (host.answered_at() >= host.doubted_since_) host.silent_.clear();
  if (host.silent_.empty()) {
    host.doubted_since_ = host.doubted_at_;
    host.owed_ = Owed::message;
  }
  if (!host.relay_) host.owed_ = std::max(host.owed_, owed);
  const auto known = std::ranges::find(host.silent_, server.name, &Server::name);
  (known == host.silent_.end() ? host.silent_.emplace_back() : *known) = server;
  if (std::ranges::count(troubled_, &host) == 0) troubled_.push_back(&host);
  tick_.set_by(host.doubted_at_ + liveness::acknowledgement_wait);
}

std::size_t Paths::relayed_hosts() const {
  return std::ranges::count_if(troubled_, [](Host* host) { return host->relay_.has_value(); });
}

void Paths::tick() {
  const Instant now = loop_.now();
  for (Host* host : troubled_) {
    if (host->answered_at() >= host->doubted_since_ || now >= host->doubted_at_ + doubt_life) {
      host->silent_.clear();
    }
    if (host->relay_ && now >= host->direct_due_) try_direct(*host);
  }
  for (auto next = trials_.begin(); next != trials_.end();) {
    if (const Place trial = next++; now >= trial->ends) judge(trial);
  }
  if (now >= next_trial_at_ && begin_trial()) next_trial_at_ = now + trial_gap;
  std::erase_if(troubled_, [](Host* host) {
    return host->silent_.empty() && !host->relay_ && !host->is_on_trial_;
  });
  if (!troubled_.empty()) tick_.set_after(tick_period);
}

std::vector<io::Address> Paths::choose_relays() {
  std::vector<io::Address> relays;
  const std::size_t first = static_cast<std::uint32_t>(loop_.random());
  for (std::size_t index = 0; index < relays_per_trial && !racks_.empty(); ++index) {
    const std::vector<io::Address>& rack = racks_[(first + index) % racks_.size()];
    relays.push_back(rack[loop_.random() % rack.size()]);
  }
  return relays;
}

bool Paths::begin_trial() {
  const Instant now = loop_.now();
  const Duration patience = liveness::acknowledgement_wait + extra_patience();
  Host* host = nullptr;
  for (Host* each : troubled_) {
    if (each->silent_.empty() || each->is_on_trial_ || now < each->doubted_since_ + patience) {
      continue;
    }
    if (host == nullptr || each->tried_at_ < host->tried_at_) host = each;
  }
  if (host == nullptr) return false;
  host->tried_at_ = now;
  host->is_on_trial_ = true;
  // Some of them may be dead.
  const Server& server = host->silent_[loop_.random() % host->silent_.size()];
  const auto trial = trials_.insert(trials_.end(), {*host, server, now, now + trial_time});
  trial->direct = probe({}, server, false, [this, trial](bool has_answered) {
    trial->direct.reset();
    if (!has_answered) return;
    trial->host.silent_.clear();
    change(trial->host, trial->server, {});
    end_trial(trial);
  });
  for (const io::Address& relay : choose_relays()) {
    trial->relayed[relay] =
        probe(relay, server, false, std::bind_front(&Paths::on_relayed, this, trial, relay));
  }
  return true;
}

void Paths::on_relayed(Place trial, const io::Address& relay, bool has_answered) {
  if (has_answered) {
    const Instant now = loop_.now();
    trial->relay = relay;
    trial->ends = now + std::max(handicap_min, now - trial->began);
    return trial->relayed.clear();
  }
  trial->relayed.erase(relay);
  if (trial->relayed.empty()) end_trial(trial);
}

void Paths::end_trial(Place trial) {
  trial->host.is_on_trial_ = false;
  trials_.erase(trial);
}

// If no relay has answered either, the host may be dead, and no relay is to be troubled with it.
void Paths::judge(Place trial) {
  const bool is_silent = trial->host.answered_at() < trial->began;
  const bool has_found_relay = is_silent && trial->relay;
  if (has_found_relay) trial->host.refuses_ = !trial->direct;
  if (is_silent) change(trial->host, trial->server, trial->relay);
  end_trial(trial);
  for (int count = 0; has_found_relay && count < trials_per_success; ++count) begin_trial();
}

void Paths::try_direct(Host& host) {
  if (loop_.now() >= host.heard_at_ + idle_time_max) return change(host, host.witness_, {});
  if (host.direct_) host.direct_answers_ = 0;
  host.direct_due_ = loop_.now() + direct_period;
  host.direct_ = probe({}, host.witness_, !host.refuses_, [this, &host](bool has_answered) {
    host.direct_.reset();
    host.direct_answers_ = has_answered ? host.direct_answers_ + 1 : 0;
    if (host.direct_answers_ == direct_answers_needed) change(host, host.witness_, {});
  });
}

void Paths::change(Host& host, const Server& server, std::optional<io::Address> relay) {
  if (!relay && !host.relay_) return;
  if (relay) {
    spdlog::warn("{} does not answer, so calls to it go through {}", server.address.host,
                 relay->text());
    host.heard_at_ = loop_.now();
    host.owed_ = Owed::message;
    host.silent_.clear();
  } else {
    spdlog::info("calls to {} go directly again", server.address.host);
  }
  host.relay_ = std::move(relay);
  host.witness_ = server;
  host.direct_.reset();
  host.direct_answers_ = 0;
  host.direct_due_ = loop_.now() + direct_period;
  if (on_change_) on_change_(host);
}

}  // namespace perdure::calls
