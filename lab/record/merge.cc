#include "lab/record/merge.h"

#include <algorithm>
#include <set>

namespace perdure::lab {
namespace {

namespace fs = std::filesystem;

/// In order of name. A folder that is missing has none.
std::set<Path> entries_of(const Path& folder) {
  std::error_code absent;
  return {fs::directory_iterator(folder, absent), fs::directory_iterator()};
}

void move_file(const Path& from, const Path& to) {
  fs::create_directories(to.parent_path());
  fs::rename(from, to);
}

/// Footprints keep their times, which only say which of them belong together.
Run on_judges_clock(Run sitting) {
  const auto shift = [&](Time& time) {
    if (time != never && time != carried_over) time += sitting.clock_shift;
  };
  for (FaultRecord& fault : sitting.faults) {
    shift(fault.start);
    shift(fault.end);
    if (fault.confirmed != 0) shift(fault.confirmed);
  }
  for (LaunchRecord& launch : sitting.launches) shift(launch.time);
  for (UsageSample& sample : sitting.usage) shift(sample.time);
  for (ArrivalSample& sample : sitting.arrivals) shift(sample.time);
  for (StallRecord& stall : sitting.stalls) {
    shift(stall.span.from);
    shift(stall.span.until);
  }
  for (std::vector<ServerSpan>* records : {&sitting.freezes, &sitting.deaths}) {
    for (ServerSpan& record : *records) {
      shift(record.span.from);
      shift(record.span.until);
    }
  }
  for (HostRecord& host : sitting.host_records) {
    host.clock_shift = sitting.clock_shift;
    for (HostSample& sample : host.samples) shift(sample.time);
  }
  if (sitting.resume_from) shift(*sitting.resume_from);
  if (sitting.return_from) shift(*sitting.return_from);
  return sitting;
}

Result<> add_fault(const FaultRecord& fault, Run& run) {
  if (fault.start != carried_over) {
    run.faults.push_back(fault);
    return {};
  }
  bool found = false;
  for (FaultRecord& earlier : run.faults) {
    if (earlier.machines != fault.machines || earlier.end != never) continue;
    if (earlier.kind != fault.kind) continue;
    earlier.end = fault.end;
    found = true;
  }
  if (found) return {};
  return fail(ENOENT, "the record of {} from before a power cut is missing", fault.machines.at(0));
}

/// `hosts` counts those that are in `total` already. Its time is the mean of theirs.
void add_usage(const UsageSample& sample, Time hosts, UsageSample& total) {
  total.time += (sample.time - total.time) / (hosts + 1);
  total.cpu_s += sample.cpu_s;
  total.pss_bytes += sample.pss_bytes;
  total.servers_cpu_s += sample.servers_cpu_s;
  total.lab_cpu_s += sample.lab_cpu_s;
  total.hosts_cpu_s += sample.hosts_cpu_s;
  total.sleeps += sample.sleeps;
  total.packets += sample.packets;
  total.nodes += sample.nodes;
  total.disk_writes += sample.disk_writes;
  total.written_bytes += sample.written_bytes;
  total.read_bytes += sample.read_bytes;
  total.sent_bytes += sample.sent_bytes;
  for (const auto& [series, value] : sample.metrics) total.metrics[series] += value;
}

void keep_earlier(std::optional<Time> time, std::optional<Time>& earliest) {
  if (time) earliest = std::min(*time, earliest.value_or(never));
}

class Merger {
 public:
  Merger(const Path& folder, Run run) : folder_(folder), run_(std::move(run)) {}

  Result<> add(const Path& sitting) {
    const Run own = on_judges_clock(TRY(load_run(sitting)));
    if (own.seed != run_.seed || own.scenario != run_.scenario || own.scale != run_.scale) {
      return fail(EINVAL, "{} is from a different run", sitting.string());
    }
    TRY(add_events(own));
    for (const Path& trace : entries_of(trace_folder(sitting))) {
      const std::string name = fmt::format("{}.bin", run_.trace_shifts.size());
      move_file(trace, trace_folder(folder_) / name);
      run_.trace_shifts[name] = own.clock_shift;
    }
    for (const Path& server : entries_of(sitting / "servers")) {
      const std::string name = server.filename();
      for (int disk = 0; fs::exists(server_copy(sitting, name, disk)); ++disk) {
        move_file(server_copy(sitting, name, disk), next_server_copy(folder_, name));
      }
    }
    return {};
  }

  /// Each sitting states how far it may be from the judge, so two differ by at most their sum.
  Run finish() && {
    std::ranges::sort(clock_errors_, std::greater());
    run_.clock_error = clock_errors_[0] + clock_errors_[1];
    return std::move(run_);
  }

 private:
  Result<> add_events(const Run& own) {
    for (const FaultRecord& fault : own.faults) TRY(add_fault(fault, run_));
    std::ranges::copy(own.launches, std::back_inserter(run_.launches));
    std::ranges::copy(own.footprints, std::back_inserter(run_.footprints));
    std::ranges::copy(own.arrivals, std::back_inserter(run_.arrivals));
    std::ranges::copy(own.stalls, std::back_inserter(run_.stalls));
    std::ranges::copy(own.host_records, std::back_inserter(run_.host_records));
    std::ranges::copy(own.freezes, std::back_inserter(run_.freezes));
    std::ranges::copy(own.deaths, std::back_inserter(run_.deaths));
    std::ranges::copy(own.caveats, std::back_inserter(run_.caveats));
    keep_earlier(own.resume_from, run_.resume_from);
    keep_earlier(own.return_from, run_.return_from);
    for (const auto& [name, value] : own.hosts)
      run_.hosts[name] = std::max(run_.hosts[name], value);
    clock_errors_.push_back(own.clock_error);

    if (own.usage.empty()) return {};
    run_.usage.resize(own.usage.size());
    for (std::size_t i = 0; i < own.usage.size(); ++i) {
      add_usage(own.usage[i], hosts_sampled_, run_.usage[i]);
    }
    ++hosts_sampled_;
    return {};
  }

  const Path& folder_;
  Run run_;
  std::vector<Time> clock_errors_{0, 0};
  int hosts_sampled_ = 0;
};

}  // namespace

Result<Run> merge_sittings(const Path& folder, Run run) {
  Merger merger(folder, std::move(run));
  for (const Path& sitting : entries_of(folder / "sittings")) TRY(merger.add(sitting));
  return std::move(merger).finish();
}

}  // namespace perdure::lab
