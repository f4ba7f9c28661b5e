#include "volumes/volume_log.h"

#include "base/formats.h"
#include "names/table.h"
#include "volumes/layout.h"

namespace perdure::volumes {
namespace {

constexpr std::uint32_t record_version = 1;
constexpr std::size_t records_per_summary = 1024;
/// On a busy node a position waits this long to share a round with other records.
constexpr Duration commit_patience = 500us;

Reply done() {
  Reply reply;
  reply.set_is_done(true);
  return reply;
}

/// Whether data that has been through `passed` has been through `logged`.
bool covers(const names::Position& passed, const names::Position& logged) {
  return logged.incarnation() == 0 ||
         (names::same_incarnation(passed, logged) && passed.commit() >= logged.commit());
}

}  // namespace

Record empty_record() {
  Record record;
  record.set_version(record_version);
  return record;
}

void Contents::read(store::LogIndex index, std::string_view payload) {
  if (!soundness) return;
  Record record;
  soundness = record.ParseFromArray(payload.data(), static_cast<int>(payload.size()))
                  ? check_format("a volume shard's log", record.version(), record_version)
                  : fail(EPROTO, "record {} of a volume shard's log is damaged", index.value());
  for (const Volume& volume : record.volumes()) volumes[volume.id()] = volume;
}

VolumeLog::VolumeLog(io::Loop& loop, store::Store& store, ShardId shard, Instant elected_at,
                     Contents contents)
    : loop_(loop), store_(store), shard_(shard), inherited_leases_end_(elected_at + lease) {
  for (auto& [id, volume] : contents.volumes) {
    states_[id] = {.volume = std::move(volume),
                   .leased_until = inherited_leases_end_,
                   .earlier_leased_until = inherited_leases_end_};
  }
}

// A lease is confirmed only with a committed position, so a volume that the log lacks has none.
VolumeLog::State& VolumeLog::state_of(const std::string& volume) {
  State& state = states_[volume];
  state.volume.set_id(volume);
  return state;
}

void VolumeLog::serve(const Request& request, Respond respond) {
  switch (request.kind()) {
    case Request::START:
    case Request::ADVANCE:
      return log_position(request, std::move(respond));
    case Request::RETIRE:
      return retire(state_of(request.volume()), std::move(respond));
    default:
      return store_.confirm(
          shard_, lifetime_.guard([respond = std::move(respond)]() mutable { respond(done()); }));
  }
}

void VolumeLog::log_position(const Request& request, Respond respond) {
  State& state = state_of(request.volume());
  const names::Position& logged = state.volume.position();
  const bool is_current = names::same_incarnation(request.position(), logged);
  // After an accepted loss the log may lack even the start of a server that runs.
  const bool may_succeed = covers(request.has_passed(), logged) &&
                           request.position().incarnation() > logged.incarnation();
  if (state.volume.is_retired() || !(is_current || may_succeed)) {
    Reply refusal;
    *refusal.mutable_logged() = logged;
    if (state.volume.is_retired()) refusal.set_is_retired(true);
    return respond_after(state.index, {}, std::move(refusal), std::move(respond));
  }

  if (!is_current) state.earlier_leased_until = state.leased_until;
  state.leased_until = loop_.now() + lease;
  const Instant at = request.kind() == Request::START ? state.earlier_leased_until : Instant{};
  if (!is_current || request.position().commit() > logged.commit()) {
    *state.volume.mutable_position() = request.position();
    append(state);
    return respond_after(state.index, at, done(), std::move(respond));
  }
  store_.confirm(shard_, lifetime_.guard([this, index = state.index, at,
                                          respond = std::move(respond)]() mutable {
    respond_after(index, at, done(), std::move(respond));
  }));
}

void VolumeLog::retire(State& state, Respond respond) {
  if (!state.volume.is_retired()) {
    state.volume.set_is_retired(true);
    append(state);
  }
  respond_after(state.index, state.leased_until, done(), std::move(respond));
}

void VolumeLog::append(State& state) {
  const bool is_summary = records_until_summary_-- == 0;
  Record record = empty_record();
  if (is_summary) {
    for (const auto& [id, each] : states_) *record.add_volumes() = each.volume;
  } else {
    *record.add_volumes() = state.volume;
  }
  state.index = store_.append(shard_, record.SerializeAsString(), {});
  store_.hurry(commit_patience);
  if (!is_summary) return;
  store_.trim(shard_, state.index);
  records_until_summary_ = records_per_summary;
}

void VolumeLog::on_committed(store::LogIndex through) {
  committed_ = through;
  while (!awaiting_commit_.empty() && awaiting_commit_.begin()->first <= committed_) {
    awaiting_commit_.extract(awaiting_commit_.begin()).mapped()();
  }
}

void VolumeLog::respond_after(store::LogIndex index, Instant at, Reply reply, Respond respond) {
  auto again = [=, this](Reply kept, Respond then) {
    return lifetime_.guard([=, this, kept = std::move(kept), then = std::move(then)]() mutable {
      respond_after(index, at, std::move(kept), std::move(then));
    });
  };
  if (index > committed_) {
    awaiting_commit_.emplace(index, again(std::move(reply), std::move(respond)));
  } else if (const Duration left = at - loop_.now(); left > Duration{}) {
    const auto place = awaiting_time_.emplace(awaiting_time_.end());
    *place = loop_.after(
        left, [this, place, task = again(std::move(reply), std::move(respond))]() mutable {
          task();
          awaiting_time_.erase(place);
        });
  } else {
    respond(std::move(reply));
  }
}

}  // namespace perdure::volumes
