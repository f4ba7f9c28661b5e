#include "lab/scenario/counters.h"

#include <mutex>
#include <nlohmann/json.hpp>
#include <regex>
#include <sstream>

#include "lab/rig/parallel.h"
#include "lab/scenario/layout.h"

namespace perdure::lab {
namespace {

/// The last address of each replicated server that has run on a node, from its log of them.
std::map<std::string, std::string> hosted_addresses(const Path& node) {
  static const std::regex registered(R"((\S+) is registered at (\S+))");
  const std::string log = read_file(node / "servers.log").value_or("");
  std::map<std::string, std::string> addresses;
  for (std::sregex_iterator line(log.begin(), log.end(), registered), end; line != end; ++line)
    addresses[line->str(1)] = line->str(2);
  return addresses;
}

/// Of all the nodes and servers that have run on the machine. One that has left does not answer.
std::string metrics_on(Machine& machine) {
  std::set<std::string> urls;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(machine.folder(), error)) {
    const std::string part = entry.path().filename();
    if (!is_node(part) && !is_server(part)) continue;
    std::map<std::string, std::string> addresses = hosted_addresses(entry.path());
    addresses[part] = published(entry.path()).value("address", "");
    for (const auto& [name, address] : addresses) {
      if (!address.empty()) urls.insert(fmt::format("http://{}/metrics", address));
    }
  }
  Command command{{"sh", "-c", R"(curl --silent --noproxy '*' --max-time 5 "$@"; exit 0)", "sh"}};
  command.words.insert(command.words.end(), urls.begin(), urls.end());
  return machine.ask(command).value_or("");
}

}  // namespace

nlohmann::json published(const Path& folder) {
  const auto record =
      nlohmann::json::parse(read_file(folder / "part.json").value_or(""), nullptr, false);
  return record.is_object() ? record : nlohmann::json::object();
}

void add_metrics(Rig& rig, const Victims& machines, UsageSample& sample) {
  std::mutex mutex;
  std::ignore = in_parallel(machines, [&](int machine) -> Result<> {
    std::istringstream lines(metrics_on(rig.machine(machine)));
    const std::scoped_lock lock(mutex);
    for (std::string line; std::getline(lines, line);) {
      const std::size_t space = line.rfind(' ');
      if ((line.starts_with("perdure_call") || line.starts_with("perdure_server_")) &&
          !line.contains("_bucket")) {
        sample.metrics[line.substr(0, space)] += std::atof(line.c_str() + space);
      }
    }
    return {};
  });
}

void add_device_counts(Rig& rig, const Victims& machines, UsageSample& sample) {
  std::set<std::string> devices;
  for (const int machine : machines) {
    if (const DiskCounts disk = rig.machine(machine).disk_counts();
        devices.insert(disk.device).second) {
      sample.disk_writes += disk.writes;
      sample.written_bytes += disk.written_bytes;
      sample.read_bytes += disk.read_bytes;
    }
    if (const auto link = rig.machine(machine).link_counts();
        link && devices.insert(link->device).second) {
      sample.packets += link->packets;
      sample.sent_bytes += link->sent_bytes;
    }
  }
}

}  // namespace perdure::lab
