#include "servers/storage/owned/mapping_check.h"

#include <algorithm>

namespace perdure::servers::storage::owned {

Result<kit::Outcome> check_mapping(const kit::Call& call, Volume& volume) {
  constexpr std::int64_t slice_bytes = 4 << 20;
  const ObjectId snapshot_id{static_cast<std::uint64_t>(call.number(0))};
  if ((call.object.rights & right_of_a_guard) == 0 ||
      !volume.is_held_by(call.holder.process, snapshot_id)) {
    return fail(EBADF);
  }
  const Node file = TRY(volume.find(ObjectId{call.object.id}));
  const Node snapshot = TRY(volume.find(snapshot_id));

  std::any& progress = call.context.progress();
  const std::int64_t offset = progress.has_value() ? std::any_cast<std::int64_t>(progress) : 0;
  const std::int64_t count = std::clamp<std::int64_t>(call.number(1) - offset, 0, slice_bytes);
  const std::string present = TRY(volume.snapshots().read(file, offset, count));
  if (present != TRY(volume.snapshots().read(snapshot, offset, count))) return kit::success();
  if (std::ssize(present) < slice_bytes) return kit::unsupported(call);
  progress = offset + slice_bytes;
  call.context.continue_later();
  return kit::Outcome{};
}

}  // namespace perdure::servers::storage::owned
