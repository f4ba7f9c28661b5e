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

Result<Reply> VolumeRequests::create(Request request) const {
  return ask(Request::CREATE, std::move(request));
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

}  // namespace perdure::serving
