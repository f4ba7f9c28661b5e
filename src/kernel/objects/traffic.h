// Who uses a pipe or an inner socket. Descriptors cannot tell, since children inherit both ends.
#pragma once

#include "kernel/objects/objects.pb.h"
#include "kernel/records.h"

namespace perdure::kernel {

/// In both, a null thread stands for the kernel.
inline void note_write(SavedTraffic& traffic, const Thread* writer) {
  if (writer == nullptr) return;
  traffic.set_writer(writer->process.id);
  if (writer->has_dequeued || writer->has_taken) traffic.set_may_carry_jobs(true);
}

inline void note_read(SavedTraffic& traffic, const Thread* reader) {
  if (reader == nullptr) return;
  traffic.set_reader(reader->process.id);
  traffic.set_reading_thread(reader->id);
  traffic.set_reads(traffic.reads() + 1);
  if (traffic.reader() != traffic.writer()) traffic.set_links_processes(true);
}

}  // namespace perdure::kernel
