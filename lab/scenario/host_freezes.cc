#include "lab/scenario/host_freezes.h"

namespace perdure::lab {

HostFreezes::HostFreezes() : thread_([this](const std::stop_token& stop) { watch(stop); }) {}

std::vector<Span> HostFreezes::stop() {
  thread_ = {};
  return std::move(freezes_);
}

void HostFreezes::watch(const std::stop_token& stop) {
  for (Duration noted{}; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) {
    const Duration total = watch_.total();
    const Time now = real_time();
    if (total > noted) freezes_.push_back({now - (total - noted).count(), now});
    noted = total;
  }
}

}  // namespace perdure::lab
