#include "hosting/hosting.h"

#include "hosting/ownership.h"
#include "hosting/server_status.h"
#include "hosting/sweep.h"
#include "kit/copies/seeding.h"
#include "volumes/replicated/owner_link.h"

namespace perdure::hosting {
namespace {

/// A standby takes up this much of the log in one errand.
constexpr Duration tend_period = 100ms;

}  // namespace

/// This node's part in one volume shard. Events only ask for a turn, which does all that is due.
class Hosting::Member {
 public:
  Member(Facilities& facilities, store::FollowedShard shard)
      : copies(facilities, shard, [this] { on_change(); }),
        server_status_(facilities, copies, [this] { update_server_status(); }),
        timer_(facilities.loop, [this] { tend(); }),
        turn_(facilities.loop, [this] { tend(); }) {}

  void tend_now() { turn_.schedule(); }
  void tend_soon() {
    if (!timer_.is_set()) timer_.set_after(tend_period / 2, tend_period / 2);
  }
  [[nodiscard]] const ServerStatus& outlooks() const { return server_status_; }

  ShardCopies copies;
  std::optional<Ownership> ownership;

 private:
  void on_change() { ownership || copies.owes_answer() ? tend_now() : tend_soon(); }
  void tend() {
    if (ownership && ownership->tend()) tend_soon();
    copies.tend();
    // Nothing says when the server host has started.
    if (copies.owes_answer()) tend_soon();
    update_server_status();
  }
  void update_server_status() { server_status_.update(ownership ? &*ownership : nullptr); }

  ServerStatus server_status_;
  io::Timer timer_;
  io::Deferred turn_;
};

Hosting::Hosting(io::Loop& loop, io::Network& network, io::Port& port, store::Store& store,
                 Options options)
    : facilities_{.loop = loop,
                  .network = network,
                  .store = store,
                  .self = options.self,
                  .folder = std::move(options.folder),
                  .launcher = std::move(options.launcher),
                  .limits = options.limits,
                  .signal = std::move(options.signal),
                  .is_unbound = std::move(options.is_unbound),
                  .is_a_server_missed = std::move(options.is_a_server_missed)},
      serving_records_(port.serve(std::string(volumes::records_service),
                                  std::bind_front(&Hosting::accept, this))),
      serving_seeds_(kit::copies::serve_seeds(
          loop, port, std::bind_front(find_copy, facilities_.folder), [this](VolumeId volume) {
            for (auto& [shard, member] : members_) {
              if (member->copies.log().find(volume) != nullptr) member->copies.flush(false);
            }
          })) {
  store.set_follower(this);
  for (auto& [shard, member] : members_) member->copies.open_in_turn();
}

Hosting::~Hosting() { stop_work(); }

void Hosting::stop_work() {
  facilities_.store.set_follower(nullptr);
  for (auto& [shard, member] : members_) member->ownership.reset();
  facilities_.launcher.reset();
  facilities_.promoter.stop();
  facilities_.applier.stop();
}

void Hosting::finish() {
  stop_work();
  for (auto& [shard, member] : members_) member->copies.finish();
}

void Hosting::on_news(store::FollowedShard shard) {
  std::unique_ptr<Member>& member = members_[shard.id()];
  if (!member) member = std::make_unique<Member>(facilities_, shard);
  if (member->copies.follow()) member->tend_soon();
  if (member->copies.owes_answer()) member->tend_now();
}

bool Hosting::has_quorum(const std::string& server) const {
  return std::ranges::any_of(
      members_, [&](const auto& entry) { return entry.second->outlooks().has_quorum(server); });
}

bool Hosting::is_complete(ShardId shard, NodeId node) const {
  const auto& ownership = members_.at(shard)->ownership;
  return ownership && ownership->is_complete(node);
}

bool Hosting::may_inherit(ShardId shard, NodeId node) const {
  const auto& ownership = members_.at(shard)->ownership;
  return !ownership || ownership->may_inherit(node);
}

std::optional<std::uint64_t> Hosting::copy_bytes(ShardId shard) {
  auto& ownership = members_.at(shard)->ownership;
  return ownership ? ownership->copy_bytes() : std::nullopt;
}

Instant Hosting::unopposed_since(ShardId shard) const {
  return members_.at(shard)->copies.shard().unopposed_since();
}

void Hosting::on_owned(ShardId shard, Ballot ballot, volumes::VolumeLog& log) {
  Member& member = *members_.at(shard);
  member.copies.set_question({});
  member.ownership.emplace(facilities_, member.copies, ballot, log,
                           [&member] { member.tend_now(); });
  member.tend_now();
}

void Hosting::on_committed(ShardId shard) { members_.at(shard)->ownership.value().on_committed(); }

void Hosting::on_lost(ShardId shard) { members_.at(shard)->ownership.reset(); }

void Hosting::on_hand_over(ShardId shard, Task done) {
  auto& ownership = members_.at(shard)->ownership;
  ownership ? ownership->on_hand_over(std::move(done)) : facilities_.loop.post(std::move(done));
}

bool Hosting::delays_hand_over(ShardId shard) const {
  const auto member = members_.find(shard);
  return member != members_.end() && member->second->ownership &&
         member->second->ownership->delays_hand_over();
}

void Hosting::on_hand_over_given_up(ShardId shard) {
  members_.at(shard)->ownership.value().on_hand_over_given_up();
}

void Hosting::on_asked_to_inherit(ShardId shard, const store::HeirQuestion& question) {
  members_.at(shard)->copies.set_question(question);
}

void Hosting::on_inheritance_off(ShardId shard) { members_.at(shard)->copies.set_question({}); }

void Hosting::prepare(ShardId shard) {
  ShardCopies& copies = members_.at(shard)->copies;
  if (!copies.log().volumes().empty()) facilities_.launcher->prepare();
  copies.flush(true);
}

void Hosting::serve(ShardId shard, const volumes::Request& request,
                    volumes::VolumeLog::Respond respond) {
  members_.at(shard)->ownership.value().serve(request, std::move(respond));
}

volumes::Listing Hosting::list() const {
  volumes::Listing listing;
  for (const auto& [shard, member] : members_) {
    if (member->ownership) member->ownership->list(listing);
    if (member->ownership || member->copies.shard().is_removed()) continue;
    for (const auto& [id, logged] : member->copies.log().volumes()) {
      if (logged.volume.is_retired()) continue;
      *listing.add_volumes() = member->copies.describe(logged.volume);
    }
  }
  return listing;
}

void Hosting::accept(std::unique_ptr<io::Link> link) {
  const auto caller = callers_.insert(callers_.end(), std::move(link));
  const auto on_greeting = [this, caller](std::string_view bytes) {
    std::unique_ptr<io::Link> greeted = std::move(*caller);
    callers_.erase(caller);
    volumes::ToOwner message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
    for (auto& [shard, member] : members_) {
      if (!member->ownership) continue;
      Supervisor* supervisor = member->ownership->expecting(message.greeting().ticket());
      if (supervisor != nullptr) return supervisor->admit(message.greeting(), std::move(greeted));
    }
  };
  (*caller)->start({.on_message = on_greeting,
                    .on_close = [this, caller](const Error&) { callers_.erase(caller); }});
}

}  // namespace perdure::hosting
