#include "guest/host/host_check.h"

#include <sys/mman.h>

#include "guest/address_space.h"
#include "guest/host/host_features.h"

namespace perdure::guest {
namespace {

/// Each needs those before it.
class Trials {
 public:
  Result<> start_stub() {
    launcher_ = TRY(Launcher::create());
    space_ = TRY(AddressSpace::create(*launcher_, {}));
    return {};
  }

  Result<> reach_memory() {
    page_ = TRY(space_->memory().map({.size = page_bytes, .protection = PROT_READ | PROT_WRITE}));
    return space_->memory().write(page_, "1");
  }

  Result<> track_writes() {
    const bool new_page_found = TRY(save_stores_a_page());
    const bool clean_page_found = TRY(save_stores_a_page());
    TRY(space_->memory().write(page_, "2"));
    if (new_page_found && !clean_page_found && TRY(save_stores_a_page())) return {};
    return fail(ENOTSUP, "this kernel misreports written pages. Use a later one");
  }

 private:
  Result<bool> save_stores_a_page() {
    image::Snapshot snapshot;
    TRY(space_->save(snapshot));
    return !snapshot.added.empty();
  }

  std::unique_ptr<Launcher> launcher_;
  std::unique_ptr<AddressSpace> space_;
  Address page_ = 0;
};

}  // namespace

std::vector<HostCheck> check_host() {
  std::vector<HostCheck> checks;
  const auto passes = [&](std::string check, const Result<>& outcome) {
    checks.push_back(
        {std::move(check), outcome.has_value(), outcome ? "" : outcome.error().message});
    return outcome.has_value();
  };
  Trials trials;
  if (passes("an x86-64-v3 CPU", CpuModel::of_this_machine().check_baseline()) &&
      passes("seccomp, userfaultfd, and a trap on rdtsc", trials.start_stub()) &&
      passes("access to a program's memory", trials.reach_memory())) {
    passes("dirty-page tracking", trials.track_writes());
  }
  return checks;
}

std::vector<HostCheck> check_optional_features() {
  const HostFeatures& features = HostFeatures::get();
  std::vector<HostCheck> checks{
      {"tracking of writes by the kernel", features.tracks_writes,
       "each checkpoint stops a program to hash all its memory, for about 0.6 s a GiB, and a "
       "resume reads it all first; Linux 6.7 avoids that"},
      {"cpuid faulting", features.traps_cpuid,
       "code is patched as it loads, each system call takes longer, and a process that starts here "
       "resumes only on a CPU with all of this one's features; a CPU that lists cpuid_fault in "
       "/proc/cpuinfo avoids that"},
      {"quick wakes from seccomp", features.listener_wakes_quickly,
       "a system call takes several times as long; Linux 6.6 avoids that"},
      {"word of a program's death from seccomp", features.listener_tells_of_death,
       "each process takes three of its node's descriptors, not one; Linux 6.11 avoids that"}};
  for (HostCheck& check : checks) {
    if (check.ok) check.remedy.clear();
  }
  return checks;
}

}  // namespace perdure::guest
