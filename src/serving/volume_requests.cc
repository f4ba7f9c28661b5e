#include "serving/volume_requests.h"

#include "serving/volume_shards.h"
#include "volumes/replicated/inquiry.h"

namespace perdure::serving {

using volumes::Reply;
using volumes::Request;

Waiter wait_up_to(Duration patience) {
  return [deadline = Instant::clock::now() + patience](const std::string& awaited) -> Result<> {
    if (Instant::clock::now() < deadline) return {};
    return fail(ETIMEDOUT, "{}", awaited);
  };
}

Result<std::optional<volumes::VolumeStatus>> VolumeRequests::describe() const {
  const Reply reply = TRY(ask(Request::DESCRIBE, {}));
  const auto& found = reply.listing().volumes();
  if (found.empty() || found[0].volume().is_retired()) return std::nullopt;
  return found[0];
}

Result<volumes::Volume> VolumeRequests::describe_retired() const {
  const Reply reply = TRY(ask(Request::DESCRIBE, {}));
  const auto& found = reply.listing().volumes();
  return !found.empty() && found[0].volume().is_retired() ? found[0].volume() : volumes::Volume();
}

Result<Reply> VolumeRequests::create(Request request) const {
  return ask(Request::CREATE, std::move(request));
}

Result<bool> VolumeRequests::revert() const {
  return TRY(ask(Request::REVERT, {})).listing().volumes().empty();
}

Result<volumes::Listing> VolumeRequests::find() const {
  return TRY(ask(Request::FIND, {})).listing();
}

Result<std::optional<Reply::LastCommit>> VolumeRequests::last_commit() const {
  const Reply reply = TRY(ask(Request::PROBE, {}));
  return reply.has_last_commit() ? std::optional(reply.last_commit()) : std::nullopt;
}

Result<> VolumeRequests::advance(const names::Position& position) const {
  Request request;
  *request.mutable_position() = position;
  if (TRY(ask(Request::ADVANCE, std::move(request))).is_done()) return {};
  return fail(ESTALE, "the shard of volume {} refuses its position", volume_.hex());
}

Result<> VolumeRequests::set_stopped(bool is_stopped) const {
  Request request;
  request.mutable_settings()->set_is_stopped(is_stopped);
  TRY(ask(Request::CONFIGURE, std::move(request)));
  return {};
}

Result<Reply> VolumeRequests::ask(Request::Kind kind, Request request) const {
  request.set_kind(kind);
  request.mutable_settings()->set_name(server_.name);
  request.mutable_settings()->set_kind(std::string(name_of(server_.kind)));
  std::optional<Reply> reply;
  const volumes::Inquiry inquiry(*context_.loop, *context_.network, volume_layout(context_.site),
                                 volume_, std::move(request), [&](const Reply& answer) {
                                   reply = answer;
                                   context_.loop->stop();
                                 });
  for (;;) {
    context_.run_for(250ms);
    if (reply) return *std::move(reply);
    TRY(waiter_(inquiry.trouble()));
  }
}

Result<std::optional<volumes::Volume>> find_volume(const site::Context& context,
                                                   const site::Part& server, const Waiter& waiter) {
  std::optional<volumes::Volume> best;
  const auto records_of = [](const volumes::Volume& volume) {
    return volume.replication().last().index();
  };
  const std::uint64_t shards = volumes::Layout::after(context.site.shard_count).count;
  const std::uint64_t first = static_cast<std::uint32_t>(context.loop->random());
  for (std::uint64_t number = first; number < first + shards; ++number) {
    // An ID's low half picks its shard.
    const volumes::Listing found = TRY(VolumeRequests(context, server, {1, number}, waiter).find());
    for (const volumes::VolumeStatus& status : found.volumes()) {
      // A creation that loses the race for a name leaves a second volume until it has retired that.
      if (!best || records_of(status.volume()) > records_of(*best)) best = status.volume();
    }
    // Otherwise each server of a new site would ask every shard.
    if (!best && found.is_new_name()) break;
  }
  return best;
}

}  // namespace perdure::serving
