#include "hosting/committed_log.h"

#include <spdlog/spdlog.h>

#include "base/invariant.h"
#include "volumes/volume_log.h"

namespace perdure::hosting {

void CommittedLog::follow(const store::FollowedShard& shard, Instant now,
                          const OnSummary& on_summary) {
  if (era_ != shard.era()) {
    *this = CommittedLog(arrears_bytes_max_);
    era_ = shard.era();
  }
  if (shard.base() > base_) {
    base_ = shard.base();
    // What it has missed so, the summary that follows the base makes up for.
    read_ = std::max(read_, base_);
    for (auto& [id, logged] : volumes_) trim(logged, base_, &shard);
    std::erase_if(summaries_, [&](const Summary& summary) { return summary.index <= base_; });
  }
  while (trouble_.empty() && read_ < shard.settled()) {
    read_ = read_.next();
    const store::Entry& entry = shard.at(read_);
    if (!entry.is_record()) continue;
    if (const auto view = volumes::ServerRecordView::of(entry.payload())) {
      add(*view, entry);
      continue;
    }
    const Result<volumes::Record> record = volumes::parse_record(read_, entry.payload());
    if (!record) {
      trouble_ = record.error().message;
      return spdlog::error("shard {}: {}", shard.id().value(), trouble_);
    }
    for (const volumes::Volume& volume : record->volumes()) note(volume);
    if (!record->is_summary()) continue;
    Summary& summary = summaries_.emplace_back(read_, now);
    for (const auto& [id, logged] : volumes_) summary.last.emplace(id, logged.last().index);
    on_summary(*record);
  }
}

const LoggedVolume* CommittedLog::find(VolumeId volume) const {
  const auto found = volumes_.find(volume);
  return found == volumes_.end() ? nullptr : &found->second;
}

std::uint64_t CommittedLog::summarized(VolumeId volume) const {
  if (summaries_.empty()) return 0;
  const auto found = summaries_.back().last.find(volume);
  return found == summaries_.back().last.end() ? 0 : found->second;
}

void CommittedLog::note(const volumes::Volume& volume) {
  if (!volume.has_replication() && !volume.has_reverted()) return;
  const VolumeId id = VolumeId::parse(volume.id()).value();
  if (volume.has_reverted()) {
    // It has no records to count out.
    volumes_.erase(id);
    reverted_[id] = from_message(volume.reverted());
    return;
  }
  reverted_.erase(id);
  LoggedVolume& logged = volumes_[id];
  logged.volume = volume;
  const Stamp last = from_message(volume.replication().last());
  if (logged.last() == last) return;
  trim(logged, read_);
  forget_arrears(logged);
  logged.trimmed = last;
}

void CommittedLog::add(const volumes::ServerRecordView& record, const store::Entry& entry) {
  LoggedVolume& logged = volumes_.at(record.volume);
  INVARIANT(record.stamp.index == logged.last().index + 1);
  const std::size_t size_bytes = entry.weight() + record.blob_bytes;
  logged.records.emplace_back(read_, record.stamp, size_bytes, entry);
  volumes::RecordStamp& last = *logged.volume.mutable_replication()->mutable_last();
  last.set_index(record.stamp.index);
  last.set_hash(record.stamp.hash);
  logged.size_bytes += size_bytes;
  size_bytes_ += size_bytes;
}

void CommittedLog::trim(LoggedVolume& logged, store::LogIndex through,
                        const store::FollowedShard* shard) {
  for (auto& records = logged.records; !records.empty() && records.front().index <= through;
       records.pop_front()) {
    add_arrear(logged, records.front(), shard);
    logged.trimmed = records.front().stamp;
    logged.size_bytes -= records.front().size_bytes;
    size_bytes_ -= records.front().size_bytes;
  }
}

void CommittedLog::add_arrear(LoggedVolume& logged, const LoggedVolume::Record& record,
                              const store::FollowedShard* shard) {
  if (arrears_bytes_ + record.size_bytes > arrears_bytes_max_) return forget_arrears(logged);
  if (record.entry.names_blobs()) {
    Hold blob = shard != nullptr ? shard->keep(record.entry.blobs().front()) : Hold();
    if (!blob) return forget_arrears(logged);
    logged.arrears_blobs.emplace(record.stamp.index, std::move(blob));
  }
  if (logged.arrears.empty()) logged.arrears_after = logged.trimmed;
  logged.arrears.push_back(record);
  arrears_bytes_ += record.size_bytes;
}

void CommittedLog::forget_arrears(LoggedVolume& logged, std::uint64_t through) {
  for (auto& arrears = logged.arrears; !arrears.empty() && arrears.front().stamp.index <= through;
       arrears.pop_front()) {
    logged.arrears_after = arrears.front().stamp;
    logged.arrears_blobs.erase(arrears.front().stamp.index);
    arrears_bytes_ -= arrears.front().size_bytes;
  }
}

}  // namespace perdure::hosting
