#include "kernel/memory/saved_space.h"

namespace perdure::kernel {
namespace {

void save_range(guest::Range range, SavedRange& saved) {
  saved.set_start(range.start);
  saved.set_end(range.end);
}

guest::Range range_of(const SavedRange& saved) { return {saved.start(), saved.end()}; }

}  // namespace

Result<> save_space(const Space& space, SavedSpace& saved, files::Saver& saver) {
  saved.set_guest(TRY(space.guest().save(saver.snapshot())));
  save_range(space.notes.heap, *saved.mutable_heap());
  saved.set_heap_growths(space.notes.heap_growths);
  saved.set_heap_room_end(space.notes.heap_room_end);
  save_range(space.notes.stack, *saved.mutable_stack());
  for (const auto& [window, file] : space.notes.shared) {
    SavedSpace::SharedFile& entry = *saved.add_shared();
    entry.set_window(window);
    entry.set_file(saver.add(*file));
  }
  space.notes.origins.save(saved);
  space.notes.mapping_locks.save(saved, saver);
  space.notes.copy_sources.save(saved, saver);
  save_range(space.notes.arguments, *saved.mutable_arguments());
  save_range(space.notes.environment, *saved.mutable_environment());
  for (const auto range : space.notes.marked(Mark::copied).within())
    save_range(range, *saved.add_copied());
  for (std::uint32_t mark = 1; mark < space.notes.marks.size(); ++mark) {
    for (const auto range : space.notes.marks[mark].within()) {
      SavedSpace::Marked& entry = *saved.add_marked();
      entry.set_mark(mark);
      save_range(range, *entry.mutable_range());
    }
  }
  for (const auto& [address, site] : space.notes.counter_sites) {
    SavedSpace::CounterSite& entry = *saved.add_counter_sites();
    entry.set_address(address);
    entry.set_stops(site.stops);
    entry.set_trampoline(site.trampoline);
    entry.set_original(site.original);
    entry.set_jump(site.jump);
    entry.set_faults(site.faults);
  }
  space.notes.probes.save(saved);
  return {};
}

Result<MemoryNotes> restore_notes(const SavedSpace& saved, files::Restorer& restorer) {
  MemoryNotes notes{.heap = range_of(saved.heap()),
                    .heap_growths = saved.heap_growths(),
                    .heap_room_end = saved.heap_room_end(),
                    .stack = range_of(saved.stack()),
                    .arguments = range_of(saved.arguments()),
                    .environment = range_of(saved.environment())};
  notes.origins.restore(saved);
  TRY(notes.mapping_locks.restore(saved, restorer));
  TRY(notes.copy_sources.restore(saved, restorer));
  for (const auto& entry : saved.shared())
    notes.shared[entry.window()] = TRY(restorer.file(entry.file()));
  for (const SavedRange& range : saved.copied()) notes.marked(Mark::copied).add(range_of(range));
  for (const SavedSpace::Marked& entry : saved.marked()) {
    if (entry.mark() >= notes.marks.size())
      return fail(EBADMSG, "the checkpoint's memory is damaged");
    notes.marks[entry.mark()].add(range_of(entry.range()));
  }
  for (const SavedSpace::CounterSite& site : saved.counter_sites()) {
    notes.counter_sites[site.address()] = {site.stops(), site.trampoline(), site.original(),
                                           site.jump(), site.faults()};
  }
  TRY(notes.probes.restore(saved));
  return notes;
}

}  // namespace perdure::kernel
