#include "node/room_wait.h"

#include "node/watching/diagnosis.h"

namespace perdure::node {
namespace {

constexpr std::string_view advice =
    "`perdure retain` or `perdure rm --purge` frees space, and it then goes on by itself";

}  // namespace

void RoomWait::on_tick(Instant now, bool waits) {
  if (!waits) return since_.reset();
  last_seen_ = now;
  if (!since_) since_ = now;
}

std::string RoomWait::report() {
  return fmt::format("it waits, as the nodes' disks have too little space left for it. {}", advice);
}

remote::Stuck RoomWait::explain(process::History& history, Instant now) const {
  const std::uint64_t held = history.allowance().held_bytes() + history.batch_bytes();
  return make_stuck(
      remote::Stuck::disk,
      fmt::format("waits for disk space: it holds {} MiB, and the disks of shard {} have {} MiB "
                  "left. {}",
                  held >> 20, history.log().shard().value(),
                  history.log().room().reported().bytes >> 20, advice),
      now - *since_);
}

}  // namespace perdure::node
