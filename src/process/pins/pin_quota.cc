#include "process/pins/pin_quota.h"

#include <algorithm>

#include "outside/uploads.h"

namespace perdure::process {
namespace {

/// However full its node is, a program can load its libraries.
constexpr std::size_t assured_files = 64;
/// On top of `--memory`, so that a small limit still admits a large runtime.
constexpr std::uint64_t assured_bytes = 256 << 20;

}  // namespace

std::uint64_t PinQuota::bytes_left() { return bytes_max() - std::min(bytes_max(), held().bytes); }

Result<> PinQuota::check_beside_checkpoint(std::uint64_t size) const {
  Load load = arriving();
  for (const FileRef& file : history_.checkpoint().files()) load.add(file.size());
  return check(load, size);
}

void PinQuota::on_uploading(const Pin& pin) {
  if (covers(pin.id)) return;
  counted_ = held();
  counted_.add(pin.size);
  arriving_.emplace(pin.id, pin.size);
}

void PinQuota::on_stored(HeldFile file) {
  const FileId id = file.pin->id;
  on_uploading(*file.pin);
  arriving_.erase(id);
  files_[id] = std::move(file);
}

PinQuota::Load PinQuota::arriving() const {
  Load load;
  for (const auto& [id, size] : arriving_) load.add(size);
  return load;
}

PinQuota::Load PinQuota::held() {
  if (counted_.files != files_.size() + arriving_.size()) {
    counted_ = arriving();
    for (const auto& [id, file] : files_) counted_.add(file.pin->snapshot ? 0 : file.pin->size);
  }
  return counted_;
}

std::uint64_t PinQuota::bytes_max() const {
  const std::uint64_t limit = history_.memory_bytes_max();
  if (limit == 0 || limit > INT64_MAX) return UINT64_MAX;
  std::uint64_t bytes = limit + assured_bytes;
  for (const auto& file : outside::uploaded_files(history_.spec())) bytes += file.size;
  return bytes;
}

Result<> PinQuota::check(Load load, std::uint64_t size) const {
  if (load.files >= std::max(assured_files, pins_.share())) {
    return fail(ENFILE,
                "it has {} host files open or mapped, and its node can spare no more descriptors. "
                "Raise the node's limit on open files, or use --bundle or --mount",
                load.files);
  }
  if (load.bytes + size > bytes_max()) {
    return fail(ENOMEM,
                "a host file of {} MiB does not fit in memory beside those that it has open or "
                "mapped. Run it with a higher --memory, or use --mount",
                size >> 20);
  }
  return {};
}

}  // namespace perdure::process
