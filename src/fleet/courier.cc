#include "fleet/courier.h"

#include <algorithm>
#include <set>

#include "fleet/member.h"
#include "fleet/names.h"
#include "process/history/file_chunks.h"
#include "process/pins/uploads.h"

namespace perdure::fleet {
namespace {

constexpr Duration round_max = 2s;
/// A slice that is slow to answer one round still has a say in the next few.
constexpr Duration report_age_max = 10s;
/// Each has one piece of 4 MiB in memory.
constexpr std::size_t uploads_at_once = 8;
constexpr int uploads_max = 6;

Result<> keep_waiting(const remote::Census& census, Duration waited) {
  if (waited < round_max) return {};
  return fail(ETIMEDOUT, "{} shards have no owner ({})", census.shards_missing, census.trouble);
}

}  // namespace

Courier::Courier(process::Facilities& facilities, std::string fleet, const Shelf& shelf,
                 std::uint32_t shard_count)
    : facilities_(facilities),
      fleet_(std::move(fleet)),
      shelf_(shelf),
      shard_count_(shard_count),
      client_(facilities.loop, *facilities.network, nodes_, shard_count, keep_waiting) {}

void Courier::begin_round(Slice orders, std::uint32_t slices, Task done) {
  orders_ = std::move(orders);
  round_began_ = facilities_.loop.now();
  slices_ = slices;
  done_ = std::move(done);
  contacts_.resize(std::max<std::size_t>(contacts_.size(), slices));
  for (Slot slice = 0; slice < slices; ++slice) {
    if (std::exchange(contacts_[slice].is_busy, true)) continue;
    ++busy_;
    converge(slice);
  }
  round_end_ = facilities_.loop.after(busy_ == 0 ? Duration{} : round_max, [this] { end_round(); });
}

void Courier::end_round() {
  round_end_ = {};
  // It may destroy this.
  std::exchange(done_, nullptr)();
}

Report Courier::recent_sum() const { return sum_since(facilities_.loop.now() - report_age_max); }

Report Courier::sum_since(Instant since) const {
  Report sum;
  for (Slot slice = 0; slice < slices_; ++slice) {
    const Contact& contact = contacts_[slice];
    if (contact.report && contact.plan_index == plan().index() && contact.reported_at >= since) {
      add_to(sum, *contact.report);
    } else {
      sum.set_silent(sum.silent() + 1);
      if (slice >= orders_.reach()) sum.set_silent_beyond(sum.silent_beyond() + 1);
    }
  }
  if (sum.silent() == 0) return sum;
  sum.set_trouble(!uploads_.empty()  ? "the program is on its way to their nodes"
                  : trouble_.empty() ? "they have yet to answer"
                                     : trouble_);
  return sum;
}

remote::Request Courier::request_to(Slot slice) const {
  remote::Request request;
  request.set_name(member_name(fleet_, slice));
  return request;
}

void Courier::converge(Slot slice) {
  Request inner;
  inner.set_name(fleet_);
  *inner.mutable_converge() = orders_;
  inner.mutable_converge()->set_first(slice);
  inner.mutable_converge()->set_stride(shard_count_);
  remote::Request request = request_to(slice);
  request.mutable_fleet()->set_request(inner.SerializeAsString());
  client_.ask(std::move(request), [this, slice, index = plan().index()](Result<remote::Reply> got) {
    if (!got) return rest(slice, got.error().message);
    Reply reply;
    if (!reply.ParseFromString(got->bytes())) return rest(slice, "a node's reply is malformed");
    if (reply.lacks() != 0) return stock(slice, reply.lacks());
    Contact& contact = contacts_[slice];
    contact.report = std::move(*reply.mutable_report());
    contact.plan_index = index;
    contact.reported_at = facilities_.loop.now();
    if (index != plan().index()) return converge(slice);
    rest(slice);
  });
}

void Courier::stock(Slot slice, std::uint64_t release) {
  const Release* found = shelf_.find(release);
  // The plan is no longer the fleet's.
  if (found == nullptr) return rest(slice);
  Request inner;
  inner.set_name(fleet_);
  *inner.mutable_stock() = *found;
  remote::Request request = request_to(slice);
  request.mutable_fleet()->mutable_program()->Swap(inner.mutable_stock()->mutable_spec());
  request.mutable_fleet()->set_request(inner.SerializeAsString());
  client_.ask(std::move(request), [this, slice, release](const Result<remote::Reply>& reply) {
    if (!reply) return rest(slice, reply.error().message);
    if (reply->needs_executable()) return await_upload(slice, reply->node(), release);
    converge(slice);
  });
}

void Courier::await_upload(Slot slice, std::uint64_t node, std::uint64_t release) {
  if (++contacts_[slice].uploads > uploads_max)
    return rest(slice, fmt::format("node-{} does not keep the program's files", node));
  const auto same = std::ranges::find_if(
      uploads_, [&](const UploadPtr& one) { return one->node == node && one->release == release; });
  if (same != uploads_.end()) return (*same)->waiting.push_back(slice);
  uploads_.push_back(std::make_shared<Upload>(Upload{node, release, {slice}}));
  begin_uploads();
}

void Courier::begin_uploads() {
  // A connection takes one file at a time.
  std::set<std::uint64_t> nodes;
  for (const UploadPtr& upload : uploads_) {
    if (upload->has_begun) nodes.insert(upload->node);
  }
  for (const UploadPtr& upload : uploads_) {
    if (nodes.size() >= uploads_at_once) return;
    if (!nodes.insert(upload->node).second) continue;
    upload->has_begun = true;
    const Release* release = shelf_.find(upload->release);
    facilities_.reader.compute(
        [&pins = facilities_.pins,
         files = release != nullptr ? files_of(*release) : std::vector<process::FileRef>()] {
          return pins.load(files);
        },
        lifetime_.guard([this, upload](Result<process::Pins::Loaded> loaded) {
          if (!loaded) return end_upload(upload, std::unexpected(loaded.error()));
          upload->files = std::move(*loaded);
          send_piece(upload, 0);
        }));
  }
}

void Courier::send_piece(const UploadPtr& upload, std::size_t chunk) {
  if (upload->files.empty()) return end_upload(upload, {});
  const auto send = [this, upload, chunk](const std::shared_ptr<const std::string>& bytes) {
    if (!bytes) return end_upload(upload, fail(ENODATA, "a part of them cannot be read"));
    const std::uint64_t offset = chunk * process::file_chunk_bytes;
    const bool is_last = offset + process::file_chunk_bytes >= upload->files.back()->size;
    remote::Request request = request_to(upload->waiting.front());
    request.mutable_upload()->set_offset(offset);
    request.mutable_upload()->set_bytes(*bytes);
    request.mutable_upload()->set_last(is_last);
    client_.ask(std::move(request), [=, this](const Result<remote::Reply>& reply) {
      if (!reply) return end_upload(upload, std::unexpected(reply.error()));
      // The shard has moved, so its slice must say again what it lacks.
      if (reply->node() != upload->node) return end_upload(upload, {});
      if (is_last) upload->files.pop_back();
      send_piece(upload, is_last ? 0 : chunk + 1);
    });
  };
  facilities_.reader.compute(
      [pin = upload->files.back(), chunk] { return process::read_chunk(*pin, chunk); },
      lifetime_.guard(send));
}

void Courier::end_upload(const UploadPtr& upload, const Result<>& outcome) {
  std::erase(uploads_, upload);
  for (const Slot slice : upload->waiting) {
    outcome ? stock(slice, upload->release)
            : rest(slice, "the program's files cannot be sent: " + outcome.error().message);
  }
  begin_uploads();
}

void Courier::rest(Slot slice, const std::string& trouble) {
  Contact& contact = contacts_[slice];
  contact.is_busy = false;
  contact.uploads = 0;
  if (!trouble.empty()) {
    trouble_ = trouble;
    contact.report.reset();
  }
  if (--busy_ == 0 && done_) round_end_ = facilities_.loop.after({}, [this] { end_round(); });
}

}  // namespace perdure::fleet
