#include "kernel/proc/proc_tree.h"

#include <sys/stat.h>

#include <charconv>
#include <span>

#include "host/paths.h"
#include "kernel/proc/texts.h"
#include "outside/cores.h"

namespace perdure::kernel {
namespace {

using Node = files::KernelTree::Node;
using Entries = files::KernelTree::Entries;
using Names = std::span<const std::string_view>;

constexpr std::string_view cores_folder = "/sys/devices/system/cpu";

Node link_to(std::string target, files::FileRef open_file = nullptr) {
  return {.type = S_IFLNK,
          .text = [target = std::move(target)] { return target; },
          .open_file = std::move(open_file)};
}

Node folder_of(std::function<Entries()> entries) {
  return {.type = S_IFDIR, .entries = std::move(entries)};
}

std::optional<int> number_in(std::string_view name) {
  int number = 0;
  std::from_chars(name.begin(), name.end(), number);
  return std::to_string(number) == name ? std::optional(number) : std::nullopt;
}

/// A process's first thread is listed for as long as the process is.
std::vector<int> tasks_of(const Subject& subject) {
  std::vector<int> ids{subject.process.id};
  for (const Thread* thread : subject.system.threads_of(subject.process)) {
    if (thread->id != subject.process.id) ids.push_back(thread->id);
  }
  return ids;
}

std::optional<Node> find_descriptor(const Process& process, Names names) {
  if (names.empty()) {
    return folder_of([&process] {
      Entries entries;
      for (const auto& [number, entry] : process.descriptors.entries()) {
        entries.emplace_back(std::to_string(number), S_IFLNK);
      }
      return entries;
    });
  }
  const Result<files::FileRef> file = process.descriptors.get(number_in(names[0]).value_or(-1));
  if (!file || names.size() > 1) return std::nullopt;
  return link_to((*file)->name(), *file);
}

std::optional<Node> find_under(const Subject& subject, Names names);

std::optional<Node> find_task(const Subject& subject, Names names) {
  const std::vector<int> ids = tasks_of(subject);
  if (names.empty()) {
    return folder_of([ids] {
      Entries entries;
      for (const int id : ids) entries.emplace_back(std::to_string(id), S_IFDIR);
      return entries;
    });
  }
  const int id = number_in(names[0]).value_or(0);
  if (std::ranges::count(ids, id) == 0) return std::nullopt;
  return find_under({subject.system, subject.process, subject.system.find_thread(id), true, id},
                    names.subspan(1));
}

Entries entries_of(const Subject& subject) {
  Entries entries{{"fd", S_IFDIR}};
  if (!subject.is_task) entries.emplace_back("task", S_IFDIR);
  if (subject.process.space) {
    for (const char* name : {"cwd", "exe", "root"}) entries.emplace_back(name, S_IFLNK);
  }
  for (const auto& [name, text] : subject_texts()) {
    if (has_text(subject, name)) entries.emplace_back(name, S_IFREG);
  }
  return entries;
}

std::optional<Node> find_under(const Subject& subject, Names names) {
  if (names.empty()) return folder_of([subject] { return entries_of(subject); });
  const std::string_view name = names[0];
  if (name == "fd") return find_descriptor(subject.process, names.subspan(1));
  if (name == "task" && !subject.is_task) return find_task(subject, names.subspan(1));
  if (names.size() > 1) return std::nullopt;
  if (subject.process.space) {
    const files::Context& context = subject.process.context;
    if (name == "cwd") return link_to(context.working_folder.text(), context.folder);
    if (name == "exe") return link_to(context.executable, context.program);
    if (name == "root") return link_to("/");
  }
  const auto text = subject_texts().find(name);
  if (text == subject_texts().end() || !has_text(subject, name)) return std::nullopt;
  return Node{.type = S_IFREG, .text = [subject, make = text->second] { return make(subject); }};
}

/// The names in a folder that are not a process's.
Entries machine_entries(System& system, std::string_view folder) {
  std::map<std::string, std::uint32_t> names;
  for (const auto& [path, text] : machine_texts()) {
    if (path == folder || !host::is_within(path, folder)) continue;
    const std::string_view rest = path.substr(folder.size() + 1);
    const std::size_t end = rest.find('/');
    names.emplace(rest.substr(0, end), end == std::string_view::npos ? S_IFREG : S_IFDIR);
  }
  if (folder == cores_folder) {
    for (std::uint32_t core = 0; core < outside::cores_of(system.spec()); ++core) {
      names.emplace(fmt::format("cpu{}", core), S_IFDIR);
    }
  }
  return {names.begin(), names.end()};
}

Entries proc_entries(System& system) {
  Entries entries = machine_entries(system, "/proc");
  for (const char* name : {"mounts", "self", "thread-self"}) entries.emplace_back(name, S_IFLNK);
  for (const auto& [id, process] : system.processes()) {
    if (!process.reaped) entries.emplace_back(std::to_string(id), S_IFDIR);
  }
  return entries;
}

std::optional<Node> find_of_machine(System& system, std::string_view path) {
  if (const auto text = machine_texts().find(path); text != machine_texts().end()) {
    Node node{.type = S_IFREG, .text = [&system, make = text->second] { return make(system); }};
    if (std::ranges::count(identity_files, path) > 0) node.size = node.text().size();
    return node;
  }
  Entries entries = machine_entries(system, path);
  const std::size_t slash = path.rfind('/');
  const Entries siblings = machine_entries(system, path.substr(0, slash));
  if (entries.empty() &&
      std::ranges::count(siblings, path.substr(slash + 1), &Entries::value_type::first) == 0) {
    return std::nullopt;
  }
  return folder_of([entries = std::move(entries)] { return entries; });
}

}  // namespace

std::string_view ProcTree::host_name() const { return system_.identity().host_name; }

std::optional<Node> ProcTree::find(std::string_view path) {
  const Thread& caller = *system_.calling_thread;
  if (path == "/proc") return folder_of([this] { return proc_entries(system_); });
  if (path == "/proc/mounts") return link_to("self/mounts");
  if (path == "/proc/self") return link_to(std::to_string(caller.process.id));
  if (path == "/proc/thread-self")
    return link_to(fmt::format("{}/task/{}", caller.process.id, caller.id));

  const std::vector<std::string_view> names = host::split(path, '/');
  const std::optional<int> id =
      names.size() > 1 && names[0] == "proc" ? number_in(names[1]) : std::nullopt;
  if (!id) return find_of_machine(system_, path);
  Thread* thread = system_.find_thread(*id);
  Process* process = thread != nullptr ? &thread->process : system_.find_process(*id);
  if (process == nullptr) return std::nullopt;
  return find_under({system_, *process, thread, false, *id}, Names(names).subspan(2));
}

}  // namespace perdure::kernel
