#include "tests/site_sim/model/host.h"

#include <algorithm>
#include <cmath>

namespace perdure::site_sim {
namespace {

Duration nanoseconds(double count) { return Duration(std::llround(std::ceil(count))); }
double count_of(Duration duration) { return static_cast<double>(duration.count()); }

}  // namespace

void Host::compute(Duration cost, Task done, double weight) {
  catch_up();
  const double work = count_of(cost) * slowness_;
  cpu_time_ += nanoseconds(work);
  jobs_.insert(std::ranges::upper_bound(jobs_, weight, std::greater{}, &Job::weight),
               {weight, work, std::move(done)});
  arm();
}

void Host::use_disk(std::uint64_t bytes, Task done) {
  const double seconds = static_cast<double>(bytes) / (hardware.disk_mib_s * (1 << 20));
  disk_free_at_ = std::max(disk_free_at_, clock.now()) + nanoseconds(1e9 * seconds);
  clock.after(disk_free_at_ + cost::disk_latency - clock.now(),
              [this, done = std::move(done)]() mutable {
                if (is_on_) done();
              });
}

void Host::handle_packets(double count) {
  catch_up();
  const Duration work = nanoseconds(count * count_of(hardware.packet) * slowness_);
  cpu_time_ += work;
  kernel_free_at_ = std::max(kernel_free_at_, clock.now()) + work;
}

Duration Host::transmit(std::uint64_t bytes) {
  const Duration sending = nanoseconds(8e3 * static_cast<double>(bytes) / hardware.network_mbit_s);
  card_free_at_ = std::max(card_free_at_, clock.now()) + sending;
  return card_free_at_ + hardware.latency - clock.now();
}

void Host::share_out(int cores, auto visit) {
  double weights = 0;
  for (const Job& job : jobs_) weights += job.weight;
  double free = cores;
  for (Job& job : jobs_) {
    const double share = std::min(1.0, free * job.weight / weights);
    visit(job, share);
    free -= share;
    weights -= job.weight;
  }
}

void Host::catch_up() {
  const Instant from = std::exchange(progress_at_, clock.now());
  const Instant freed = std::clamp(kernel_free_at_, from, clock.now());
  const auto run = [&](int cores, Duration time) {
    if (time > 0s)
      share_out(cores, [&](Job& job, double share) { job.left -= share * count_of(time); });
  };
  run(hardware.cores - 1, freed - from);
  run(hardware.cores, clock.now() - freed);
}

// An alarm may be early, since packets and work that comes later only slow the rest.
void Host::arm() {
  if (jobs_.empty()) return;
  double soonest = HUGE_VAL;
  share_out(hardware.cores,
            [&](const Job& job, double share) { soonest = std::min(soonest, job.left / share); });
  const Duration wait = nanoseconds(std::max(0.0, soonest));
  if (clock.now() + wait >= alarm_) return;
  alarm_ = clock.now() + wait;
  clock.after(wait, [this] {
    if (is_on_ && clock.now() == alarm_) finish_due();
  });
}

void Host::finish_due() {
  catch_up();
  const auto is_done = [](const Job& job) { return job.left <= 1; };
  for (auto job = std::ranges::find_if(jobs_, is_done); job != jobs_.end();
       job = std::ranges::find_if(jobs_, is_done)) {
    Task done = std::move(job->done);
    jobs_.erase(job);
    done();
  }
  alarm_ = Instant::max();
  arm();
}

}  // namespace perdure::site_sim
