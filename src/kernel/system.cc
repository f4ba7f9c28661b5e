#include "kernel/system.h"

#include <algorithm>

#include "files/mounts/locked_work.h"
#include "kernel/limits.h"
#include "kernel/parallel_runs.h"
#include "outside/cores.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

constexpr std::size_t reports_max = 64;

}  // namespace

System::System(guest::Launcher& launcher, outside::Outside& outside, outside::Spec spec)
    : lender(outside),
      launcher_(launcher),
      outside_(outside),
      spec_(std::move(spec)),
      requests_(outside),
      vfs_(outside, spec_, [this](std::uint64_t wanted) { return memory_in_use(wanted); }),
      ending_memo_(outside) {
  vfs_.show(proc_tree_);
}

void System::take_identity(Identity identity) {
  identity_ = std::move(identity);
  if (identity_.machine_id.empty()) return;
  for (const char* path : identity_files) vfs_.cover_host_file(path);
  // A process that release 0.1.0 began has no identity, and its log knows no such link.
  vfs_.show_script_link();
}

Result<> System::create(int trace, const Origin& origin) {
  vfs_.set_emulation(origin.emulation);
  if (!has(quirk::fixed_identity))
    take_identity(Identity::of(origin.process, spec_.name(), origin.emulation));
  schedule.running_thread = last_id_ = identity_.first_process;
  Process& process = add_process(last_id_, vfs_.first_context());
  if (!has(quirk::no_resource_limits)) start_limits(process);
  process.descriptors = vfs_.first_descriptors();
  if (!has(quirk::no_reserved_descriptors)) {
    for (const int number : spec_.circumstances().descriptors())
      process.descriptors.reserve(number);
  }
  process.space = TRY(make_space(guest::AddressSpace::create(launcher_, host_options(trace))));
  Thread& thread = add_thread(process.id, process);
  process.space->adopt(thread);
  thread.progress.emplace();
  return {};
}

void System::convert() {
  const outside::Emulation old = emulation();
  vfs_.set_emulation({});
  for (auto& [id, thread] : threads_) {
    // A call may have been blocked since an earlier conversion.
    if (thread.progress && !thread.progress->emulation) thread.progress->emulation = old;
  }
  if (old.has(quirk::no_resource_limits)) {
    for (auto& [id, process] : processes_) start_limits(process);
  }
}

Process* System::first_process() {
  return aftermath ? nullptr : find_process(identity_.first_process);
}

int System::new_id() {
  if (has(quirk::fixed_identity)) return ++last_id_;
  const auto holds_it = [this](const auto& entry) {
    const auto& [id, process] = entry;
    return id == last_id_ || process.group == last_id_ || process.session == last_id_;
  };
  do {
    if (++last_id_ >= process_id_limit) last_id_ = lowest_process_id;
  } while (threads_.contains(last_id_) || std::ranges::any_of(processes_, holds_it));
  return last_id_;
}

bool System::holds_socket(int process, const UnixEndpoint& socket) {
  const Process* holder = find_process(process);
  return holder != nullptr &&
         std::ranges::any_of(holder->descriptors.entries(), [&](const auto& entry) {
           const auto* file = dynamic_cast<const Socket*>(entry.second.file.get());
           return file != nullptr && file->inner_end() == &socket;
         });
}

Process* System::find_process(int id) {
  const auto found = processes_.find(id);
  return found == processes_.end() || found->second.reaped ? nullptr : &found->second;
}

Thread* System::find_thread(int id) {
  const auto found = threads_.find(id);
  return found == threads_.end() || found->second.ended ? nullptr : &found->second;
}

std::vector<Thread*> System::threads_of(const Process& process) {
  std::vector<Thread*> found;
  for (auto& [id, thread] : threads_) {
    if (&thread.process == &process && !thread.ended) found.push_back(&thread);
  }
  return found;
}

std::uint64_t System::cores_of(const Thread& thread) const {
  return thread.cores != 0 ? thread.cores : outside::core_mask_of(spec_);
}

Process& System::add_process(int id, const files::Context& context) {
  return processes_.try_emplace(id, id, context).first->second;
}

Thread& System::add_thread(int id, Process& process) {
  if (calling_thread != nullptr) vfs().locked_work().enlist(id);
  return threads_.try_emplace(id, id, process, outside_).first->second;
}

void System::make_leader(Thread& thread) {
  if (thread.id == thread.process.id) return;
  threads_.erase(thread.process.id);
  auto entry = threads_.extract(thread.id);
  entry.key() = thread.id = thread.process.id;
  threads_.insert(std::move(entry));
}

void System::sweep() {
  std::erase_if(threads_, [](const auto& entry) { return entry.second.ended; });
  std::erase_if(processes_, [](const auto& entry) { return entry.second.reaped; });
}

guest::HostOptions System::host_options(int trace) const {
  return {.uid = spec_.uid(), .gid = spec_.gid(), .trace = trace};
}

Result<std::shared_ptr<Space>> System::make_space(
    Result<std::unique_ptr<guest::AddressSpace>> guest) {
  if (!guest) lose(guest.error());
  return std::make_shared<Space>(TRY(std::move(guest)), cpu_time_spent_);
}

Result<std::shared_ptr<Space>> System::empty_space_like(const Space& original) {
  return make_space(
      guest::AddressSpace::create(launcher_, host_options(-1), original.guest().cpu()));
}

Result<std::shared_ptr<Space>> System::copy_space(const Space& original) {
  halt_threads(*this, original);
  const auto find_file = [this](FileId file) {
    return file == image::shared_pages_id ? vfs_.shared_pages().file() : outside_.host.pinned(file);
  };
  std::shared_ptr<Space> copy =
      TRY(make_space(original.guest().fork(launcher_, host_options(-1), find_file)));
  copy->notes = original.notes;
  TRY(copy->apply_fork_advice());
  return copy;
}

std::vector<Space*> System::spaces() const {
  std::vector<Space*> found;
  if (const auto first = processes_.find(identity_.first_process);
      first != processes_.end() && first->second.space) {
    found.push_back(first->second.space.get());
  }
  for (const auto& [id, process] : processes_) {
    Space* space = process.space.get();
    if (space != nullptr && std::ranges::find(found, space) == found.end()) found.push_back(space);
  }
  return found;
}

std::uint64_t System::memory_in_use(std::uint64_t wanted) {
  std::uint64_t mapped = 0;
  for (const Space* space : spaces()) mapped += space->charged_bytes();
  const std::uint64_t limit = spec_.memory_bytes_max();
  if (limit != 0 && mapped + vfs_.private_bytes() + wanted <= limit) return mapped;
  return outside_.host.read_resident_bytes();
}

Result<> System::check_memory_for(std::uint64_t bytes) {
  const std::uint64_t limit = spec_.memory_bytes_max();
  if (limit == 0 || bytes == 0) return {};
  if (bytes <= limit && memory_in_use(bytes) + vfs_.private_bytes() <= limit - bytes) return {};
  return fail(ENOMEM, "it needs more than its memory limit of {} MiB: raise that with --memory",
              limit >> 20);
}

Duration System::host_cpu_time() const {
  Duration spent = cpu_time_spent_;
  for (const Space* space : spaces()) spent += space->guest().host_cpu_time();
  return spent;
}

const std::optional<Error>& System::lost() {
  if (launcher_.lost_count > 0) {
    for (const auto& [id, process] : processes_) {
      if (process.space && process.space->guest().lost()) lose(*process.space->guest().lost());
    }
  }
  if (const auto& trouble = vfs_.shared_pages().trouble()) lose(*trouble);
  return lost_;
}

void System::lose(Error cause) {
  if (!lost_) lost_ = std::move(cause);
}

void System::report_once(std::string_view prefix, std::string_view what) {
  if (reported_.size() < reports_max && reported_.emplace(what).second) {
    outside_.control.report(fmt::format("{}{}", prefix, what));
  }
}

}  // namespace perdure::kernel
