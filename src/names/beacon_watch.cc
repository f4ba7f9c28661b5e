#include "names/beacon_watch.h"

#include <algorithm>
#include <ranges>

namespace perdure::names {
namespace {

constexpr std::size_t radix = 8;
/// A lone signal leaves at once. In a restart they gather for this long.
constexpr Duration batch_gap = 100ms;
constexpr Duration signal_period = 1s;
constexpr Duration signal_life = 2500ms;
/// A doubt counts from its third signal, by when a denial has had time to come. Signals that waited
/// in a dead link come all at once, and so never count.
constexpr Duration doubt_time_min = 1500ms;
/// It outlasts a change of the node that says so.
constexpr Duration missed_life = 10s;
/// Far longer than a signal goes round, so that none is passed on for ever.
constexpr Duration remember_for = 1min;
constexpr std::size_t name_bytes_max = 64;

}  // namespace

BeaconWatch::BeaconWatch(io::Loop& loop, io::Network& network, io::Port& port,
                         OnAdmitted on_admitted)
    : loop_(loop),
      network_(network),
      on_admitted_(std::move(on_admitted)),
      serving_(
          port.serve(std::string(beacon_service), std::bind_front(&BeaconWatch::accept, this))) {}

void BeaconWatch::set_nodes(const std::vector<io::Address>& nodes) {
  neighbours_.clear();
  for (std::size_t step = 1; step < nodes.size(); step *= radix) {
    for (std::size_t place = step; place < std::min(step * radix, nodes.size()); place += step) {
      neighbours_.emplace_back(loop_, network_, nodes[place]);
    }
  }
}

std::optional<Starting> BeaconWatch::starting(const std::string& name,
                                              std::uint64_t other_than) const {
  const auto found = speakers_.find(name);
  if (found == speakers_.end()) return std::nullopt;
  const Speaker* latest = nullptr;
  for (const Speaker& speaker : found->second) {
    if (speaker.nonce == other_than || speaker.word != Signal::STARTING) continue;
    if (latest == nullptr || speaker.last_heard > latest->last_heard) latest = &speaker;
  }
  if (latest == nullptr) return std::nullopt;
  return Starting{latest->first_heard, latest->last_heard + signal_life};
}

bool BeaconWatch::is_said_down(const std::string& name) const {
  const auto says_so = [&](const Speaker& speaker) {
    const bool doubt_stands =
        speaker.doubts_since && speaker.last_heard - *speaker.doubts_since >= doubt_time_min;
    return (speaker.word == Signal::DOWN || doubt_stands) &&
           loop_.now() < speaker.last_heard + signal_life;
  };
  const auto found = speakers_.find(name);
  return found != speakers_.end() && std::ranges::any_of(found->second, says_so);
}

bool BeaconWatch::is_a_server_missed() const { return loop_.now() < missed_until_; }

void BeaconWatch::set_misses_a_server(bool misses) {
  if (!misses) return missing_.cancel();
  if (!missing_.is_set()) say_missed();
}

void BeaconWatch::say_missed() {
  missing_.set_after(signal_period);
  if (loop_.now() >= spoken_for_until_) signal({}, Signal::MISSED);
}

void BeaconWatch::signal(const std::string& name, Signal::Word word) {
  if (serial_ == 0) nonce_ = loop_.random();
  Signal signal;
  signal.set_name(name);
  // A denial does not take the place of what this node says as the owner.
  signal.set_nonce(word == Signal::DENIAL ? ~nonce_ : nonce_);
  signal.set_serial(++serial_);
  signal.set_word(word);
  on_signal(signal);
}

void BeaconWatch::accept(std::unique_ptr<io::Link> link) {
  const auto sender = senders_.insert(senders_.end(), std::move(link));
  const auto on_message = [this, sender](std::string_view bytes) {
    Signals message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
    (*sender)->send({});
    for (Signal& signal : *message.mutable_signals()) on_signal(signal);
  };
  (*sender)->start({.on_message = on_message,
                    .on_close = [this, sender](const Error&) { senders_.erase(sender); }});
}

void BeaconWatch::on_signal(Signal& signal) {
  if (signal.name().size() > name_bytes_max || signal.serial() == 0) return;
  const Instant now = loop_.turn_time();
  std::vector<Speaker>& speakers = speakers_[signal.name()];
  auto speaker = std::ranges::find(speakers, signal.nonce(), &Speaker::nonce);
  if (speaker == speakers.end()) {
    speaker = speakers.insert(speaker, {.nonce = signal.nonce(), .first_heard = now});
  }
  if (signal.serial() <= speaker->serial) return;
  const bool is_doubt = signal.word() == Signal::DOUBT;
  if (!is_doubt) {
    for (Speaker& each : speakers) each.doubts_since.reset();
  } else if (!speaker->doubts_since || now >= speaker->last_heard + signal_life) {
    speaker->doubts_since = now;
  }
  speaker->serial = signal.serial();
  speaker->last_heard = now;
  speaker->word = signal.word();
  if (signal.word() == Signal::MISSED) on_missed(signal);
  const bool is_wanted = !signal.is_replicated() || is_needed_(signal);
  if (!(signal.is_admitted() || signal.is_logged()) || !on_admitted_(signal)) signal.clear_entry();
  speaker->withheld = is_wanted ? std::nullopt : std::optional(signal);
  if (is_doubt && has_quorum_ && has_quorum_(signal.name())) {
    this->signal(signal.name(), Signal::DENIAL);
  }
  sweeping_.set_by(now + remember_for);
  if (is_wanted) pass_on_soon(std::move(signal));
}

void BeaconWatch::on_missed(const Signal& signal) {
  const Instant now = loop_.turn_time();
  // All nodes may miss it, and one voice is enough.
  if (signal.nonce() > nonce_) spoken_for_until_ = now + signal_life;
  if (now < std::exchange(missed_until_, now + missed_life)) return;
  for (Speaker& speaker : speakers_ | std::views::values | std::views::join) {
    std::optional<Signal> last = std::exchange(speaker.withheld, {});
    if (last && now < speaker.last_heard + signal_life && is_needed_(*last)) {
      pass_on_soon(*std::move(last));
    }
  }
}

void BeaconWatch::pass_on_soon(Signal signal) {
  *unsent_.add_signals() = std::move(signal);
  passing_.set_by(std::max(loop_.turn_time(), passed_on_at_ + batch_gap));
}

void BeaconWatch::pass_on() {
  passed_on_at_ = loop_.now();
  const std::string bytes = std::exchange(unsent_, {}).SerializeAsString();
  for (SignalLink& neighbour : neighbours_) neighbour.send(bytes);
}

void BeaconWatch::sweep() {
  const Instant now = loop_.now();
  for (auto& [name, speakers] : speakers_) {
    std::erase_if(speakers,
                  [&](const Speaker& each) { return now >= each.last_heard + remember_for; });
  }
  std::erase_if(speakers_, [](const auto& named) { return named.second.empty(); });
  if (!speakers_.empty()) sweeping_.set_after(remember_for);
}

}  // namespace perdure::names
