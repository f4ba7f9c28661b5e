#include "files/systems/made_up_texts.h"

#include <sys/stat.h>

#include <algorithm>

#include "files/systems/devices.h"
#include "outside/cores.h"

namespace perdure::files {
namespace {

using Nodes = std::map<std::string, MadeUpNode, std::less<>>;
using Text = std::function<std::string(const Facts&)>;

Text fixed(std::string_view text) {
  return [text](const Facts&) { return std::string(text); };
}

std::string zero_ended(const google::protobuf::RepeatedPtrField<std::string>& strings) {
  std::string text;
  for (const std::string& string : strings) text.append(string).push_back('\0');
  return text;
}

std::string command_name(const Facts& facts) {
  const std::string& path = facts.caller.context.executable;
  return path.substr(path.rfind('/') + 1, 15);
}

std::string own_pid(const Facts& facts) { return std::to_string(facts.caller.process.pid()); }

std::string core_list(const Facts& facts) {
  const std::uint32_t last = outside::cores_of(facts.spec) - 1;
  return last == 0 ? "0\n" : fmt::format("0-{}\n", last);
}

std::string process_status(const Facts& facts) {
  return fmt::format(
      "Name:\t{0}\nUmask:\t{1:04o}\nState:\tR (running)\nTgid:\t{2}\nPid:\t{2}\nPPid:\t{6}\n"
      "TracerPid:\t0\nUid:\t{3}\t{3}\t{3}\t{3}\nGid:\t{4}\t{4}\t{4}\t{4}\nVmPeak:\t{5:8} kB\n"
      "VmSize:\t{5:8} kB\nVmHWM:\t{5:8} kB\nVmRSS:\t{5:8} kB\nCpus_allowed:\t{8:x}\n"
      "Cpus_allowed_list:\t{9}SigIgn:\t{7:016x}\n",
      command_name(facts), facts.caller.context.umask, own_pid(facts), facts.spec.uid(),
      facts.spec.gid(), facts.caller.process.memory_bytes() >> 10,
      facts.caller.process.parent_pid(), facts.caller.process.ignored_signals(),
      outside::core_mask_of(facts.spec), core_list(facts));
}

/// The 52 fields of proc_pid_stat(5). Those that mean nothing here are 0.
std::string process_stat(const Facts& facts) {
  const std::uint64_t bytes = facts.caller.process.memory_bytes();
  std::string text = fmt::format("{0} ({1}) R 1 {0} {0} 0 -1 0 0 0 0 0 0 0 0 0 20 0 1 0 0 {2} {3}",
                                 own_pid(facts), command_name(facts), bytes, bytes >> 12);
  for (int field = 25; field <= 52; ++field) text += " 0";
  return text + "\n";
}

std::string memory_info(const Facts& facts) {
  const std::uint64_t all = facts.memory_bytes_max;
  const std::uint64_t free = all - std::min(all, facts.caller.process.memory_bytes());
  return fmt::format(
      "MemTotal:       {0:8} kB\nMemFree:        {1:8} kB\nMemAvailable:   {1:8} kB\n"
      "Buffers:        {2:8} kB\nCached:         {2:8} kB\nSwapTotal:      {2:8} kB\n"
      "SwapFree:       {2:8} kB\n",
      all >> 10, free >> 10, 0);
}

std::string cpu_info(const Facts& facts) {
  std::string text;
  for (std::uint32_t core = 0; core < outside::cores_of(facts.spec); ++core) {
    text += fmt::format(
        "processor\t: {0}\nmodel name\t: Perdure virtual CPU\nphysical id\t: 0\nsiblings\t: {1}\n"
        "core id\t\t: {0}\ncpu cores\t: {1}\nflags\t\t: fpu cmov mmx fxsr sse sse2 lm\n\n",
        core, outside::cores_of(facts.spec));
  }
  return text;
}

void add_process_nodes(Nodes& nodes) {
  const auto add = [&](std::string_view name, std::uint32_t type, Text text) {
    nodes[fmt::format("{}/{}", own_folder, name)] = {type, std::move(text)};
  };
  add("fd", S_IFDIR, nullptr);
  add("root", S_IFLNK, fixed("/"));
  add("exe", S_IFLNK, [](const Facts& facts) { return facts.caller.context.executable; });
  add("cwd", S_IFLNK,
      [](const Facts& facts) { return facts.caller.context.working_folder.text(); });
  add("cmdline", S_IFREG, [](const Facts& facts) { return zero_ended(facts.spec.arguments()); });
  add("environ", S_IFREG, [](const Facts& facts) { return zero_ended(facts.spec.environment()); });
  add("comm", S_IFREG, [](const Facts& facts) { return command_name(facts) + "\n"; });
  add("maps", S_IFREG, [](const Facts& facts) { return facts.caller.process.memory_map(); });
  add("mounts", S_IFREG, fixed("perdure / perdure rw 0 0\n"));
  add("status", S_IFREG, process_status);
  add("stat", S_IFREG, process_stat);
  add("statm", S_IFREG, [](const Facts& facts) {
    return fmt::format("{0} {0} 0 0 0 {0} 0\n", facts.caller.process.memory_bytes() >> 12);
  });
}

void add_machine_nodes(Nodes& nodes) {
  nodes["/proc/self"] = {S_IFLNK, own_pid};
  nodes["/proc/thread-self"] = {S_IFLNK, own_pid};
  nodes["/proc/mounts"] = {S_IFLNK, fixed("self/mounts")};
  nodes["/proc/cpuinfo"] = {S_IFREG, cpu_info};
  nodes["/proc/meminfo"] = {S_IFREG, memory_info};
  nodes["/proc/filesystems"] = {S_IFREG, fixed("nodev\tproc\nnodev\tsysfs\nnodev\ttmpfs\n")};
  nodes["/proc/loadavg"] = {S_IFREG, fixed("0.00 0.00 0.00 1/1 1\n")};
  nodes["/proc/stat"] = {S_IFREG, fixed("cpu  0 0 0 0 0 0 0 0 0 0\ncpu0 0 0 0 0 0 0 0 0 0 0\n")};
  nodes["/proc/uptime"] = {S_IFREG, [](const Facts& facts) {
                             const auto ticks = facts.outside.time.last_clocks().boot / 10ms;
                             return fmt::format("{}.{:02} 0.00\n", ticks / 100, ticks % 100);
                           }};
  nodes["/proc/sys/vm/overcommit_memory"] = {S_IFREG, fixed("0\n")};
  for (const char* name : {"online", "possible", "present"}) {
    nodes[fmt::format("/sys/devices/system/cpu/{}", name)] = {S_IFREG, core_list};
  }
  nodes["/sys/devices/system/cpu/cpu0"] = {S_IFDIR};
}

void add_device_nodes(Nodes& nodes) {
  for (const std::string_view path : device_paths()) nodes[std::string(path)] = {S_IFCHR};
  nodes["/dev/fd"] = {S_IFLNK, fixed("/proc/self/fd")};
  nodes["/dev/stdin"] = {S_IFLNK, fixed("/proc/self/fd/0")};
  nodes["/dev/stdout"] = {S_IFLNK, fixed("/proc/self/fd/1")};
  nodes["/dev/stderr"] = {S_IFLNK, fixed("/proc/self/fd/2")};
}

Nodes make_nodes() {
  Nodes leaves;
  add_process_nodes(leaves);
  add_machine_nodes(leaves);
  add_device_nodes(leaves);

  Nodes nodes = leaves;
  for (const auto& [path, node] : leaves) {
    for (std::size_t end = path.rfind('/'); end > 0; end = path.rfind('/', end - 1)) {
      nodes[path.substr(0, end)] = {S_IFDIR};
    }
  }
  return nodes;
}

}  // namespace

const Nodes& made_up_nodes() {
  static const Nodes nodes = make_nodes();
  return nodes;
}

}  // namespace perdure::files
