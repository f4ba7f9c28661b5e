#include "process/history/positions.h"

#include <utility>

#include "base/invariant.h"
#include "calls/encoding.h"

namespace perdure::process {

void Positions::read(std::string_view record) {
  PositionNews news;
  const std::optional<std::string_view> rider = find_bytes(record, RecordRider::kNewsFieldNumber);
  if (!rider || !news.ParseFromArray(rider->data(), static_cast<int>(rider->size()))) return;
  for (const calls::Sighting& seen : news.seen()) raise(seen);
  if (news.lists_all_writing()) {
    for (auto& [name, server] : servers_) server.is_logged_ = false;
  }
  for (const std::string& name : news.written()) server(name).is_logged_ = false;
  for (const std::string& name : news.writing()) {
    // A new owner has none of the last one's writes, and its first record says so.
    touched_.emplace_back(&server(name))->is_logged_ = true;
  }
  writing_is_summarised_ = false;
}

Positions::Volume* Positions::raise(const calls::Sighting& seen) {
  if (seen.incarnation() == 0) return nullptr;
  Volume& volume = volumes_[seen.volume()];
  const auto rank = [](const calls::Sighting& of) {
    return std::pair(of.incarnation(), of.commit());
  };
  if (rank(seen) <= rank(volume.seen)) return nullptr;
  volume.seen = seen;
  if (std::exchange(volume.summary, std::nullopt)) unsummarised_.push_back(&volume);
  return &volume;
}

void Positions::note(const calls::Sighting& seen) {
  Volume* volume = raise(seen);
  if (volume != nullptr && !std::exchange(volume->is_news, true)) new_volumes_.push_back(volume);
}

Positions::Server& Positions::server(const std::string& name) {
  const auto [found, is_new] = servers_.try_emplace(name);
  if (is_new) found->second.name_ = name;
  return found->second;
}

void Positions::note(Server& server, const calls::Sighting& seen) {
  Volume* volume = server.volume_;
  // A nonce is drawn at each start, so it tells volumes apart too.
  if (volume == nullptr || volume->seen.nonce() != seen.nonce() ||
      volume->seen.incarnation() != seen.incarnation()) {
    note(seen);
    if (seen.incarnation() > 0) server.volume_ = &volumes_.at(seen.volume());
  } else if (seen.commit() > volume->seen.commit()) {
    volume->seen.set_commit(seen.commit());
    if (std::exchange(volume->summary, std::nullopt)) unsummarised_.push_back(volume);
    if (!std::exchange(volume->is_news, true)) new_volumes_.push_back(volume);
  }
}

void Positions::end_write(Server& server) {
  INVARIANT(server.writes_ > 0);
  if (--server.writes_ == 0) touched_.push_back(&server);
}

Hold Positions::begin_write(const std::string& name) {
  Server& written = server(name);
  begin_write(written);
  return Hold([this, &written] { end_write(written); });
}

const calls::Sighting* Positions::find(const std::string& volume) const {
  const auto found = volumes_.find(volume);
  return found == volumes_.end() ? nullptr : &found->second.seen;
}

bool Positions::is_writing_to(const std::string& server) const {
  const auto found = servers_.find(server);
  return found != servers_.end() && found->second.is_logged_;
}

void Positions::append_news(std::string& record) {
  if (new_volumes_.empty() && touched_.empty()) return;
  protozero::pbf_writer rider(record);
  // If it stays empty, it is left out.
  protozero::pbf_writer news(rider, RecordRider::kNewsFieldNumber);
  for (Volume* volume : new_volumes_) {
    volume->is_news = false;
    calls::append_field(record, PositionNews::kSeenFieldNumber, volume->seen);
  }
  for (Server* server : touched_) {
    const bool is_writing = server->writes_ > 0;
    if (std::exchange(server->is_logged_, is_writing) == is_writing) continue;
    news.add_string(
        is_writing ? PositionNews::kWritingFieldNumber : PositionNews::kWrittenFieldNumber,
        server->name_);
    writing_is_summarised_ = false;
  }
  new_volumes_.clear();
  touched_.clear();
}

std::optional<RecordRider> Positions::take_summary(store::LogIndex keep_from,
                                                   store::LogIndex index) {
  if (keep_from > store::LogIndex{}) {
    for (auto& [id, volume] : volumes_) {
      if (volume.summary && *volume.summary < keep_from) unsummarised_.push_back(&volume);
    }
  }
  if (writing_summary_ && *writing_summary_ < keep_from) writing_is_summarised_ = false;
  if (unsummarised_.empty() && writing_is_summarised_) return std::nullopt;

  std::string superseded;
  append_news(superseded);
  RecordRider rider;
  PositionNews& news = *rider.mutable_news();
  for (Volume* volume : std::exchange(unsummarised_, {})) {
    volume->summary = index;
    *news.add_seen() = volume->seen;
  }
  news.set_lists_all_writing(true);
  for (const auto& [name, server] : servers_) {
    if (server.is_logged_) news.add_writing(name);
  }
  writing_is_summarised_ = true;
  writing_summary_ = news.writing().empty() ? std::nullopt : std::optional(index);
  return rider;
}

}  // namespace perdure::process
