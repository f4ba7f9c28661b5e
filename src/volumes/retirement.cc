#include "volumes/retirement.h"

#include <algorithm>

namespace perdure::volumes {

Retirement::Retirement(io::Loop& loop, io::Network& network,
                       const std::shared_ptr<const Layout>& layout,
                       const std::vector<VolumeId>& volumes, Mode mode, Task done)
    : loop_(loop), done_(std::move(done)) {
  Request request;
  request.set_kind(mode == Mode::retire ? Request::RETIRE : Request::PROBE);
  request.set_number(1);
  for (const VolumeId volume : volumes) {
    Errand& errand = errands_.emplace_back();
    errand.link.emplace(
        loop, network, layout, volume,
        ShardLink::Events{.on_owner = [&errand, request] { errand.link->send(request); },
                          .on_reply =
                              [this, &errand](const Reply& reply) {
                                errand.is_done |= reply.is_done();
                                finish_if_done();
                              }});
  }
  finish_if_done();
}

void Retirement::finish_if_done() {
  if (done_ && std::ranges::all_of(errands_, &Errand::is_done)) {
    loop_.post(lifetime_.guard(std::exchange(done_, nullptr)));
  }
}

std::string Retirement::trouble() const {
  const auto open = std::ranges::find(errands_, false, &Errand::is_done);
  return open == errands_.end() ? "" : open->link->trouble();
}

std::vector<VolumeId> former_volumes_of(const names::Entry& entry) {
  std::vector<VolumeId> volumes;
  for (const std::string& bytes : entry.former_volumes()) {
    if (const auto volume = VolumeId::parse(bytes)) volumes.push_back(*volume);
  }
  return volumes;
}

}  // namespace perdure::volumes
