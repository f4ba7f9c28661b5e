#include <fmt/ranges.h>

#include "kernel/exec/exec.h"
#include "kernel/proc/texts.h"
#include "kernel/signals/sending.h"
#include "kernel/time/cpu_time.h"
#include "kernel/usage.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

using guest::page_bytes;

const std::string& name_of(const Subject& subject) {
  return subject.thread != nullptr ? subject.thread->name : subject.process.last_name;
}

std::string_view state_of(const Subject& subject) {
  const Thread* thread = subject.thread;
  if (subject.process.awaits_writes && !subject.system.has(quirk::unawaited_releases))
    return "D (disk sleep)";
  if (thread == nullptr) return "Z (zombie)";
  if (subject.process.stopped) return "T (stopped)";
  if (thread == subject.system.calling_thread || thread->can_run()) return "R (running)";
  return thread->progress->call_in_flight ? "D (disk sleep)" : "S (sleeping)";
}

std::size_t thread_count(const Subject& subject) {
  const bool has_first = subject.system.find_thread(subject.process.id) != nullptr;
  return subject.system.threads_of(subject.process).size() + (has_first ? 0 : 1);
}

SignalSet set_of(const PendingSignals& pending) {
  SignalSet signals = 0;
  for (const siginfo_t& info : pending) signals |= signal_bit(info.si_signo);
  return signals;
}

struct Signals {
  SignalSet pending = 0;
  SignalSet blocked = 0;
  SignalSet caught = 0;
};

Signals signals_of(const Subject& subject) {
  Signals signals;
  if (subject.thread != nullptr) signals = {set_of(subject.thread->pending), subject.thread->mask};
  for (const auto& [signal, action] : subject.process.actions) {
    if (disposition(subject.process, signal) == Disposition::handle)
      signals.caught |= signal_bit(signal);
  }
  return signals;
}

/// In bytes. All are zero once the process has ended.
struct Sizes {
  guest::Residence resident;
  std::uint64_t mapped = 0;
  std::uint64_t data = 0;
  std::uint64_t stack = 0;
};

Sizes sizes_of(const Subject& subject) {
  const Space* space = subject.process.space.get();
  if (space == nullptr) return {};
  return {observe_residence(subject.system, subject.process),
          space->memory().layout().mapped_bytes(), space->data_bytes(), space->notes.stack.size()};
}

std::string status(const Subject& subject) {
  const Process& process = subject.process;
  const outside::Spec& spec = subject.system.spec();
  std::string text = fmt::format(
      "Name:\t{0}\nUmask:\t{1:04o}\nState:\t{2}\nTgid:\t{3}\nPid:\t{4}\nPPid:\t{5}\nTracerPid:\t0\n"
      "Uid:\t{6}\t{6}\t{6}\t{6}\nGid:\t{7}\t{7}\t{7}\t{7}\nGroups:\t{7} \n",
      name_of(subject), process.context.umask, state_of(subject), process.id, subject.id,
      process.parent, spec.uid(), spec.gid());
  if (process.space) {
    const Sizes sizes = sizes_of(subject);
    const auto add = [&](std::string_view label, std::uint64_t bytes) {
      text += fmt::format("{}:\t{:8} kB\n", label, bytes >> 10);
    };
    add("VmSize", sizes.mapped);
    add("VmLck", 0);
    add("VmHWM", process.peak_bytes);
    add("VmRSS", sizes.resident.bytes);
    add("VmData", sizes.data);
    add("VmStk", sizes.stack);
  }
  const Signals signals = signals_of(subject);
  text += fmt::format(
      "Threads:\t{}\nSigPnd:\t{:016x}\nShdPnd:\t{:016x}\nSigBlk:\t{:016x}\nSigIgn:\t{:016x}\n"
      "SigCgt:\t{:016x}\nCapEff:\t{:016x}\nNoNewPrivs:\t1\n",
      thread_count(subject), signals.pending, set_of(process.pending), signals.blocked,
      process.ignored_signals(), signals.caught, 0);
  if (subject.thread == nullptr) return text;
  const std::uint64_t cores = subject.system.cores_of(*subject.thread);
  return text +
         fmt::format("Cpus_allowed:\t{:x}\nCpus_allowed_list:\t{}\n", cores, core_list(cores));
}

/// The counts of faults, and the addresses of code and data, are 0, as Linux shows those that it
/// does not disclose.
std::string stat(const Subject& subject) {
  constexpr SignalSet first_signals = 0x7fff'ffff;
  charge_cpu_time(subject.system);
  const Process& process = subject.process;
  const Thread* thread = subject.thread;
  const CpuTime own = subject.is_task && thread != nullptr ? thread->cpu_time : process.cpu_time;
  const CpuTime children = process.children_cpu_time;
  const int nice = thread != nullptr ? thread->nice : process.nice;
  const int core = thread != nullptr ? std::countr_zero(subject.system.cores_of(*thread)) : 0;
  const Sizes sizes = sizes_of(subject);
  const Signals signals = signals_of(subject);
  const MemoryNotes none;
  const MemoryNotes& notes = process.space ? process.space->notes : none;
  return fmt::format(
      "{} ({}) {} {} {} {} 0 -1 0 0 0 0 0 {} {} {} {} {} {} {} 0 {} {} {} {} 0 0 {} 0 0 {} {} {} "
      "{} "
      "0 0 0 {} {} 0 0 0 0 0 0 0 {} {} {} {} {} {}\n",
      subject.id, name_of(subject), state_of(subject)[0], process.parent, process.group,
      process.session, own.user() / clock_tick, own.system / clock_tick,
      children.user() / clock_tick, children.system / clock_tick, PRIO_MAX + nice, nice,
      thread_count(subject), process.started_at / clock_tick, sizes.mapped,
      sizes.resident.bytes / page_bytes, process.limit(RLIMIT_RSS).rlim_cur, notes.arguments.start,
      signals.pending & first_signals, signals.blocked & first_signals,
      process.ignored_signals() & first_signals, signals.caught & first_signals,
      process.exit_signal, core, notes.heap.start, notes.arguments.start, notes.arguments.end,
      notes.environment.start, notes.environment.end, process.wait_status.value_or(0));
}

std::string statm(const Subject& subject) {
  const Sizes sizes = sizes_of(subject);
  return fmt::format("{} {} {} 0 0 {} 0\n", sizes.mapped / page_bytes,
                     sizes.resident.bytes / page_bytes, sizes.resident.shared_bytes / page_bytes,
                     (sizes.data + sizes.stack) / page_bytes);
}

bool is_loaded_by_old_release(const Process& process) {
  return process.space && process.space->notes.arguments.start == 0;
}

/// As the program has left them.
std::string words_in(const Process& process, guest::Range MemoryNotes::* where,
                     const google::protobuf::RepeatedPtrField<std::string>& first_words) {
  std::string text;
  if (is_loaded_by_old_release(process)) {
    for (const std::string& word : first_words) text.append(word).push_back('\0');
  } else if (process.space) {
    const guest::Range range = process.space->notes.*where;
    text = process.space->memory().read_bytes(range.start, range.size()).value_or("");
  }
  return text;
}

std::string environment(const Subject& subject) {
  return words_in(subject.process, &MemoryNotes::environment, subject.system.spec().environment());
}

std::string command_line(const Subject& subject) {
  std::string text =
      words_in(subject.process, &MemoryNotes::arguments, subject.system.spec().arguments());
  if (text.empty() || text.back() == '\0') return text;
  // It has set a title that runs on into its environment.
  text += environment(subject);
  return text.substr(0, text.find('\0') + 1);
}

std::string children(const Subject& subject) {
  std::string text;
  for (const auto& [id, process] : subject.system.processes()) {
    const bool is_child = process.parent == subject.id && !process.reaped;
    if (is_child) text += fmt::format("{} ", id);
  }
  return text;
}

std::string limits(const Subject& subject) {
  constexpr std::array<std::array<const char*, 2>, RLIM_NLIMITS> labels{
      {{"cpu time", "seconds"},
       {"file size", "bytes"},
       {"data size", "bytes"},
       {"stack size", "bytes"},
       {"core file size", "bytes"},
       {"resident set", "bytes"},
       {"processes", "processes"},
       {"open files", "files"},
       {"locked memory", "bytes"},
       {"address space", "bytes"},
       {"file locks", "locks"},
       {"pending signals", "signals"},
       {"msgqueue size", "bytes"},
       {"nice priority", ""},
       {"realtime priority", ""},
       {"realtime timeout", "us"}}};
  const auto shown = [](rlim_t limit) {
    return limit == RLIM_INFINITY ? "unlimited" : std::to_string(limit);
  };
  std::string text =
      fmt::format("{:25} {:20} {:20} {:10}\n", "Limit", "Soft Limit", "Hard Limit", "Units");
  for (int resource = 0; const auto& [label, unit] : labels) {
    const rlimit limit = subject.process.limit(resource++);
    text += fmt::format("Max {:21} {:20} {:20} {:10}\n", label, shown(limit.rlim_cur),
                        shown(limit.rlim_max), unit);
  }
  return text;
}

std::string mounts(const Subject& subject) {
  const auto escaped = [](std::string_view path) {
    std::string text;
    for (const char letter : path) {
      text += std::string_view(" \t\n\\").contains(letter) ? fmt::format("\\{:03o}", letter)
                                                           : std::string(1, letter);
    }
    return text;
  };
  std::string text = "host / perdure ro 0 0\nproc /proc proc ro 0 0\nsysfs /sys sysfs ro 0 0\n";
  for (const char* folder : files::private_folders)
    text += fmt::format("tmpfs {} tmpfs rw 0 0\n", folder);
  const outside::Spec& spec = subject.system.spec();
  for (const outside::Mount& mount : spec.mounts()) {
    text += fmt::format("{}:/{} {} perdure {} 0 0\n", mount.server(), escaped(mount.folder()),
                        escaped(mount.path()), mount.is_read_only() ? "ro" : "rw");
  }
  for (const auto& root : spec.bundles().roots())
    text += fmt::format("bundle {} perdure ro 0 0\n", escaped(root.name()));
  return text;
}

}  // namespace

const SubjectTexts& subject_texts() {
  static const SubjectTexts texts{
      {"children", children},
      {"cmdline", command_line},
      {"comm", [](const Subject& subject) { return name_of(subject) + "\n"; }},
      {"environ", environment},
      {"limits", limits},
      {"maps",
       [](const Subject& subject) {
         return subject.process.space ? subject.process.space->describe() : "";
       }},
      {"mounts", mounts},
      {"stat", stat},
      {"statm", statm},
      {"status", status},
  };
  return texts;
}

bool has_text(const Subject& subject, std::string_view name) {
  if (name == "children") return subject.is_task;
  if ((name != "cmdline" && name != "environ") || !is_loaded_by_old_release(subject.process))
    return true;
  const Thread* first = subject.system.find_thread(subject.process.id);
  return first != nullptr &&
         first->name == thread_name_for(subject.system.spec().executable_path());
}

}  // namespace perdure::kernel
