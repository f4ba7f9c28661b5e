#include "site/etcd/admission.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <list>
#include <map>
#include <span>

#include "base/back_off.h"
#include "site/config/site_watch.h"
#include "site/etcd/member.h"
#include "site/etcd/membership.h"
#include "site/etcd/peers.h"
#include "site/etcd/questions.h"
#include "site/monitoring/exporter.h"

namespace perdure::site {
namespace {

/// Served on a member's client port for as long as it waits. The caller, which is empty too, sends
/// its name, and gets this member's.
constexpr const char* empty_service = "etcd.empty/2";
constexpr Duration answer_patience = 1s;
constexpr Duration pause_min = 5ms;
constexpr Duration pause_max = 1s;
constexpr Duration reserve_pause_max = 10s;
/// A member is given up after this many times `repair_after_s`.
constexpr int repair_spans = 10;
/// A cluster of two could lose its quorum in the middle of a removal.
constexpr std::size_t voters_min = 2;
constexpr const char* default_token = "etcd-cluster";
/// The token of a site's later clusters ends in a random number up to this, so that a member of an
/// earlier one cannot pass for a founder. The other founders find it by trying them all.
constexpr int generation_max = 65'535;
/// Before such a cluster is founded without a founder. Two that each took the lead would make two.
constexpr Duration straggler_patience = 3s;
/// An empty member that has been silent for so long is no longer expected to take the lead.
constexpr Duration leader_patience = 20s;

/// Release 0.3.1 had one generation, with no number.
std::string token_of(const std::string& first_token, int generation) {
  return first_token + "+" + (generation == 0 ? "" : std::to_string(generation));
}

/// etcd does not give out its token, but a founder's ID is the start of a hash of its URL and that.
bool has_token(const std::string& token, const EtcdMember& founder) {
  const std::string text = founder.peer_url + token;
  const std::vector<unsigned char> bytes(text.begin(), text.end());
  std::array<unsigned char, SHA_DIGEST_LENGTH> hash{};
  SHA1(bytes.data(), bytes.size(), hash.data());
  std::uint64_t id = 0;
  for (const unsigned char byte : std::span(hash).first<sizeof id>()) id = (id << 8) | byte;
  return founder.id == std::to_string(id);
}

/// Sends that part a name, and gives its own if it is empty.
std::optional<std::string> greet(const Context& context, const Part& other,
                                 const std::string& name) {
  const auto link = context.network->dial(other.address, empty_service);
  std::optional<std::string> answer;
  const auto stop = [&](auto&&...) { context.loop->stop(); };
  link->start({.on_message =
                   [&](std::string_view theirs) {
                     answer = theirs;
                     stop();
                   },
               .on_close = stop});
  link->send(name);
  const Hold deadline = context.loop->after(answer_patience, stop);
  context.loop->run();
  return answer;
}

/// A member in reserve has no keeper, so it answers commands and takes new keys itself. And it has
/// metrics as other parts do, which is how it is told from one that is down.
struct ReserveFront {
  ReserveFront(const Context& context, const Part& self, io::Port& port,
               std::unique_ptr<io::Port> door)
      : keepers_door(std::move(door)),
        service(context.serve_as(self.name, *keepers_door)),
        exporter(context, port, self, {.report = [](metrics::Page&) {}}) {}

  std::unique_ptr<io::Port> keepers_door;
  std::unique_ptr<PartService> service;
  Exporter exporter;
};

class Applicant {
 public:
  Applicant(const Context& context, const Part& self, io::Port& port)
      : context_(context),
        self_(self),
        port_(port),
        site_(context.site),
        watch_(context.site.file),
        serving_(port.serve(empty_service, std::bind_front(&Applicant::accept, this))) {}

  /// Nothing while it must still wait.
  std::optional<Admission> try_once() {
    if (auto site = watch_.look(); site && site->find(self_.name)) site_ = std::move(*site);
    note_empty(self_.name);
    // All are asked first: a founder that is alone has no quorum, and its list counts only once the
    // others know of each other.
    std::vector<Part> witnesses = site_.parts_of(Kind::etcd);
    std::erase_if(witnesses,
                  [&](const Part& other) { return other.name == self_.name || is_waiting(other); });
    bool is_any_running = false;
    for (const Part& witness : witnesses) {
      std::optional<EtcdMembers> members = list_members(context_, witness.address);
      if (!members) continue;
      is_any_running = true;
      if (is_founding() && is_awaited_founder(*members)) return as_late_founder(*members);
      members = list_current_members(context_, witness.address);
      if (!members) continue;
      empty_.clear();
      leading_since_.reset();
      return follow(witness, *members);
    }
    // A member cannot be blamed for the time in which the cluster has no quorum.
    away_since_.clear();
    // The members that stayed wait in vain for those that moved, and will join the new cluster.
    // Any other that runs sets its data aside if it has no hope of a quorum.
    // Members that start together each wait a second for the others' answers, so one leads.
    if ((!is_any_running || has_moved(self_)) && is_founding() && leads_founders()) return found();
    leading_since_.reset();
    return std::nullopt;
  }

  void pause(Duration waited) {
    Duration pause = back_off(waited, pause_min, pause_max);
    if (std::exchange(is_all_well_, false)) {
      pause = std::clamp(site_.patience.repair / 6, pause_max, reserve_pause_max);
    }
    if (!is_in_reserve(self_)) {
      front_.reset();
    } else if (!front_) {
      // The last keeper may still have the port.
      auto door = context_.network->listen(address_of(self_.address, Door::keeper));
      if (door) front_.emplace(context_, self_, port_, std::move(*door));
    }
    context_.run_for(pause);
  }

 private:
  [[nodiscard]] bool is_founding() const { return may_found_etcd(site_, empty_.size()); }

  [[nodiscard]] bool leads_founders() const {
    for (const Part& founder : etcd_founders(site_)) {
      const auto heard = empty_.find(founder.name);
      if (heard != empty_.end() && context_.loop->now() - heard->second < leader_patience)
        return founder.name == self_.name;
    }
    return false;
  }

  /// Nothing while it waits for the other founders.
  std::optional<Admission> found() {
    Admission admission = as_founder(site_);
    if (site_.id == SiteId{} && !has_had_data(self_)) return admission;
    const Instant now = context_.loop->now();
    leading_since_ = leading_since_.value_or(now);
    const auto is_heard = [&](const Part& founder) { return empty_.contains(founder.name); };
    if (!std::ranges::all_of(etcd_founders(site_), is_heard) &&
        now - *leading_since_ < straggler_patience) {
      return std::nullopt;
    }
    const auto generation = static_cast<int>(context_.loop->random() % generation_max) + 1;
    admission.token = token_of(admission.token, generation);
    return admission;
  }

  void note_empty(std::string_view name) { empty_[std::string(name)] = context_.loop->now(); }

  [[nodiscard]] std::string own_url() const { return etcd_url(self_.address, Door::peers); }

  [[nodiscard]] bool is_awaited_founder(const EtcdMembers& members) const {
    const auto self = std::ranges::find(members, own_url(), &EtcdMember::peer_url);
    return self != members.end() && !self->has_run && !self->name.empty();
  }

  /// A cluster that 0.3.0 founded has the default token. If members have moved out of it, they are
  /// founding another.
  [[nodiscard]] Admission as_late_founder(const EtcdMembers& members) const {
    Admission admission = as_founder(site_);
    const auto is_listed = [&](const EtcdMember& one) { return find_part(site_, one) != nullptr; };
    const EtcdMember& self = *std::ranges::find(members, own_url(), &EtcdMember::peer_url);
    if (has_token(admission.token, self)) return admission;
    for (int generation = 0; generation <= generation_max; ++generation) {
      std::string token = token_of(admission.token, generation);
      if (!has_token(token, self)) continue;
      admission.token = std::move(token);
      return admission;
    }
    if (has_token(default_token, self) && std::ranges::all_of(members, is_listed))
      admission.token.clear();
    return admission;
  }

  /// etcd wants the URLs as the others have them, which site.toml may spell otherwise.
  [[nodiscard]] Admission as_newcomer(const EtcdMembers& members, const EtcdMember& self) const {
    Admission admission{.state = "existing", .learner_id = self.is_learner ? self.id : ""};
    for (const EtcdMember& member : members) {
      admission.cluster.push_back((member.id == self.id ? self_.name : member.id) + "=" +
                                  member.peer_url);
    }
    return admission;
  }

  void accept(std::unique_ptr<io::Link> link) {
    const auto caller = callers_.insert(callers_.end(), std::move(link));
    (*caller)->start({.on_message =
                          [this, caller](std::string_view name) {
                            note_empty(name);
                            (*caller)->send(self_.name);
                          },
                      .on_close = [this, caller](const Error&) { callers_.erase(caller); }});
  }

  bool is_waiting(const Part& other) {
    const std::optional<std::string> name = greet(context_, other, self_.name);
    if (name) note_empty(*name);
    return name.has_value();
  }

  /// Takes the next step, given the members that `witness` knows of. etcd adds none while a voter
  /// is down, so the lost ones go first.
  std::optional<Admission> follow(const Part& witness, const EtcdMembers& members) {
    const auto self = std::ranges::find(members, own_url(), &EtcdMember::peer_url);
    const bool has_place = count_voters(members) < etcd_founders(site_).size();
    const auto is_gone = [&](const EtcdMember& member) {
      // Its own former self, which site.toml now spells otherwise, is one too.
      if (is_same_place(address_of(member), self_.address)) return member.peer_url != own_url();
      return find_part(site_, member) == nullptr && !is_in_touch(context_, member, witness.address);
    };
    if (const EtcdMember* namesake = find_namesake(context_, site_, members)) {
      rest(fmt::format("{} runs at {}, which is not its address in site.toml", namesake->name,
                       address_of(*namesake).text()));
    } else if (const auto gone = std::ranges::find_if(members, is_gone); gone != members.end()) {
      change(witness, remove_member(*gone), "remove the unlisted member at {}", gone->peer_url);
    } else if (self != members.end() && self->has_run) {
      change(witness, remove_member(*self), "forget what {} was", self_.name);
    } else if (self != members.end()) {
      return is_awaited_founder(members) ? as_late_founder(members) : as_newcomer(members, *self);
    } else if (const EtcdMember* lost = find_lost(witness, members)) {
      change(witness, remove_member(*lost), "remove the lost member at {}", lost->peer_url);
    } else if (has_place) {
      note_in_reserve(self_, false);
      change(witness, add_member(members, own_url()), "add {}", self_.name);
    } else {
      rest("etcd has all its members");
    }
    return std::nullopt;
  }

  void rest(std::string_view why) {
    if (!is_in_reserve(self_)) spdlog::info("{}, so this one is in reserve", why);
    note_in_reserve(self_, true);
    is_all_well_ = true;
  }

  /// If this machine cannot reach it and the witness can, the fault may be this machine's.
  [[nodiscard]] bool is_away(const Part& witness, const EtcdMember& member) const {
    if (list_members(context_, address_of(member)))
      return !is_healthy(context_, address_of(member));
    return !is_in_touch(context_, member, witness.address);
  }

  /// Asks each member for a read, and gives one that has served none for a long time, or null.
  const EtcdMember* find_lost(const Part& witness, const EtcdMembers& members) {
    const EtcdMember* lost = nullptr;
    const std::map<std::string, Instant> before = std::exchange(away_since_, {});
    for (const EtcdMember& member : members) {
      if (!is_away(witness, member)) continue;
      const Instant now = context_.loop->now();
      const Instant since = before.contains(member.id) ? before.at(member.id) : now;
      away_since_[member.id] = since;
      const bool may_go = member.is_learner || count_voters(members) > voters_min;
      if (may_go && now - since >= repair_spans * site_.patience.repair) lost = &member;
    }
    return lost;
  }

  void change(const Part& through, const EtcdRequest& request,
              fmt::format_string<const std::string&> what, const std::string& whom) {
    const Result<std::string> done = ask_etcd(context_, through.address, request);
    const std::string text = fmt::format(what, whom);
    if (done) {
      spdlog::info("this member has no data, so etcd was asked to {}", text);
    } else if (std::exchange(refused_, text) != text) {
      spdlog::info("etcd has refused to {}: {}", text, done.error().message);
    }
  }

  const Context& context_;
  const Part& self_;
  io::Port& port_;
  Site site_;
  SiteWatch watch_;
  /// The members that have been empty at some time since a cluster was last seen to work, and when
  /// each last said so.
  std::map<std::string, Instant> empty_;
  /// Since when it has been this member's turn to found a cluster.
  std::optional<Instant> leading_since_;
  /// By ID, the members that served no read in the last round.
  std::map<std::string, Instant> away_since_;
  /// The last round found a working cluster with no place to fill.
  bool is_all_well_ = false;
  /// The last change that was logged as refused.
  std::string refused_;
  std::list<std::unique_ptr<io::Link>> callers_;
  Hold serving_;
  std::optional<ReserveFront> front_;
};

}  // namespace

io::Address address_of(io::Address member, Door door) {
  member.port += static_cast<int>(door);
  return member;
}

std::string etcd_url(const io::Address& member, Door door) {
  const auto [host, port] = address_of(member, door);
  return fmt::format("https://{}:{}", host.contains(':') ? "[" + host + "]" : host, port);
}

Admission as_founder(const Site& site) {
  Admission admission{.state = "new"};
  for (const Part& member : etcd_founders(site)) {
    admission.cluster.push_back(member.name + "=" + etcd_url(member.address, Door::peers));
  }
  // Otherwise one that has moved to another's address gets that one's ID, and etcd refuses to start
  // while a member of the old cluster remembers it.
  admission.token = fmt::format("{}", fmt::join(admission.cluster, ","));
  return admission;
}

bool is_empty_member(const Context& context, const Part& member) {
  // It takes the name that it is sent for that of an empty member.
  return greet(context, member, member.name).has_value();
}

Result<Admission> await_admission(const Site& site, const Part& member) {
  // A gateway starts a thread that lasts as long as its loop, and the caller is about to fork.
  const Context context = TRY(Context::open(site, net::KeyRing::Rereads::never));
  const auto port = TRY(context.network->listen(member.address));
  Applicant applicant(context, member, *port);
  spdlog::info("this member has no data; waiting to hear from the others");

  for (const Instant began = context.loop->now();; applicant.pause(context.loop->now() - began)) {
    if (const auto admission = applicant.try_once()) {
      note_in_reserve(member, false);
      return *admission;
    }
  }
}

}  // namespace perdure::site
