#include "backup/owners.h"

#include <map>
#include <set>

#include "process/history/record.pb.h"
#include "store/backup/backup_service.h"
#include "store/backup/store_writer.h"
#include "store/log/config.h"

namespace perdure::backup {
namespace {

using store::BackupReply;
using store::BackupRequest;

/// A node that is silent for so long at the start is taken to own nothing.
constexpr Duration greeting_patience = 3s;
constexpr Duration quorum_patience = 5s;
constexpr Duration keep_up_period = 500ms;
constexpr Duration ping_period = 1min;
/// A smaller reply shows that little is left to read.
constexpr std::size_t backlog_bytes = 512 << 10;
constexpr int blobs_per_request = 256;

BackupRequest request_of(BackupRequest::Kind kind) {
  BackupRequest request;
  request.set_kind(kind);
  return request;
}

Result<BackupReply> unless_refused(const Connection& node, Result<BackupReply> reply) {
  if (reply && !reply->error().empty()) return node.blame(reply->error());
  return reply;
}

/// A base has the name of its process, and a batch only the ID.
std::string owner_of(BlobId blob, const store::LogSlice& slice) {
  std::string owner;
  std::map<std::string, std::string> names;
  for (const store::wire::Entry& entry : slice.entries()) {
    process::Record record;
    if (!record.ParseFromString(entry.payload())) continue;
    if (record.has_base()) names[record.process()] = record.base().spec().name();
    if (entry.blob_ids().contains(blob.bytes())) owner = record.process();
  }
  return names.contains(owner) ? "the process " + names[owner]
                               : fmt::format("a process or fleet of shard {}", slice.shard());
}

/// Sorts them, and fails unless they are one for each shard.
Result<> check_complete(google::protobuf::RepeatedPtrField<store::LogSpan>& spans) {
  if (spans.empty()) return fail(EAGAIN, "no shard has an owner");
  std::sort(spans.pointer_begin(), spans.pointer_end(), [](const auto* one, const auto* other) {
    return one->config().shard() < other->config().shard();
  });
  const std::uint64_t of_processes = spans[0].config().shard_count();
  const int count = static_cast<int>(of_processes + store::volume_shard_count(of_processes));
  for (int shard = 0; shard < std::max(count, spans.size()); ++shard) {
    if (shard < spans.size() && std::cmp_equal(spans[shard].config().shard(), shard)) continue;
    return fail(EAGAIN, "shard {} has no owner, or is moving", std::min(shard, count - 1));
  }
  return {};
}

}  // namespace

void Owners::send_to_all(BackupRequest::Kind kind) {
  asked_at_ = context_.loop->now();
  for (Connection& node : nodes_) node.send(request_of(kind));
}

Result<Owners::Spans> Owners::receive_from_all(Duration patience) {
  Spans spans;
  for (Connection& node : nodes_) {
    const BackupReply reply =
        TRY(unless_refused(node, node.receive<BackupReply>(asked_at_ + patience)));
    spans.MergeFrom(reply.spans());
  }
  return spans;
}

Result<std::vector<site::Part>> Owners::follow() {
  const std::vector<site::Part> parts = context_.site.parts_of(site::Kind::node);
  for (const site::Part& part : parts) {
    nodes_.emplace_back(context_, part, store::backup_service_name);
  }
  send_to_all(BackupRequest::FOLLOW);
  manifest_.set_site_id(context_.site.id.value());
  Spans spans;
  std::vector<site::Part> owners;
  auto node = nodes_.begin();
  for (const site::Part& part : parts) {
    const auto reply = node->receive<BackupReply>(asked_at_ + greeting_patience);
    if (!reply || reply->spans().empty() ||
        are_different_sites(SiteId{reply->site().id()}, SiteId{manifest_.site_id()})) {
      node = nodes_.erase(node);
      continue;
    }
    ++node;
    manifest_.set_site_id(reply->site().id());
    spans.MergeFrom(reply->spans());
    const store::ShardConfig& last = reply->spans().rbegin()->config();
    if (last.shard() >= last.shard_count()) owners.push_back(part);
  }
  TRY(check_complete(spans));
  for (const store::LogSpan& span : spans) *manifest_.add_logs()->mutable_span() = span;
  return owners;
}

Result<> Owners::keep_up() {
  if (context_.loop->now() < asked_at_ + keep_up_period) return {};
  for (Connection& node : nodes_) {
    const Instant until = context_.loop->now() + keep_up_period;
    while (TRY(copy_slices(node)) >= backlog_bytes && context_.loop->now() < until) {
    }
  }
  asked_at_ = context_.loop->now();
  return {};
}

Result<Duration> Owners::cut() {
  send_to_all(BackupRequest::HOLD);
  const Instant began = asked_at_;
  Spans spans = TRY(receive_from_all(store::backup_hold_max));
  manifest_.set_cut_wall_ns(context_.loop->wall_time().count());
  send_to_all(BackupRequest::RELEASE);
  TRY(receive_from_all(quorum_patience));
  const Duration pause = std::min(context_.loop->now() - began, store::backup_hold_max);
  TRY(check_complete(spans));
  for (int shard = 0; shard < spans.size(); ++shard) {
    *manifest_.mutable_logs(shard)->mutable_span() = spans[shard];
  }
  return pause;
}

Result<> Owners::finish(const std::function<void()>& on_progress) {
  for (Connection& node : nodes_) {
    while (TRY(copy_slices(node)) > 0) {
      on_progress();
      if (context_.loop->now() < asked_at_ + ping_period) continue;
      send_to_all(BackupRequest::PING);
      TRY(receive_from_all(ping_period));
    }
  }
  return {};
}

Result<std::size_t> Owners::copy_slices(Connection& node) {
  const BackupReply reply =
      TRY(unless_refused(node, node.ask<BackupReply>(request_of(BackupRequest::READ_LOGS))));
  const std::uint64_t written_before = archive_.written_bytes();
  for (const store::LogSlice& slice : reply.slices()) {
    TRY(copy_blobs(node, slice));
    const PieceId id = TRY(archive_.add(slice.SerializeAsString()));
    manifest_.mutable_logs()->at(static_cast<int>(slice.shard())).add_slices(id.bytes());
  }
  return std::max(reply.ByteSizeLong(), archive_.written_bytes() - written_before);
}

Result<> Owners::copy_blobs(Connection& node, const store::LogSlice& slice) {
  std::set<BlobId> wanted;
  for (const BlobId id : store::blobs_of(slice)) {
    if (seen_blobs_.insert(id).second && !archive_.reuse(id)) wanted.insert(id);
  }
  while (!wanted.empty()) {
    BackupRequest request = request_of(BackupRequest::READ_BLOBS);
    for (const BlobId id : wanted | std::views::take(blobs_per_request)) {
      request.add_blobs(id.bytes());
    }
    const BackupReply reply = TRY(unless_refused(node, node.ask<BackupReply>(request)));
    for (const std::string& bytes : reply.blobs()) {
      TRY(archive_.add(wanted.extract(wanted.begin()).value(), bytes));
    }
    if (reply.lacks_next_blob()) TRY(seek_blob(wanted.extract(wanted.begin()).value(), slice));
  }
  return {};
}

Result<> Owners::seek_blob(BlobId id, const store::LogSlice& slice) {
  const store::ShardConfig& config =
      manifest_.logs(static_cast<int>(slice.shard())).span().config();
  BackupRequest request = request_of(BackupRequest::READ_BLOBS);
  request.add_blobs(id.bytes());
  Result<> have_all_answered;
  for (const std::uint64_t member : config.members()) {
    const site::Part* part = context_.site.find(fmt::format("node-{}", member));
    if (part == nullptr) return fail(EAGAIN, "site.toml lacks node-{}", member);
    Connection replica(context_, *part, store::backup_service_name);
    const Result<BackupReply> reply = unless_refused(replica, replica.ask<BackupReply>(request));
    if (reply && !reply->blobs().empty()) return archive_.add(id, reply->blobs(0));
    if (!reply)
      have_all_answered = fail(EAGAIN, "the owner of shard {} lacks a blob, and {}", slice.shard(),
                               reply.error().message);
  }
  TRY(have_all_answered);
  // A server's later records could not be applied.
  if (config.shard() >= config.shard_count())
    return fail(EAGAIN, "no replica of shard {} has a sound copy of a blob", slice.shard());
  LostBlob& lost = *manifest_.add_lost_blobs();
  lost.set_id(id.bytes());
  lost.set_owner(owner_of(id, slice));
  return {};
}

}  // namespace perdure::backup
