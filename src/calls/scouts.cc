#include "calls/scouts.h"

#include <algorithm>

#include "calls/reply.h"
#include "liveness/timing.h"

namespace perdure::calls {
namespace {

constexpr std::size_t scouts_max = 8;

}  // namespace

void Scouts::send(std::unique_ptr<io::Link> link, std::string_view hello) {
  if (links_.size() == scouts_max) links_.pop_front();
  io::Link& scout = *links_.emplace_back(std::move(link));
  scout.start({.on_message =
                   [this](std::string_view bytes) {
                     if (Reply reply; !reply.parse(bytes) || !reply.refusal.empty()) return;
                     const auto on_answer = on_answer_;
                     recall();
                     on_answer();
                   },
               .on_close = [](const Error&) {}});
  scout.send(hello);
}

bool Scouts::has_one_arrived() const {
  return std::ranges::any_of(links_, [](const auto& link) {
    return link->unacknowledged_for() < liveness::acknowledgement_delay_max;
  });
}

}  // namespace perdure::calls
