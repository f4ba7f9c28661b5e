#include <bit>

#include "kernel/proc/texts.h"
#include "kernel/time/cpu_time.h"
#include "kernel/usage.h"
#include "outside/cores.h"

namespace perdure::kernel {
namespace {

std::string line(std::string_view text) { return fmt::format("{}\n", text); }

std::string as_uuid(std::string digits) {
  digits.resize(32, '0');
  // It says that it is a random one.
  digits[12] = '4';
  digits[16] = "89ab"[digits[16] % 4];
  for (const std::size_t place : {20, 16, 12, 8}) digits.insert(place, "-");
  return line(digits);
}

/// The machine never restarts. One that release 0.1.0 started has only its Spec to go by.
std::string boot_id(System& system) {
  const std::string seed = system.identity().machine_id + system.spec().name();
  return as_uuid(fmt::format("{:016x}{:016x}", hash64(seed, 1), hash64(seed, 2)));
}

std::string all_cores(System& system) {
  return line(core_list(outside::core_mask_of(system.spec())));
}

std::size_t count_running(System& system) {
  return std::ranges::count_if(system.threads(), [&](const auto& entry) {
    return entry.second.can_run() || &entry.second == system.calling_thread;
  });
}

/// Of all cores together, as of the last charge.
Duration idle_time(System& system) {
  const Duration all =
      system.outside().time.last_clocks().running * outside::cores_of(system.spec());
  return std::max(all - system.schedule.cpu_time_charged, 0ns);
}

/// Nothing says which core did what, so each is given the same share.
std::string stat(System& system) {
  charge_cpu_time(system);
  const CpuTime busy{system.schedule.cpu_time_charged, system.schedule.system_time_charged};
  const auto times = [&](std::string_view name, Duration unit) {
    return fmt::format("{} {} 0 {} {} 0 0 0 0 0 0\n", name, busy.user() / unit, busy.system / unit,
                       idle_time(system) / unit);
  };
  std::string text = times("cpu ", clock_tick);
  const std::uint32_t cores = outside::cores_of(system.spec());
  for (std::uint32_t core = 0; core < cores; ++core)
    text += times(fmt::format("cpu{}", core), clock_tick * cores);
  const outside::Clocks now = system.outside().time.last_clocks();
  return text + fmt::format("btime {}\nprocs_running {}\n", (now.wall - now.boot) / 1s,
                            count_running(system));
}

std::string hundredths(std::int64_t count) {
  return fmt::format("{}.{:02}", count / 100, count % 100);
}

std::string uptime(System& system) {
  charge_cpu_time(system);
  return fmt::format("{} {}\n", hundredths(system.outside().time.last_clocks().boot / 10ms),
                     hundredths(idle_time(system) / 10ms));
}

std::string load_average(System& system) {
  std::string text;
  for (const std::int64_t load : measure_load(system))
    text += hundredths(load * 100 / Load::one) + " ";
  return text + fmt::format("{}/{} {}\n", count_running(system), system.threads().size(),
                            system.last_id());
}

std::string memory_info(System& system) {
  const MemoryLevels memory = measure_memory(system);
  return fmt::format(
      "MemTotal:       {0:8} kB\nMemFree:        {1:8} kB\nMemAvailable:   {1:8} kB\n"
      "Buffers:        {2:8} kB\nCached:         {2:8} kB\nSwapCached:     {2:8} kB\n"
      "SwapTotal:      {2:8} kB\nSwapFree:       {2:8} kB\n",
      memory.total_bytes >> 10, memory.free_bytes >> 10, 0);
}

/// Those by which programs choose their code.
std::string cpu_flags(const guest::CpuModel& cpu) {
  struct Flag {
    const char* name;
    std::uint32_t leaf;
    /// From eax to edx.
    std::size_t word;
    int bit;
  };
  constexpr std::uint32_t extended = 0x8000'0001;
  // clang-format off
  constexpr Flag flags[]{
      {"fpu", 1, 3, 0}, {"tsc", 1, 3, 4}, {"cx8", 1, 3, 8}, {"cmov", 1, 3, 15}, {"mmx", 1, 3, 23},
      {"fxsr", 1, 3, 24}, {"sse", 1, 3, 25}, {"sse2", 1, 3, 26}, {"syscall", extended, 3, 11},
      {"lm", extended, 3, 29}, {"pni", 1, 2, 0}, {"pclmulqdq", 1, 2, 1}, {"ssse3", 1, 2, 9},
      {"fma", 1, 2, 12}, {"cx16", 1, 2, 13}, {"sse4_1", 1, 2, 19}, {"sse4_2", 1, 2, 20},
      {"movbe", 1, 2, 22}, {"popcnt", 1, 2, 23}, {"aes", 1, 2, 25}, {"xsave", 1, 2, 26},
      {"avx", 1, 2, 28}, {"f16c", 1, 2, 29}, {"lahf_lm", extended, 2, 0}, {"abm", extended, 2, 5},
      {"bmi1", 7, 1, 3}, {"avx2", 7, 1, 5}, {"bmi2", 7, 1, 8}, {"avx512f", 7, 1, 16},
      {"avx512dq", 7, 1, 17}, {"adx", 7, 1, 19}, {"avx512cd", 7, 1, 28}, {"sha_ni", 7, 1, 29},
      {"avx512bw", 7, 1, 30}, {"avx512vl", 7, 1, 31}};
  // clang-format on
  std::string text;
  for (const Flag& flag : flags) {
    if ((cpu.cpuid(flag.leaf, 0)[flag.word] >> flag.bit & 1) != 0)
      text.append(" ").append(flag.name);
  }
  return text;
}

std::string cpu_info(System& system) {
  const std::string flags = cpu_flags(system.spaces().front()->guest().cpu());
  const std::uint32_t cores = outside::cores_of(system.spec());
  std::string text;
  for (std::uint32_t core = 0; core < cores; ++core) {
    text += fmt::format(
        "processor\t: {0}\nmodel name\t: Perdure virtual CPU\nphysical id\t: 0\nsiblings\t: {1}\n"
        "core id\t\t: {0}\ncpu cores\t: {1}\nflags\t\t:{2}\n\n",
        core, cores, flags);
  }
  return text;
}

std::string host_name(System& system) { return line(system.identity().host_name); }

}  // namespace

const MachineTexts& machine_texts() {
  static const MachineTexts texts{
      {"/etc/hostname", host_name},
      {"/etc/machine-id", [](System& system) { return line(system.identity().machine_id); }},
      {"/proc/cpuinfo", cpu_info},
      {"/proc/filesystems",
       [](System&) { return line("nodev\tproc\nnodev\tsysfs\nnodev\ttmpfs\nnodev\tperdure"); }},
      {"/proc/loadavg", load_average},
      {"/proc/meminfo", memory_info},
      {"/proc/stat", stat},
      {"/proc/uptime", uptime},
      {"/proc/sys/fs/pipe-max-size", [](System&) { return line(std::to_string(pipe_bytes_max)); }},
      {"/proc/sys/kernel/domainname", [](System&) { return line(uts_names.domainname); }},
      {"/proc/sys/kernel/hostname", host_name},
      {"/proc/sys/kernel/osrelease", [](System&) { return line(uts_names.release); }},
      {"/proc/sys/kernel/ostype", [](System&) { return line(uts_names.sysname); }},
      {"/proc/sys/kernel/pid_max", [](System&) { return line(std::to_string(process_id_limit)); }},
      {"/proc/sys/kernel/random/boot_id", boot_id},
      {"/proc/sys/kernel/random/uuid",
       [](System& system) { return as_uuid(to_hex(system.outside().host.read_random(16))); }},
      {"/proc/sys/kernel/version", [](System&) { return line(uts_names.version); }},
      {"/proc/sys/vm/overcommit_memory", [](System&) { return line("0"); }},
      {"/sys/devices/system/cpu/online", all_cores},
      {"/sys/devices/system/cpu/possible", all_cores},
      {"/sys/devices/system/cpu/present", all_cores},
  };
  return texts;
}

std::string core_list(std::uint64_t mask) {
  std::string text;
  while (mask != 0) {
    const int first = std::countr_zero(mask);
    const int last = first + std::countr_one(mask >> first) - 1;
    text += fmt::format("{}{}", text.empty() ? "" : ",", first);
    if (last > first) text += fmt::format("-{}", last);
    mask &= ~1ULL << last;
  }
  return text;
}

}  // namespace perdure::kernel
