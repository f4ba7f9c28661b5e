#include "lab/scenario/operator.h"

#include <sys/stat.h>
#include <toml++/toml.h>

#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "lab/rig/parallel.h"
#include "lab/workload/settings.h"

namespace perdure::lab {
namespace {

using nlohmann::json;

constexpr int first_port = 11000;
constexpr Duration command_limit = 10min;

/// $0 is perdure, $1 the site's file and $2 the server. The server first gets two seconds to find
/// out for itself that its disk is wrong, and to stop. The rebind fails until etcd is back.
constexpr const char* rebind_script = R"(
  tries=0
  until sleep 0.1 && "$0" server rebind "$2" --site "$1" --yes; do
    tries=$((tries + 1))
    [ $tries -ne 20 ] || "$0" down --site "$1" --only "$2"
  done
  exec "$0" up --site "$1" --only "$2" --no-wait)";

std::string every_planner() { return fmt::format("{}-*", planner_name); }

/// What a part last said of itself, if anything.
json published(const Path& folder) {
  const json record = json::parse(read_file(folder / "part.json").value_or(""), nullptr, false);
  return record.is_object() ? record : json::object();
}

/// Files come and go meanwhile, so a failure means only that there is nothing to count.
std::uint64_t room_taken_by(const Path& folder) {
  std::uint64_t bytes = 0;
  std::error_code gone;
  for (std::filesystem::recursive_directory_iterator entry(folder, gone), end; entry != end;
       entry.increment(gone)) {
    struct stat status{};
    if (::lstat(entry->path().c_str(), &status) == 0) bytes += status.st_blocks * S_BLKSIZE;
  }
  return bytes;
}

Result<> start_and_wait(const Operator::Launch& launch) {
  for (const auto& job : launch) job->start();
  for (const auto& job : launch) TRY(job->wait(command_limit));
  return {};
}

}  // namespace

Operator::Operator(Rig& rig, const Layout& layout, Path folder, Path programs)
    : rig_(rig), layout_(layout), folder_(std::move(folder)), programs_(std::move(programs)) {
  for (int index = 0; index < std::ssize(layout); ++index) {
    for (const std::string& part : layout[index].parts) machine_of_[part] = index;
  }
}

Result<> Operator::write_site_file(const std::vector<Path>& trace_sockets) const {
  toml::array machines;
  for (int index = 0; index < std::ssize(layout_); ++index) {
    toml::array parts;
    for (const std::string& part : layout_[index].parts) parts.push_back(part);
    machines.push_back(toml::table{{"name", layout_[index].name},
                                   {"rack", layout_[index].rack},
                                   {"host", rig_.machine(index).host()},
                                   {"port", first_port},
                                   {"dir", rig_.machine(index).folder().string()},
                                   {"trace_socket", trace_sockets[index].string()},
                                   {"parts", std::move(parts)}});
  }
  std::ostringstream text;
  text << toml::table{{"version", 1}, {"key", "key"}, {"audit", true}, {"machine", machines}};
  TRY(make_folders(log_of("any").parent_path()));
  return replace_file(site_file(), text.str() + '\n');
}

Result<> Operator::switch_on(const Victims& machines) {
  return in_parallel(machines, [&](int machine) -> Result<> {
    TRY(rig_.machine(machine).switch_on());
    for (const std::string& part : layout_[machine].parts) {
      if (std::filesystem::exists(folder_of(part))) continue;
      TRY(make_folders(folder_of(part)));
      if (::symlink(log_of(part).c_str(), (folder_of(part) / "log").c_str()) != 0) {
        return fail_errno("cannot link the log of {}", part);
      }
      TRY(sync_folder(folder_of(part)));
    }
    return {};
  });
}

Result<> Operator::start(const Parts& parts) {
  return start_and_wait(TRY(prepare_up(parts, true)));
}

Result<> Operator::bring_up(const Parts& parts) {
  if (parts.empty()) return {};
  TRY(start(parts));
  // Without --machine, `up` finds them all running, and waits until they are ready.
  std::vector<std::string> words{"up", "--only"};
  words.insert(words.end(), parts.begin(), parts.end());
  const auto vigil = TRY(prepare(0, perdure(words)));
  return start_and_wait({vigil});
}

Result<Operator::Launch> Operator::prepare_launch(const Parts& parts) {
  Launch launch = TRY(prepare_up(parts, false));
  std::erase_if(unbound_, [](const auto& entry) { return entry.second && entry.second->wait(0s); });
  for (auto& [server, rebind] : unbound_) {
    if (!parts.contains(server)) continue;
    rebind =
        TRY(prepare(machine_of_.at(server),
                    {{"sh", "-c", rebind_script, programs_ / "perdure", site_file(), server}}));
    launch.push_back(rebind);
  }
  return launch;
}

Result<Operator::Launch> Operator::prepare_up(const Parts& parts, bool wait) {
  Launch launch;
  for (const int machine : machines_of(layout_, parts)) {
    std::vector<std::string> words{"up", "--machine", layout_[machine].name, "--only"};
    std::ranges::set_intersection(layout_[machine].parts, parts, std::back_inserter(words));
    if (!wait) words.emplace_back("--no-wait");
    launch.push_back(TRY(prepare(machine, perdure(words))));
  }
  return launch;
}

Result<Operator::Launch> Operator::prepare_swap(const Parts& servers) {
  Launch launch;
  for (const int machine : machines_of(layout_, servers)) {
    std::vector<std::string> ring;
    std::ranges::set_intersection(layout_[machine].parts, servers, std::back_inserter(ring));
    for (std::size_t i = 0; i < ring.size(); ++i) {
      const std::string& server = ring[i];
      const std::string address =
          published(folder_of(ring[(i + 1) % ring.size()])).value("address", ":0");
      const Command serve{{programs_ / "perdure", "serve", server.substr(0, server.find('-')),
                           "--site", site_file(), "--name", server, "--port",
                           address.substr(address.rfind(':') + 1)}};
      launch.push_back(TRY(rig_.machine(machine).prepare(serve, log_of(server))));
    }
  }
  return launch;
}

Result<> Operator::crash(const Parts& parts) {
  return in_parallel(parts, [&](const std::string& part) -> Result<> {
    // One that was launched a moment ago has yet to publish its pid. One that never does is dead.
    for (int tries = 0; tries < 100; ++tries) {
      Result<> crashed = rig_.machine(machine_of_.at(part)).crash(pid_of(part));
      if (crashed || crashed.error().code != ESRCH) return crashed;
      std::this_thread::sleep_for(10ms);
    }
    return {};
  });
}

void Operator::note_replaced_disk(int machine) {
  for (const std::string& server : those_of(layout_[machine].parts, is_server)) {
    unbound_[server] = nullptr;
  }
}

Result<> Operator::start_planners(const Plan& plan) const {
  Command run = perdure({"run", "--detach", "--name", std::string(planner_name), "--count",
                         std::to_string(plan.scale.processes), "--checkpoint-every",
                         fmt::to_string(plan.process.checkpoint_interval_s)});
  const PerKind& servers = plan.scale.servers;
  for (const auto& [glob, count] :
       {std::pair("storage-*", servers.storage), std::pair("queue-*", servers.queue),
        std::pair("ledger-*", servers.ledger)}) {
    if (count > 0) run.words.insert(run.words.end(), {"--grant", glob});
  }
  run.words.insert(run.words.end(), {"--", programs_ / planner_program});
  std::ranges::copy(planner_arguments(plan), std::back_inserter(run.words));
  TRY(run_command(run, {}, command_limit));
  return {};
}

Result<> Operator::tell_planners_to_drain() const {
  TRY(run_command(perdure({"kill", every_planner(), "--signal", "TERM", "--yes"})));
  return {};
}

Result<> Operator::save_journals() const {
  const Command read = perdure({"journal", every_planner(), "--into", journals_folder(folder_)});
  return replace_file(journals_index(folder_), TRY(run_command(read, {}, command_limit)));
}

Result<> Operator::save_servers(int machine, const Path& disk) {
  for (const std::string& server : those_of(layout_[machine].parts, is_server)) {
    const Path copy = next_server_copy(folder_, server);
    TRY(make_folders(copy));
    if (!std::filesystem::exists(disk / server)) continue;
    TRY(run_command({{"cp", "--archive", "--no-target-directory", disk / server, copy}}, {},
                    command_limit));
  }
  return {};
}

Result<CheckpointSample> Operator::sample_checkpoints(int processes, Duration limit) const {
  CheckpointSample sample{.asked = real_time(), .ages_s = std::vector<double>(processes, -1)};
  const std::string listing = TRY(run_command(perdure({"ps", "--json"}), {}, limit));
  sample.answered = real_time();
  try {
    const json listed = json::parse(listing).at("processes");
    for (const json& process : listed) {
      const auto age = process.find("checkpoint_age_s");
      if (process.at("state") != "running" || age == process.end() || !age->is_number()) continue;
      const std::string name = process.at("name");
      sample.ages_s.at(std::stoul(name.substr(planner_name.size() + 1))) = *age;
    }
  } catch (const std::exception& error) {
    return fail(EBADMSG, "cannot read what `perdure ps --json` printed: {}", error.what());
  }
  return sample;
}

UsageSample Operator::sample_usage() const {
  const Time began = real_time();
  UsageSample sample;
  for (const FamilyUsage& node : usage_of(those_of(all_parts(layout_), is_node))) {
    sample.cpu_s += std::chrono::duration<double>(node.head.cpu + node.descendants.cpu).count();
    sample.pss_bytes += node.head.memory_bytes + node.descendants.memory_bytes;
  }
  sample.time = std::midpoint(began, real_time());
  return sample;
}

std::optional<FootprintSample> Operator::sample_footprint(int machine, Time due) const {
  const Parts& parts = layout_[machine].parts;
  FootprintSample sample{.time = due};
  for (const FamilyUsage& part : usage_of(parts)) {
    if (part.head.processes == 0) return std::nullopt;
    sample.memory_bytes += part.head.memory_bytes;
    sample.descriptors += part.head.descriptors;
  }
  for (const std::string& part : those_of(parts, std::not_fn(is_server))) {
    sample.disk_bytes += room_taken_by(folder_of(part));
  }
  return sample;
}

Parts Operator::dead_parts(const Parts& parts) const {
  const std::vector<FamilyUsage> usages = usage_of(parts);
  Parts dead;
  auto usage = usages.begin();
  for (const std::string& part : parts) {
    if ((usage++)->head.processes == 0) dead.insert(part);
  }
  return dead;
}

Path Operator::log_of(const std::string& name) const { return folder_ / "logs" / (name + ".log"); }

Path Operator::folder_of(const std::string& part) const {
  return rig_.machine(machine_of_.at(part)).folder() / part;
}

int Operator::pid_of(const std::string& part) const {
  return published(folder_of(part)).value("pid", 0);
}

std::vector<FamilyUsage> Operator::usage_of(const Parts& parts) const {
  std::vector<int> pids;
  for (const std::string& part : parts) pids.push_back(pid_of(part));
  return rig_.usage(pids);
}

Command Operator::perdure(std::vector<std::string> words) const {
  words.insert(words.begin() + 1, {"--site", site_file()});
  words.insert(words.begin(), programs_ / "perdure");
  return {std::move(words)};
}

Result<std::shared_ptr<Job>> Operator::prepare(int machine, const Command& command) {
  return rig_.machine(machine).prepare(command, log_of(layout_[machine].name));
}

}  // namespace perdure::lab
