#include "node/watching/shard_watch.h"

#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>

#include "base/fields.h"

namespace perdure::node {
namespace {

using process::Standing;
using remote::ProcessInfo;
using store::ShardStatus;

constexpr Duration look_every = 1s;
/// Longer than a site takes to start.
constexpr Duration no_quorum_after = 3s;
constexpr Duration disk_low_gap = 1min;
constexpr Duration unsteady_within = 2min;

std::string subject_of(ShardId id) { return fmt::format("shard-{}", id.value()); }
std::string subject_of(NodeId id) { return fmt::format("node-{}", id.value()); }

/// By name: each process's latest Base, in a log that may run past what is committed.
std::map<std::string, ProcessInfo> read_processes(const store::Store& store, ShardId shard) {
  std::map<std::string, ProcessInfo> by_id;
  process::Record record;
  store.peek(shard, [&](std::string_view payload) {
    if (!find_bytes(payload, process::Record::kBaseFieldNumber) ||
        !record.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
      return;
    }
    const process::Base& base = record.base();
    const Standing::State state = base.standing().state();
    if (state >= Standing::ENDED) return static_cast<void>(by_id.erase(record.process()));
    ProcessInfo& info = by_id[record.process()];
    info.set_name(base.spec().name());
    info.set_id(record.process());
    info.set_program(base.spec().executable_path());
    info.set_shard(shard.value());
    info.set_state(state == Standing::PAUSED   ? ProcessInfo::paused
                   : state == Standing::PARKED ? ProcessInfo::parked
                                               : ProcessInfo::resuming);
    info.set_reason(base.standing().reason());
    info.set_resumes(base.checkpoint().resumes());
    info.set_checkpoints(base.checkpoint().count());
  });
  // In an upgrade, two share a name.
  std::map<std::string, ProcessInfo> by_name;
  for (auto& [id, info] : by_id) by_name[info.name()].Swap(&info);
  return by_name;
}

}  // namespace

ShardWatch::ShardWatch(io::Loop& loop, const store::Store& store, EventLog& events, NodeId self)
    : loop_(loop), store_(store), events_(events), self_(self) {
  events_.note("node-started", subject_of(self), fmt::format("as process {}", ::getpid()));
  look();
}

void ShardWatch::on_owned(ShardId id, Shard& shard) {
  const std::optional<ShardStatus> status = store_.find_status(id);
  if (!status || !status->has_former_owner()) return;
  if (!status->inherited()) {
    const auto [times, is_first] = takeovers_.try_emplace(id, loop_.now(), std::nullopt);
    if (!is_first) times->second = {loop_.now(), times->second.first};
  }
  const remote::Tally counts = shard.tally();
  const std::string resuming =
      fmt::format("{} process{} to resume", counts.resuming(), counts.resuming() == 1 ? "" : "es");
  if (NodeId{status->former_owner()} == self_) {
    return events_.note("shard-reopened", subject_of(id), "by its last owner, with " + resuming);
  }
  events_.note(status->inherited() ? "hand-over" : "failover", subject_of(id),
               fmt::format("from node-{} to node-{}, with {}", status->former_owner(),
                           self_.value(), resuming));
}

std::size_t ShardWatch::unsteady_count() const {
  return std::ranges::count_if(takeovers_, [&](const auto& shard) {
    const std::optional<Instant>& earlier = shard.second.second;
    return earlier && loop_.now() - *earlier < unsteady_within;
  });
}

void ShardWatch::on_unreadable(ShardId id, std::string_view why) {
  events_.note("shard-unreadable", subject_of(id), why);
}

void ShardWatch::on_lost(ShardId id) {
  if (!is_stopping_) events_.note("shard-given-up", subject_of(id), "its processes stop here");
}

void ShardWatch::on_quiesce() {
  if (std::exchange(is_stopping_, true)) return;
  events_.note("node-stopping", subject_of(self_),
               "by a command, after a checkpoint of each process");
}

void ShardWatch::on_stop_abandoned() {
  is_stopping_ = false;
  events_.note("node-staying", subject_of(self_),
               "the command did not finish stopping it, so its processes run again");
}

void ShardWatch::look() {
  timer_ = loop_.after(look_every, [this] { look(); });
  const std::vector<ShardStatus> all = store_.status();
  for (const ShardStatus& status : all) look_at(status);
  look_at_room();
  const auto failing = std::ranges::find_if(all, &ShardStatus::disk_fails);
  if (std::exchange(disk_fails_, failing != all.end()) == (failing != all.end())) return;
  events_.note(disk_fails_ ? "disk-fails" : "disk-works", subject_of(self_),
               disk_fails_ ? failing->trouble() : "it takes writes again");
}

/// A disk that hovers at the mark is noted once.
void ShardWatch::look_at_room() {
  const store::DiskStatus disk = store_.disk();
  if (disk.state() == store::DiskStatus::OK) return;
  const std::optional<Instant> before = std::exchange(disk_low_at_, loop_.now());
  if (before && loop_.now() - *before < disk_low_gap) return;
  events_.note("disk-low", subject_of(self_),
               fmt::format("{} MiB of its {} MiB are left for processes", disk.room_bytes() >> 20,
                           disk.size_bytes() >> 20));
}

void ShardWatch::look_at(const ShardStatus& status) {
  const ShardId id{status.config().shard()};
  const auto key = [&] { return fmt::format("{}/{}", id.value(), status.ballot()); };
  if (status.trouble().empty() || status.removed()) {
    const auto past = troubles_.extract(id);
    if (past && past.mapped().is_noted && !status.removed()) {
      events_.note("quorum-back", subject_of(id), "it has an owner again", key());
    }
    return;
  }
  Trouble& trouble = troubles_.try_emplace(id, loop_.now()).first->second;
  if (!status.lacks_quorum() || is_stopping_ || loop_.now() - trouble.since < no_quorum_after)
    return;
  if (!std::exchange(trouble.is_noted, true)) {
    events_.note("no-quorum", subject_of(id), status.trouble(), key());
  }
}

void ShardWatch::remember(const remote::Request::Survey& survey, remote::Reply& reply) const {
  if (survey.unowned().empty()) return;
  for (const ShardStatus& status : store_.status()) {
    const ShardId id{status.config().shard()};
    if (status.removed() || std::ranges::count(survey.unowned(), id.value()) == 0) continue;
    remote::Reply::RememberedShard& shard = *reply.add_remembered();
    shard.set_shard(id.value());
    shard.set_head_ballot(status.head_ballot());
    shard.set_head_index(status.head_index());
    *shard.mutable_members() = status.config().members();
    shard.set_trouble(status.trouble());
    if (const auto trouble = troubles_.find(id); trouble != troubles_.end()) {
      shard.set_for_ns((loop_.now() - trouble->second.since).count());
    }
    for (auto& [name, info] : read_processes(store_, id)) {
      if (::fnmatch(survey.pattern().c_str(), name.c_str(), 0) == 0) {
        *shard.add_processes() = std::move(info);
      }
    }
  }
}

}  // namespace perdure::node
