#include "tests/joined_sim/ordeal.h"

#include <csignal>
#include <ranges>

#include "base/hash.h"

namespace perdure::joined_sim {
namespace {

using call_sim::Program;

constexpr int faults_per_seed = 24;
constexpr std::size_t process_count = 8;
constexpr std::size_t observer_count = 2;

/// Its limits are small, so that a few seconds bring trims, seedings, repairs and hand-overs.
Shape shape_for(std::uint64_t seed) {
  return {// Six racks bring spares.
          .nodes = 4 + seed % 3,
          // The ninth brings a second volume shard.
          .shards = seed % 2 == 0 ? 3U : 9U,
          .servers = {call_sim::server_names.begin(), call_sim::server_names.end()},
          .routines = std::vector<std::optional<call_sim::Routine>>(process_count),
          .disk_bytes = 32 << 20,
          .log_file_bytes = 64 << 10,
          .limits = {.summary_period = 700ms,
                     .patient_bytes = 32 << 10,
                     .patience = 1s,
                     .spool_bytes = 128 << 10,
                     .successors_spool_bytes = 32 << 10},
          .patience = {.repair = 4s, .calm = 2s}};
}

bool same_row(const kit::AuditRow& one, const kit::AuditRow& other) {
  return one.wall_time == other.wall_time && one.tag == other.tag && one.error == other.error &&
         call_sim::same(one.results, other.results);
}

}  // namespace

Ordeal::Ordeal(std::uint64_t seed) : site_(seed, shape_for(seed)) {
  // Each seed leaves some faults out, and so goes deeper into the rest.
  for (const Fault& fault : faults()) {
    menu_.insert(menu_.end(), chance_.below(3) * fault.weight, &fault);
  }
}

const Record& Ordeal::run() {
  if (!site_.found()) {
    record_.violation("P9: the site was never founded");
    return record_;
  }
  for (std::size_t i = 0; i < observer_count; ++i) {
    observers_.emplace_back(site_.world, fmt::format("observer-{}", i))
        .start<Observer>(site_, sightings_);
  }
  site_.run_for(chance_.between({}, 1s));
  for (int count = 0; count < faults_per_seed && record_.violations.empty(); ++count) strike();
  if (record_.violations.empty()) finish();
  return record_;
}

std::uint64_t Ordeal::digest() {
  std::uint64_t digest = hash64(fabric_.bytes_sent(), chance_.next());
  for (const auto& [tag, outcome] : record_.first_outcomes) {
    digest = hash64(tag + outcome.SerializeAsString(), digest);
  }
  return digest;
}

bool Ordeal::comes_to(std::string_view failure, const std::function<bool()>& goal) {
  for (const Instant end = site_.world.clock.now() + Site::deadline; record_.violations.empty();
       site_.run_for(50ms)) {
    if (goal()) return record_.violations.empty();
    if (site_.world.clock.now() >= end) record_.violation("P9: {}", failure);
  }
  return false;
}

bool Ordeal::each_program(const std::function<bool(std::size_t, const Program&)>& test) {
  return std::ranges::all_of(std::views::iota(0UZ, process_count), [&](std::size_t process) {
    const Program* program = site_.program_of(process);
    return program != nullptr && test(process, *program);
  });
}

bool Ordeal::await_repairs() {
  mend();
  site_.start_stopped(100);
  const auto has_whole_copies = [&](std::size_t server) {
    const auto status = site_.describe(server);
    return status && status->copies_size() >= 4 &&
           std::ranges::all_of(status->copies(), [](const auto& copy) {
             return copy.second.phase() == volumes::CopyState::WHOLE;
           });
  };
  return await_progress() &&
         comes_to("a node is never refilled",
                  [&] { return std::ranges::all_of(site_.hosts, &Host::is_refilled); }) &&
         comes_to("a copy is never whole",
                  [&] { return has_whole_copies(0) && has_whole_copies(1); });
}

bool Ordeal::await_progress() {
  std::array<std::size_t, process_count> issued{};
  for (const call_sim::ProcessModel& process : site_.processes)
    issued[process.number] = process.issued_max;
  const auto uses_both_servers = [&](std::size_t process, const Program& program) {
    std::set<std::string> volumes;
    for (const call_sim::Issued& call : program.history() | std::views::drop(issued[process])) {
      if (call.is_write() && call.outcome && call.outcome->error() == 0)
        volumes.insert(call.volume);
    }
    return volumes.size() >= call_sim::server_names.size();
  };
  return comes_to("a process makes no progress", [&] { return each_program(uses_both_servers); });
}

bool Ordeal::drain() {
  remote::Request terminate;
  terminate.set_signal(SIGTERM);
  for (std::size_t process = 0; process < process_count; ++process) site_.ask(process, terminate);
  return comes_to("a call never ends", [&] {
    return each_program([](std::size_t, const Program& program) {
      return program.is_draining() && program.is_idle();
    });
  });
}

/// Every copy must come to have the volume's whole history, and the same one.
bool Ordeal::save_volume(std::size_t server) {
  std::optional<volumes::VolumeStatus> status;
  std::optional<std::uint64_t> last;
  const bool is_flushed = comes_to("a copy stays behind", [&] {
    if (status = site_.describe(server); !status) return false;
    last = last.value_or(status->volume().replication().last().index());
    return status->copies_size() >= 4 && std::ranges::all_of(status->copies(), [&](auto& copy) {
             return copy.second.phase() == volumes::CopyState::WHOLE &&
                    copy.second.flushed() >= *last;
           });
  });
  if (!is_flushed) return false;
  const Path place =
      Path(status->folder()).lexically_relative(site_.hosts[status->node()].folder.path());
  const auto rows_on = [&](std::size_t node) {
    std::vector<kit::AuditRow> rows;
    const Result<> read = kit::sqlite::read_audit(site_.hosts[node].folder.path() / place, 0,
                                                  [&](const auto& row) { rows.push_back(row); });
    if (!read) record_.violation("P5: {}", read.error().message);
    return rows;
  };
  std::vector<kit::AuditRow> rows = rows_on(status->node());
  for (const auto& [node, state] : status->copies()) {
    const std::vector<kit::AuditRow> others = rows_on(node);
    const auto [one, other] = std::ranges::mismatch(rows, others, same_row);
    if (one != rows.end() && other != others.end()) {
      record_.violation("P5: two copies of {} differ", site_.shape.servers[server]);
    }
  }
  if (!record_.violations.empty()) return false;
  record_.volumes.push_back({rows.at(0).results.strings(0), std::move(rows)});
  return true;
}

void Ordeal::finish() {
  if (!await_repairs() || !drain()) return;
  // What is judged is what the disks still have after this.
  cut_all_power();
  site_.start_stopped(100);
  std::vector<std::vector<call_sim::Issued>> histories(process_count);
  const auto save_history = [&](std::size_t process, const Program& program) {
    histories[process] = program.history();
    if (!program.is_draining() || !program.is_idle()) return false;
    if (!program.journal().starts_with(record_.journals[process])) {
      record_.violation("P1: process {} ends without all of its journal", process);
    }
    return true;
  };
  if (!comes_to("a process does not come back", [&] { return each_program(save_history); })) return;
  if (!save_volume(0) || !save_volume(1)) return;
  check_history(histories, record_);
  sightings_.check_against(record_.volumes[0], record_);
  for (const call_sim::Volume& volume : record_.volumes) {
    record_.counts["a server started"] +=
        std::ranges::count(volume.rows, kit::audit_kind::start, &kit::AuditRow::kind);
  }
}

}  // namespace perdure::joined_sim
