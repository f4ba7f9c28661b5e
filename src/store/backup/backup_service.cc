#include "store/backup/backup_service.h"

#include <list>
#include <map>

#include "io/progress.h"
#include "store/identity.h"
#include "store/log/tap.h"
#include "store/replica_table.h"

namespace perdure::store {
namespace {

/// A reply ends with the entry or the blob that passes this.
constexpr std::size_t reply_bytes = 1 << 20;
constexpr Duration idle_time_max = 5min;

struct Parts {
  io::Loop& loop;
  ReplicaTable& replicas;
  BlobStore& blobs;
  const Identity& identity;
};

/// One link from a command.
class Session {
 public:
  /// `end` destroys it.
  Session(const Parts& parts, std::unique_ptr<io::Link> link, const std::function<void()>& end)
      : parts_(parts), idle_(parts.loop, idle_time_max, end), link_(std::move(link)) {
    const auto on_message = [this, end](std::string_view bytes) {
      BackupRequest request;
      if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return end();
      idle_.start();
      serve(request);
    };
    link_->start({.on_message = on_message,
                  .on_close = [end](const Error&) { end(); },
                  .on_progress = idle_.listener()});
    idle_.start();
  }
  ~Session() { end_hold(); }

 private:
  void serve(const BackupRequest& request) {
    switch (request.kind()) {
      case BackupRequest::FOLLOW:
        return send(follow());
      case BackupRequest::HOLD:
        return send(hold());
      case BackupRequest::RELEASE:
        return release();
      case BackupRequest::READ_LOGS:
        return send(read_logs());
      case BackupRequest::READ_BLOBS:
        return read_blobs(request);
      default:
        return send({});
    }
  }

  void send(Result<BackupReply> reply) {
    BackupReply refusal;
    if (!reply) refusal.set_error(reply.error().message);
    link_->send((reply ? *reply : refusal).SerializeAsString());
  }

  void begin_tap(Replica& replica) {
    auto& tap = taps_[replica.log().shard()] = std::make_shared<Tap>(replica.log(), parts_.blobs);
    replica.tenure().add_tap(tap);
  }

  /// Null once the ballot in which the tap began has ended.
  [[nodiscard]] Replica* owner_of(const Tap& tap) const {
    Replica* replica = parts_.replicas.stir(ShardId{tap.span().config().shard()});
    const bool is_same = replica->log().promise() == Ballot{tap.span().ballot()};
    return replica->owned() && is_same ? replica : nullptr;
  }

  BackupReply follow() {
    BackupReply reply;
    *reply.mutable_site() = parts_.identity.mark().value_or(SiteMark());
    for (Replica& replica : parts_.replicas.all()) {
      if (!replica.owned()) continue;
      LogSpan& span = *reply.add_spans();
      *span.mutable_config() = replica.log().config();
      span.set_era(replica.log().era());
      if (replica.log().is_followed()) begin_tap(replica);
    }
    return reply;
  }

  Result<BackupReply> hold() {
    for (const auto& [shard, tap] : taps_) {
      if (!tap->has_overflowed()) continue;
      return fail(EAGAIN, "the servers of shard {} write faster than the backup can copy",
                  shard.value());
    }
    for (Replica& replica : parts_.replicas.all()) {
      if (replica.owned() && !replica.log().is_followed()) begin_tap(replica);
    }
    BackupReply reply;
    for (const auto& [shard, tap] : taps_) {
      if (owner_of(*tap) == nullptr) continue;
      tap->hold();
      *reply.add_spans() = tap->span();
    }
    holding_ = parts_.loop.after(backup_hold_max, [this] { end_hold(); });
    return reply;
  }

  void end_hold() {
    holding_ = {};
    for (const auto& [shard, tap] : taps_) {
      tap->release();
      parts_.replicas.stir(shard);
    }
  }

  void release() {
    if (!holding_) return send(fail(ETIMEDOUT, "the other nodes took too long to pause"));
    end_hold();
    if (taps_.empty()) return send({});
    const auto awaited = std::make_shared<std::size_t>(taps_.size());
    for (const auto& [shard, tap] : taps_) {
      Replica* owner = owner_of(*tap);
      if (owner == nullptr) return send(fail(EAGAIN, "shard {} has moved", shard.value()));
      owner->tenure().confirm(lifetime_.guard([this, awaited] {
        if (--*awaited == 0) send({});
      }));
    }
  }

  BackupReply read_logs() {
    BackupReply reply;
    std::size_t budget_bytes = reply_bytes;
    for (const auto& [shard, tap] : taps_) {
      tap->release_blobs();
      LogSlice slice = tap->read(budget_bytes);
      if (!slice.entries().empty()) *reply.add_slices() = std::move(slice);
    }
    return reply;
  }

  void read_blobs(const BackupRequest& request) {
    std::vector<BlobId> ids;
    std::size_t bytes = 0;
    for (const std::string& id : request.blobs()) {
      if (bytes >= reply_bytes) break;
      bytes += parts_.blobs.size_of(ids.emplace_back(BlobId::parse(id).value_or(BlobId{})));
    }
    parts_.blobs.load(ids, lifetime_.guard([this](const std::vector<Blob>& blobs) {
      BackupReply reply;
      for (const Blob& blob : blobs) {
        reply.set_lacks_next_blob(!blob.bytes);
        if (!blob.bytes) break;
        reply.add_blobs(*blob.bytes);
      }
      send(std::move(reply));
    }));
  }

  Parts parts_;
  io::SilenceLimit idle_;
  std::unique_ptr<io::Link> link_;
  std::map<ShardId, std::shared_ptr<Tap>> taps_;
  /// Set from a HOLD until it is released or runs out.
  Hold holding_;
  Lifetime lifetime_;
};

}  // namespace

Hold serve_backups(io::Loop& loop, io::Port& port, ReplicaTable& replicas, BlobStore& blobs,
                   const Identity& identity) {
  auto owned = std::make_unique<std::list<std::optional<Session>>>();
  const auto accept = [parts = Parts{loop, replicas, blobs, identity},
                       &sessions = *owned](std::unique_ptr<io::Link> link) {
    const auto place = sessions.emplace(sessions.end());
    place->emplace(parts, std::move(link), [&sessions, place] { sessions.erase(place); });
  };
  return Hold([owned = std::move(owned),
               serving = port.serve(std::string(backup_service_name), accept)] {});
}

}  // namespace perdure::store
