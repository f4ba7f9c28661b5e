#include "serving/launch_beacons.h"

namespace perdure::serving {
namespace {

constexpr Duration look_period = 500ms;
/// A launch counts from its second sighting. One that fails at once may be repeated for ever.
constexpr Duration dark_for = look_period + 100ms;

}  // namespace

void LaunchBeacons::set_site(const site::Site& site, const site::Machine& machine) {
  nodes_ = site.addresses_of(site::Kind::node);
  watch_ = std::make_shared<site::LaunchWatch>(site, machine);
  timer_.set_after({});
}

void LaunchBeacons::look() {
  if (!watch_->has_servers()) return beacons_.clear();
  timer_.set_after(look_period);
  if (looking_since_) {
    // A look that hangs on a disk must not keep the last one's signals going.
    if (loop_.now() - *looking_since_ >= site::LaunchWatch::launch_time_max) beacons_.clear();
    return;
  }
  looking_since_ = loop_.now();
  worker_->compute(
      [watch = watch_, now = loop_.now()] { return watch->look(now); },
      [this](const std::set<std::string>& launched) {
        looking_since_.reset();
        std::erase_if(beacons_, [&](const auto& one) { return !launched.contains(one.first); });
        for (const std::string& name : launched) {
          beacons_.try_emplace(name, loop_, network_, nodes_, name, loop_.random(), dark_for);
        }
      });
}

}  // namespace perdure::serving
