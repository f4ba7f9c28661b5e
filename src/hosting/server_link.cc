#include "hosting/server_link.h"

#include "kit/sqlite/record.h"
#include "volumes/layout.h"

namespace perdure::hosting {
namespace {

/// A larger record holds up the round that it shares with the node's other shards.
constexpr std::size_t small_record_bytes_max = 128 << 10;
constexpr std::size_t bulk_statement_bytes_min = 16 << 10;

/// Whether the record goes as a blob, because it has large writes. One that is only long, with the
/// many calls of a backlog, must not: a blob may wait for seconds among checkpoints, the whole
/// shard waits behind it, and the next backlog is then longer still.
bool is_bulk(std::string_view bytes) {
  if (bytes.size() <= small_record_bytes_max) return false;
  const auto record = kit::sqlite::Record::decode(bytes);
  if (!record || !record->is_first_part || !record->is_last_part) return true;
  const auto changes = kit::sqlite::Changes::decode(record->part);
  return !changes || changes->statements <= bytes.size() / bulk_statement_bytes_min;
}

}  // namespace

ServerLink::ServerLink(Facilities& facilities, ShardId shard, volumes::VolumeLog& log,
                       Trimmer& trimmer, HandOver& hand_over, const volumes::Volume& volume,
                       Instant leases_from, std::unique_ptr<io::Link> link, Events events)
    : facilities_(facilities),
      shard_(shard),
      log_(log),
      trimmer_(trimmer),
      hand_over_(hand_over),
      volume_(volume),
      id_(VolumeId::parse(volume.id()).value()),
      link_(std::move(link)),
      events_(std::move(events)),
      committed_(volume.replication().last().index()),
      flushing_(committed_) {
  told_.set_committed(committed_);
  told_.set_room_bytes(trimmer.room().bytes);
  if (facilities.loop.now() < leases_from) lease_wait_.set(leases_from);
  link_->start({.on_message = std::bind_front(&ServerLink::on_message, this),
                .on_close = [then = events_.on_close](const Error&) { then(); }});
}

void ServerLink::on_message(std::string_view bytes) {
  volumes::ToOwner message;
  const std::uint64_t next = volume_.replication().last().index() + waiting_.size() + 1;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      (message.has_stamp() && message.stamp().index() != next) ||
      message.record().size() > volumes::record_bytes_max || message.flushed() > committed_) {
    return std::exchange(events_.on_close, nullptr)();
  }
  has_spoken_ = true;
  if (message.flushed() != 0) {
    flushing_ = std::max(flushing_, message.flushed());
    events_.on_flushed(message.flushed());
  }
  if (message.question() != 0) log_.note_question(volume_.id());
  if (message.has_stamp()) return queue(message);
  if (message.has_patience_us()) facilities_.store.hurry(message.patience_us() * 1us);
  if (message.question() == 0) return;
  facilities_.store.confirm(shard_, lifetime_.guard([this, question = message.question()] {
    confirmed_ = std::max(confirmed_, question);
    tell();
  }));
}

void ServerLink::queue(volumes::ToOwner& message) {
  Waiting& waiting = waiting_.emplace_back();
  waiting.question = message.question();
  waiting.patience = message.patience_us() * 1us;
  waiting.came_at = facilities_.loop.turn_time();
  waiting.record.set_volume(volume_.id());
  *waiting.record.mutable_stamp() = message.stamp();
  std::string& bytes = *message.mutable_record();
  if (!is_bulk(bytes)) {
    waiting.record.set_bytes(std::move(bytes));
    return append_waiting();
  }
  const BlobId blob{facilities_.loop.random(), facilities_.loop.random()};
  waiting.record.set_blob(blob.bytes());
  waiting.record.set_blob_bytes(bytes.size());
  waiting.unsaved = std::make_shared<const std::string>(std::move(bytes));
  waiting.blob = facilities_.store.put_blob(shard_, blob, waiting.unsaved, {}, [this, &waiting] {
    waiting.unsaved.reset();
    facilities_.loop.post(lifetime_.guard([this] { append_waiting(); }));
  });
}

// A start is never held back, since the volume may need removals.
void ServerLink::append_waiting() {
  for (; !waiting_.empty() && (!has_served() || trimmer_.has_room_for(id_)); waiting_.pop_front()) {
    auto& [record, question, patience, came_at, unsaved, blob] = waiting_.front();
    if (unsaved) {
      if (!trimmer_.room().is_full) return;
      // A blob would wait for room, and the removals behind it too. The log may use the reserves.
      record.set_bytes(*unsaved);
      record.clear_blob_bytes();
    }
    const std::uint64_t number = record.stamp().index();
    const std::size_t size_bytes = record.bytes().size() + record.blob_bytes();
    appended_.push_back({log_.append(std::move(record)), number, question, came_at});
    facilities_.store.hurry(patience);
    trimmer_.on_appended(size_bytes);
  }
}

// The quorum that has committed a record followed the owner after the question that came with it.
void ServerLink::advance() {
  for (; !appended_.empty() && appended_.front().index <= log_.committed(); appended_.pop_front()) {
    committed_ = appended_.front().record;
    confirmed_ = std::max(confirmed_, appended_.front().question);
  }
  tell();
  append_waiting();
}

Duration ServerLink::commit_wait() const {
  if (appended_.empty() && waiting_.empty()) return {};
  const Instant came_at = appended_.empty() ? waiting_.front().came_at : appended_.front().came_at;
  return facilities_.loop.now() - came_at;
}

void ServerLink::ask_for_digests() {
  volumes::ToServer message = told_;
  message.set_wants_digests(true);
  link_->send(message.SerializeAsString());
}

void ServerLink::tell() {
  const std::uint64_t confirmed = lease_wait_.is_set() ? 0 : confirmed_;
  const bool wants_flush = trimmer_.flush_through(id_) > flushing_;
  const volumes::Room room = trimmer_.room();
  const auto [less, more] = std::minmax({room.bytes, told_.room_bytes()});
  if (told_.committed() == committed_ && told_.confirmed() == confirmed && !wants_flush &&
      told_.are_disks_full() == room.is_full && told_.lacks_inodes() == room.lacks_inodes &&
      told_.allows_only_reuse() == room.allows_only_reuse && more - less <= less / 16) {
    return;
  }
  told_.set_are_disks_full(room.is_full);
  told_.set_lacks_inodes(room.lacks_inodes);
  told_.set_room_bytes(room.bytes);
  told_.set_allows_only_reuse(room.allows_only_reuse);
  if (wants_flush) flushing_ = committed_;
  told_.set_committed(committed_);
  told_.set_gives_no_lease(!hand_over_.allows_leases());
  if (confirmed > told_.confirmed() && !told_.gives_no_lease()) {
    hand_over_.note_lease(facilities_.loop.now() + volumes::lease);
  }
  told_.set_confirmed(confirmed);
  told_.set_wants_flush(wants_flush);
  link_->send_encoded([&](std::string& buffer) { told_.AppendToString(&buffer); });
  told_.clear_wants_flush();
}

}  // namespace perdure::hosting
