#include "lab/scenario/operator.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "lab/databases/databases.h"
#include "lab/rig/parallel.h"
#include "lab/rig/processes.h"
#include "lab/scenario/counters.h"
#include "lab/scenario/leaders.h"

namespace perdure::lab {
namespace {

using nlohmann::json;

/// $0 is perdure, $1 the site's file and $2 the server. The server first gets two seconds to find
/// out for itself that its disk is wrong, and to stop. The rebind fails until etcd is back.
constexpr const char* rebind_script = R"(
  tries=0
  until sleep 0.1 && "$0" server rebind "$2" --site "$1" --yes; do
    tries=$((tries + 1))
    [ $tries -ne 20 ] || "$0" down --site "$1" --only "$2"
  done
  exec "$0" up --site "$1" --only "$2" --no-wait)";

/// The arguments are servers' addresses. Each shows this metric once it has redone its work.
constexpr const char* recovery_script = R"(
  for address; do
    until curl --silent --noproxy '*' "http://$address/metrics" | grep -q ^perdure_server_incarnation
    do sleep 0.05; done
  done)";

/// A node's copies of the servers are left out. Files come and go meanwhile, so a failure means
/// only that there is nothing to count.
std::uint64_t room_taken_by(const Path& folder) {
  std::uint64_t bytes = 0;
  std::error_code gone;
  for (std::filesystem::recursive_directory_iterator entry(folder, gone), end; entry != end;
       entry.increment(gone)) {
    if (entry->path() == folder / "copies") entry.disable_recursion_pending();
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

Result<> copy_folder(const Path& from, const Path& to) {
  TRY(run_command({{"cp", "--archive", "--no-target-directory", from, to}}, {}, command_limit));
  return {};
}

bool is_server_host(const std::vector<std::string>& words) {
  return words.size() >= 3 && words[1] == "serve" && words[2] == "copies";
}

/// Runs `second` if `first` succeeds.
Command in_turn(const Command& first, const Command& second) {
  Command both{
      {"bash", "-c", R"("${@:1:$0}" && exec "${@:$0+1}")", std::to_string(first.words.size())}};
  std::ranges::copy(first.words, std::back_inserter(both.words));
  std::ranges::copy(second.words, std::back_inserter(both.words));
  return both;
}

}  // namespace

Operator::Operator(Rig& rig, const Layout& layout, const Console& console, const Plan& plan)
    : rig_(rig),
      layout_(layout),
      console_(console),
      plan_(plan),
      replicated_(replicated_servers(plan, layout)) {
  for (int index = 0; index < std::ssize(layout); ++index) {
    for (const std::string& part : layout[index].parts) machine_of_[part] = index;
  }
}

Parts Operator::replicated_among(const Parts& parts) const {
  return those_of(parts, [&](const std::string& part) { return replicated_.contains(part); });
}

Parts Operator::without_replicated(const Parts& parts) const {
  return those_of(parts, [&](const std::string& part) { return !replicated_.contains(part); });
}

std::map<std::string, std::string> Operator::hosted_on(const Victims& machines) const {
  std::map<std::string, std::string> hosted;
  for (const auto& [server, child] : children_on(machines)) {
    hosted[server] = layout_[child.machine].name;
  }
  return hosted;
}

Parts Operator::servers_in(const ProcessNames& process) const {
  const std::vector<std::string>& words = process.command_line;
  // A host has a thread by the name of each of its servers.
  if (is_server_host(words)) return replicated_among(process.threads);
  if (words.size() < 2 || words[1] != "serve") return {};
  return those_of(Parts(words.begin(), words.end()), is_server);
}

Result<> Operator::write_site_file(const std::vector<Path>& trace_sockets, bool is_apart) const {
  std::vector<Console::Place> places;
  for (int index = 0; index < std::ssize(layout_); ++index) {
    const Machine& machine = rig_.machine(index);
    places.push_back({machine.host(), machine.folder(), trace_sockets[index], is_apart});
  }
  return console_.write_site_file(layout_, places, plan_);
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
  const auto vigil = TRY(prepare(0, console_.perdure(words)));
  return start_and_wait({vigil});
}

Result<> Operator::recover_servers(const Parts& parts) {
  TRY(start(those_of(those_of(parts, std::not_fn(is_node)), std::not_fn(is_coordinator))));
  Launch vigils;
  for (const int machine : machines_of(layout_, those_of(parts, is_server))) {
    Command vigil{{"sh", "-c", recovery_script, "sh"}};
    for (const std::string& server :
         those_of(without_replicated(layout_[machine].parts), is_server)) {
      vigil.words.push_back(address_of(server));
    }
    vigils.push_back(TRY(prepare(machine, vigil)));
  }
  return start_and_wait(vigils);
}

Result<Operator::Launch> Operator::prepare_launch(const Parts& parts, const Parts& late) {
  for (const std::string& part : parts) {
    // A later fault may have made the stop fail, which leaves the server running.
    if (const auto stop = held_back_.extract(part))
      std::ignore = stop.mapped()->wait(command_limit);
  }
  Launch launch = TRY(prepare_up(parts, false, replicated_among(late)));
  std::erase_if(unbound_, [](const auto& entry) { return entry.second && entry.second->wait(0s); });
  for (auto& [server, rebind] : unbound_) {
    if (!parts.contains(server)) continue;
    rebind = TRY(prepare(machine_of_.at(server), {{"sh", "-c", rebind_script, console_.program(),
                                                   console_.site_file(), server}}));
    launch.push_back(rebind);
  }
  return launch;
}

Result<Operator::Launch> Operator::prepare_up(const Parts& parts, bool wait, const Parts& late) {
  Launch launch = plan_.databases ? TRY(prepare_databases(parts)) : Launch();
  for (const int machine : machines_of(layout_, parts)) {
    Command up = command_for("up", machine, parts);
    if (!wait) up.words.emplace_back("--no-wait");
    const Parts held = those_of(late, [&](auto& part) { return machine_of_.at(part) == machine; });
    Command mark{{"touch"}};
    for (const std::string& server : held) {
      std::filesystem::remove(mark.words.emplace_back(stop_mark_of(server)));
    }
    if (!held.empty()) up = in_turn(up, in_turn(command_for("down", machine, held), mark));
    launch.push_back(TRY(prepare(machine, up)));
    for (const std::string& server : held) held_back_[server] = launch.back();
  }
  return launch;
}

Path Operator::stop_mark_of(const std::string& server) const {
  return console_.logs() / (server + ".stopped");
}

Time Operator::held_back_at(const std::string& server) const {
  std::error_code error;
  const auto time = std::filesystem::last_write_time(stop_mark_of(server), error);
  return error ? 0 : Duration(std::chrono::file_clock::to_sys(time).time_since_epoch()).count();
}

Command Operator::command_for(const std::string& verb, int machine, const Parts& parts) const {
  std::vector<std::string> words{verb, "--machine", layout_[machine].name, "--only"};
  std::ranges::set_intersection(layout_[machine].parts, parts, std::back_inserter(words));
  return console_.perdure(words);
}

Result<Operator::Launch> Operator::prepare_swap(const Parts& servers) {
  Launch launch;
  const Parts pinned = without_replicated(servers);
  for (const int machine : machines_of(layout_, pinned)) {
    std::vector<std::string> ring;
    std::ranges::set_intersection(layout_[machine].parts, pinned, std::back_inserter(ring));
    for (std::size_t i = 0; i < ring.size(); ++i) {
      const std::string& server = ring[i];
      const Command serve{{console_.program(), "serve", server.substr(0, server.find('-')),
                           "--site", console_.site_file(), "--name", server, "--port",
                           port_of(ring[(i + 1) % ring.size()])}};
      launch.push_back(TRY(rig_.machine(machine).prepare(serve, log_of(server))));
    }
  }
  return launch;
}

Result<> Operator::stop(int machine) {
  const Command down = console_.perdure({"down", "--machine", layout_[machine].name});
  return start_and_wait({TRY(prepare(machine, down))});
}

Result<std::map<std::string, std::string>> Operator::crash(const Parts& parts,
                                                           std::vector<ServerSpan>& deaths) {
  std::map<std::string, std::string> bystanders;
  // One that is between two starts has no process to kill.
  if (!replicated_among(parts).empty()) {
    const auto children = children_on(machines_of(layout_, all_parts(layout_)));
    std::map<int, int> machine_of_pid;
    for (const auto& [server, child] : children) {
      if (parts.contains(server)) machine_of_pid[child.pid] = child.machine;
    }
    for (const auto& [server, child] : children) {
      if (parts.contains(server) || !machine_of_pid.contains(child.pid)) continue;
      bystanders[server] = layout_[child.machine].name;
    }
    std::mutex mutex;
    TRY(in_parallel(machine_of_pid, [&](const auto& entry) {
      const Time killed = real_time();
      const Result<> crashed = rig_.machine(entry.second).crash(entry.first);
      const Span dying{killed, real_time()};
      const std::scoped_lock lock(mutex);
      for (const auto& [server, child] : children) {
        if (child.pid == entry.first) deaths.push_back({server, dying});
      }
      return !crashed && crashed.error().code == ESRCH ? Result<>() : crashed;
    }));
  }
  TRY(in_parallel(without_replicated(parts), [&](const std::string& part) -> Result<> {
    // One that was launched a moment ago has yet to publish its pid. One that never does is dead.
    for (int tries = 0; tries < 100; ++tries) {
      Result<> crashed = rig_.machine(machine_of_.at(part)).crash(pid_of(part));
      if (crashed || crashed.error().code != ESRCH) return crashed;
      std::this_thread::sleep_for(10ms);
    }
    return {};
  }));
  return bystanders;
}

Result<> Operator::stop_replicated(const Parts& parts) {
  const Parts servers = replicated_among(parts);
  Launch stops;
  for (const int machine : machines_of(layout_, servers)) {
    stops.push_back(TRY(prepare(machine, command_for("down", machine, servers))));
  }
  return start_and_wait(stops);
}

Result<> Operator::rebind(const Parts& servers) {
  if (servers != replicated_among(servers)) {
    return fail(ENOTSUP, "rebind_servers needs replicated servers; wipe_disk rebinds a pinned one");
  }
  Launch rebinds;
  for (const std::string& server : servers) {
    const Path copy = next_server_copy(console_.folder(), server);
    TRY(make_folders(copy));
    const Command both = in_turn(console_.perdure({"server", "back-up", server, copy}),
                                 console_.perdure({"server", "rebind", server}));
    rebinds.push_back(TRY(prepare(machine_of_.at(server), both)));
  }
  return start_and_wait(rebinds);
}

Result<Operator::Launch> Operator::prepare_databases(const Parts& parts) {
  Launch launch;
  for (const std::string& server : those_of(parts, may_have_database)) {
    const int machine = machine_of_.at(server);
    const Database database(console_.programs(), folder_of(server));
    launch.push_back(TRY(prepare(machine, database.start(server, rig_.machine(machine).host()))));
  }
  return launch;
}

Result<> Operator::kill_databases(const Parts& parts) {
  if (!plan_.databases)
    return fail(EINVAL, "restart_databases needs `perdure-lab run --databases`");
  return in_parallel(parts, [&](const std::string& server) {
    return Database(console_.programs(), folder_of(server)).kill();
  });
}

void Operator::note_replaced_disk(int machine) {
  for (const std::string& server :
       those_of(without_replicated(layout_[machine].parts), is_server)) {
    unbound_[server] = nullptr;
  }
}

Result<> Operator::save_servers(int machine, const Path& disk) {
  for (const std::string& server :
       those_of(without_replicated(layout_[machine].parts), is_server)) {
    const Path copy = next_server_copy(console_.folder(), server);
    TRY(make_folders(copy));
    if (!std::filesystem::exists(disk / server)) continue;
    TRY(copy_folder(disk / server, copy));
    if (plan_.databases) TRY(Database(console_.programs(), copy).turn_into_file(server));
  }
  return {};
}

Result<> Operator::save_replicated(const Victims& machines) {
  if (replicated_.empty()) return {};
  std::set<std::string> names;
  for (const int machine : machines) names.insert(layout_[machine].name);
  return in_parallel(TRY(console_.serving_folders(names, {replicated_.begin(), replicated_.end()})),
                     [&](const auto& entry) -> Result<> {
                       const auto& [server, folder] = entry;
                       const Path copy = next_server_copy(console_.folder(), server);
                       TRY(make_folders(copy));
                       return copy_folder(folder, copy);
                     });
}

Result<> Operator::gather_leaders(const Parts& parts) {
  TRY(start(those_of(parts, is_understudy)));
  if (!parts.contains(etcd_leader)) return {};
  return take_etcd_lead(folder_of(etcd_leader), address_of(etcd_leader));
}

Result<> Operator::check_leaders(const Parts& parts) const {
  if (!parts.contains(etcd_leader)) return {};
  TRY(check_etcd_lead(folder_of(etcd_leader), address_of(etcd_leader)));
  return check_election(log_of(elected_coordinator));
}

UsageSample Operator::sample_usage(const Parts& parts) const {
  const auto seconds = [](Duration time) { return std::chrono::duration<double>(time).count(); };
  const Time began = real_time();
  UsageSample sample;
  const Parts nodes = those_of(parts, is_node);
  add_device_counts(rig_, machines_of(layout_, nodes), sample);
  std::vector<FamilyUsage> usages = usage_with_children(nodes);
  for (const FamilyUsage& node : std::span(usages).first(nodes.size())) {
    sample.cpu_s += seconds(node.head.cpu + node.descendants.cpu);
    sample.pss_bytes += node.head.memory_bytes + node.descendants.memory_bytes;
    sample.sleeps += node.head.sleeps + node.descendants.sleeps;
    sample.nodes += 1;
  }
  sample.time = std::midpoint(began, real_time());
  sample.lab_cpu_s = seconds(own_cpu());
  sample.hosts_cpu_s = seconds(core_times().busy);
  std::ranges::copy(rig_.usage(pids_of(those_of(without_replicated(parts), is_server))),
                    std::back_inserter(usages));
  for (const FamilyUsage& server : std::span(usages).subspan(nodes.size())) {
    sample.servers_cpu_s += seconds(server.head.cpu);
    sample.sleeps += server.head.sleeps;
  }
  add_metrics(rig_, machines_of(layout_, parts), sample);
  return sample;
}

std::vector<ArrivalSample> Operator::sample_arrivals(const Victims& machines) const {
  std::vector<ArrivalSample> samples;
  for (const int machine : machines) {
    auto ports = rig_.machine(machine).arrivals();
    for (const std::string& part : ports ? layout_[machine].parts : Parts()) {
      if (!is_server(part) && !is_naming(part)) continue;
      const auto [connections, segments, bytes] = (*ports)[std::stoi(port_of(part))];
      samples.push_back({part, real_time(), connections, segments, bytes});
    }
  }
  return samples;
}

std::optional<FootprintSample> Operator::sample_footprint(int machine, Time due) const {
  // To read a slow disk would hold up the step that mends it.
  if (rig_.machine(machine).speed().disk != DiskSpeed{}) return std::nullopt;
  const Parts parts = without_replicated(layout_[machine].parts);
  FootprintSample sample{.time = due};
  for (const FamilyUsage& part : usage_with_children(parts)) {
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
  const Parts own = without_replicated(parts);
  const std::vector<FamilyUsage> usages = rig_.usage(pids_of(own));
  Parts dead;
  auto usage = usages.begin();
  for (const std::string& part : own) {
    if ((usage++)->head.processes == 0) dead.insert(part);
  }
  return dead;
}

Path Operator::log_of(const std::string& name) const { return console_.logs() / (name + ".log"); }

Path Operator::folder_of(const std::string& part) const {
  return rig_.machine(machine_of_.at(part)).folder() / part;
}

std::string Operator::address_of(const std::string& part) const {
  return published(folder_of(part)).value("address", ":0");
}

std::string Operator::port_of(const std::string& part) const {
  const std::string address = address_of(part);
  return address.substr(address.rfind(':') + 1);
}

int Operator::pid_of(const std::string& part) const {
  return published(folder_of(part)).value("pid", 0);
}

std::multimap<std::string, Operator::Child> Operator::children_on(const Victims& machines) const {
  std::multimap<std::string, Child> children;
  if (replicated_.empty() || machines.empty()) return children;
  for (const auto& [machine, pid] : rig_.processes(machines)) {
    if (!is_server_host(command_line_of(pid))) continue;
    for (const std::string& server : servers_in(names_of(pid))) {
      children.emplace(server, Child{machine, pid});
    }
  }
  return children;
}

std::vector<int> Operator::pids_of(const Parts& parts) const {
  std::vector<int> pids;
  for (const std::string& part : parts) pids.push_back(pid_of(part));
  return pids;
}

std::vector<FamilyUsage> Operator::usage_with_children(const Parts& parts) const {
  std::vector<int> pids = pids_of(parts);
  for (const auto& [server, child] : children_on(machines_of(layout_, those_of(parts, is_node)))) {
    if (std::ranges::count(pids, child.pid) == 0) pids.push_back(child.pid);
  }
  return rig_.usage(pids);
}

Result<std::shared_ptr<Job>> Operator::prepare(int machine, const Command& command) {
  return rig_.machine(machine).prepare(command, log_of(layout_[machine].name));
}

}  // namespace perdure::lab
