#include "volumes/replicated/inquiry.h"

namespace perdure::volumes {

Inquiry::Inquiry(io::Loop& loop, io::Network& network, std::shared_ptr<const Layout> layout,
                 VolumeId volume, Request request, Done done)
    : request_(std::move(request)),
      done_(std::move(done)),
      link_(loop, network, std::move(layout), volume,
            {.on_owner = [this] { link_.send(request_); },
             .on_reply =
                 [this, &loop](const Reply& reply) {
                   if (!done_) return;
                   loop.post(lifetime_.guard(
                       [reply, then = std::exchange(done_, nullptr)]() mutable { then(reply); }));
                 }}) {
  request_.set_number(1);
}

Survey::Survey(io::Loop& loop, io::Network& network, const std::vector<io::Address>& nodes,
               Duration patience, Done done)
    : deadline_(loop, [this, done = std::move(done)]() mutable {
        links_.clear();
        std::exchange(done, nullptr)(std::move(found_));
      }) {
  deadline_.set_after(nodes.empty() ? Duration{} : patience);
  Request request;
  request.set_kind(Request::LIST);
  request.set_number(1);
  for (const io::Address& node : nodes) {
    const auto link = links_.insert(links_.end(), network.dial(node, service_name));
    const auto finish = [this, link] {
      if (links_.size() == 1) deadline_.set_after({});
      links_.erase(link);
    };
    const auto on_message = [this, finish](std::string_view bytes) {
      Reply reply;
      if (reply.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
        const auto& volumes = reply.listing().volumes();
        found_.insert(found_.end(), volumes.begin(), volumes.end());
      }
      finish();
    };
    (*link)->start({.on_message = on_message, .on_close = [finish](const Error&) { finish(); }});
    (*link)->send(request.SerializeAsString());
  }
}

}  // namespace perdure::volumes
