#include "kernel/objects/traffic.h"

#include <unistd.h>

#include "files/mounts/locked_work.h"
#include "kernel/system.h"
#include "kernel/upgrade/pipe_backlog.h"

namespace perdure::kernel {
namespace {

/// A log must go on when its program fails, so that it can record the failure.
bool is_printing(const Thread& thread) {
  const std::optional<int> descriptor = descriptor_written_by(thread);
  return descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO;
}

/// Work passes down to a pool's processes. What comes back up is a report.
bool may_work_for(System& system, const Thread& reader, int writer) {
  for (const Process* each = &reader.process; each != nullptr;
       each = system.find_process(each->parent)) {
    if (each->id == writer) return true;
  }
  return false;
}

}  // namespace

void note_write(System& system, SavedTraffic& traffic) {
  const Thread* writer = system.calling_thread;
  if (writer == nullptr) return;
  traffic.set_writer(writer->process.id);
  if (writer->has_dequeued || writer->has_taken) traffic.set_may_carry_jobs(true);
  if (system.vfs().locked_work().is_in_use())
    traffic.set_giver_of_work(is_printing(*writer) ? 0 : writer->id);
}

void note_read(System& system, SavedTraffic& traffic) {
  const Thread* reader = system.calling_thread;
  if (reader == nullptr) return;
  traffic.set_reader(reader->process.id);
  traffic.set_reading_thread(reader->id);
  traffic.set_reads(traffic.reads() + 1);
  if (traffic.reader() != traffic.writer()) traffic.set_links_processes(true);
  if (traffic.giver_of_work() != 0 && may_work_for(system, *reader, traffic.writer()))
    system.vfs().locked_work().invite(reader->id, traffic.giver_of_work());
}

}  // namespace perdure::kernel
