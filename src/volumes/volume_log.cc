#include "volumes/volume_log.h"

#include "base/formats.h"
#include "names/table.h"
#include "volumes/layout.h"
#include "volumes/replicated/stamps.h"
#include "volumes/server_record.h"

namespace perdure::volumes {
namespace {

constexpr std::uint32_t record_version = 1;
constexpr std::size_t records_per_summary = 1024;
/// On a busy node a position waits this long to share a round with other records. With much more,
/// one serial caller would count as a busy node, and wait for itself.
constexpr Duration commit_patience = 150us;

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

Result<Record> parse_record(store::LogIndex index, std::string_view payload) {
  Record record;
  if (!record.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return fail(EPROTO, "record {} of a volume shard's log is damaged", index.value());
  }
  TRY(check_format("a volume shard's log", record.version(), record_version));
  return record;
}

void Contents::read(store::LogIndex index, std::string_view payload) {
  if (!soundness) return;
  if (const auto added = ServerRecordView::of(payload)) {
    *volumes[added->volume.bytes()].mutable_replication()->mutable_last() =
        to_message(added->stamp);
    return;
  }
  const Result<Record> record = parse_record(index, payload);
  if (!record) {
    soundness = std::unexpected(record.error());
    return;
  }
  for (const Volume& volume : record->volumes()) volumes[volume.id()] = volume;
  if (record->has_rested_ballot()) rested = Ballot{record->rested_ballot()};
}

VolumeLog::VolumeLog(io::Loop& loop, store::Store& store, ShardId shard, Instant unopposed_since,
                     Contents contents)
    : loop_(loop),
      store_(store),
      shard_(shard),
      inherited_leases_end_(unopposed_since + lease),
      rested_(contents.rested),
      era_(contents.era) {
  for (auto& [id, volume] : contents.volumes) {
    const bool was_converted = volume.has_replication() && volume.replication().source().empty();
    states_[id] = {.volume = std::move(volume),
                   .leased_until = inherited_leases_end_,
                   .earlier_leased_until = was_converted ? Instant{} : inherited_leases_end_,
                   .advanced_at = loop.now()};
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
      return store_.confirm(shard_, lifetime_.guard([this, volume = request.volume(),
                                                     respond = std::move(respond)]() mutable {
        respond(answer_probe(volume));
      }));
  }
}

Reply VolumeLog::answer_probe(const std::string& volume) const {
  Reply reply = done();
  const auto found = states_.find(volume);
  if (found == states_.end()) return reply;
  const State& state = found->second;
  if (state.volume.has_position() && !state.volume.has_replication()) {
    reply.mutable_last_commit()->set_number(state.volume.position().commit());
    reply.mutable_last_commit()->set_age_ns((loop_.now() - state.advanced_at).count());
  }
  return reply;
}

void VolumeLog::log_position(const Request& request, Respond respond) {
  State& state = state_of(request.volume());
  const names::Position& logged = state.volume.position();
  const bool is_current = names::same_incarnation(request.position(), logged);
  // After an accepted loss the log may lack even the start of a server that runs.
  const bool may_succeed = covers(request.has_passed(), logged) &&
                           request.position().incarnation() > logged.incarnation();
  if (state.volume.is_retired() || state.volume.has_replication() || !(is_current || may_succeed)) {
    return respond_after(state.index, {}, refusal_by(state.volume), std::move(respond));
  }
  if (std::optional<Reply> refusal = refusal_by_gap(request, state.volume)) {
    // The log of a deposed owner is behind too.
    return settle([refusal, respond = std::move(respond)]() mutable { respond(*refusal); });
  }

  if (!is_current) state.earlier_leased_until = state.leased_until;
  state.leased_until = loop_.now() + lease;
  const Instant at = request.kind() == Request::START ? state.earlier_leased_until : Instant{};
  // A server that has run through an accepted loss shows that the log lacks nothing.
  const bool ends_doubt =
      state.volume.era() != era_ && request.position().commit() == logged.commit();
  if (!is_current || request.position().commit() > logged.commit() || ends_doubt) {
    *state.volume.mutable_position() = request.position();
    state.volume.set_era(era_);
    state.advanced_at = loop_.now();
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

Reply VolumeLog::refusal_by(const Volume& volume) {
  Reply refusal;
  *refusal.mutable_logged() = volume.position();
  if (volume.has_replication()) refusal.set_is_replicated(true);
  if (volume.is_retired()) refusal.set_is_retired(true);
  return refusal;
}

std::optional<Reply> VolumeLog::refusal_by_gap(const Request& request, const Volume& volume) const {
  Reply refusal;
  if (volume.era() != era_) {
    if (!request.is_copy()) return {};
    refusal.set_cannot_judge_copy(true);
  } else {
    if (request.confirmed() <= volume.position().commit()) return {};
    refusal.set_log_is_at(volume.position().commit());
  }
  return refusal;
}

std::vector<const Volume*> VolumeLog::replicated() const {
  std::vector<const Volume*> volumes;
  for (const auto& [id, state] : states_) {
    if (state.volume.has_replication() && !state.volume.is_retired()) {
      volumes.push_back(&state.volume);
    }
  }
  return volumes;
}

const Volume* VolumeLog::find(const std::string& volume) const {
  const auto found = states_.find(volume);
  return found == states_.end() ? nullptr : &found->second.volume;
}

std::optional<Reply> VolumeLog::create(const Request& request, std::uint64_t era) {
  State& state = state_of(request.volume());
  Volume& volume = state.volume;
  if (volume.is_retired()) return refusal_by(volume);
  const bool converts = !request.source().empty();
  if (volume.has_replication() && (!converts || volume.replication().source().empty())) return {};
  if (!covers(converts ? request.has_passed() : names::Position(), volume.position())) {
    Reply refusal;
    *refusal.mutable_logged() = volume.position();
    return refusal;
  }
  if (std::optional<Reply> refusal = refusal_by_gap(request, volume)) return refusal;
  state.earlier_leased_until = state.leased_until;
  Replication& replication = *volume.mutable_replication();
  *replication.mutable_settings() = request.settings();
  *replication.mutable_last() = request.source_stamp();
  replication.set_source(request.source());
  replication.set_era(era);
  replication.set_converted_at(request.source_stamp().index());
  volume.clear_reverted();
  append(state);
  return {};
}

bool VolumeLog::revert(const std::string& id) {
  const auto found = states_.find(id);
  if (found == states_.end()) return false;
  Volume& volume = found->second.volume;
  const Replication& replication = volume.replication();
  if (volume.is_retired() || !replication.settings().is_stopped() || replication.era() != era_ ||
      replication.converted_at() == 0 || replication.last().index() != replication.converted_at()) {
    return false;
  }
  *volume.mutable_reverted() = replication.last();
  volume.clear_replication();
  append(found->second);
  return true;
}

void VolumeLog::change(const std::string& volume, Replication replication) {
  State& state = states_.at(volume);
  *state.volume.mutable_replication() = std::move(replication);
  append(state);
}

void VolumeLog::note_question(const std::string& volume) {
  states_.at(volume).leased_until = loop_.now() + lease;
}

Instant VolumeLog::pinned_leases_end(const std::string& volume) const {
  return states_.at(volume).earlier_leased_until;
}

void VolumeLog::append(State& state) {
  Record record = empty_record();
  if (records_until_summary_-- == 0) {
    state.index = summarize(std::move(record));
    return;
  }
  *record.add_volumes() = state.volume;
  state.index = append(record);
}

store::LogIndex VolumeLog::append(ServerRecord record) {
  *states_.at(record.volume()).volume.mutable_replication()->mutable_last() = record.stamp();
  const std::optional<BlobId> blob = BlobId::parse(record.blob());
  Record whole = empty_record();
  *whole.mutable_server_record() = std::move(record);
  const auto blobs = blob ? std::span(&*blob, 1) : std::span<const BlobId>();
  return appended_ = store_.append(shard_, whole.SerializeAsString(), blobs);
}

store::LogIndex VolumeLog::set_rested(Ballot ballot) {
  Record record = empty_record();
  record.set_rested_ballot(ballot.value());
  return append(record);
}

store::LogIndex VolumeLog::summarize(Record record) {
  record.set_is_summary(true);
  for (const auto& [id, state] : states_) *record.add_volumes() = state.volume;
  const store::LogIndex index = append(record);
  if (replicated().empty()) store_.trim(shard_, index);
  records_until_summary_ = records_per_summary;
  return index;
}

store::LogIndex VolumeLog::append(const Record& record) {
  appended_ = store_.append(shard_, record.SerializeAsString(), {});
  store_.hurry(commit_patience);
  return appended_;
}

void VolumeLog::settle(Task then) {
  store_.confirm(
      shard_, lifetime_.guard([this, index = appended_, then = std::move(then)]() mutable {
        respond_after(index, {}, {}, [then = std::move(then)](const Reply&) mutable { then(); });
      }));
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
