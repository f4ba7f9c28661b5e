#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "files/file.h"
#include "guest/address_space.h"
#include "kernel/memory/copy_sources.h"
#include "kernel/memory/mapping_locks.h"
#include "kernel/memory/origins.h"
#include "kernel/memory/range_set.h"
#include "kernel/preemption/probe_budget.h"
#include "kernel/preemption/probes.h"

namespace perdure::kernel {

using guest::Address;
using guest::past_shared_pages;
struct Thread;

/// What may be true of a page, beyond its protection and backing. The values are saved.
enum class Mark : std::uint8_t {
  copied,          ///< It maps a file that is not pinned.
  never_writable,  ///< It is shared with a file that was not opened for writing.
  file_bytes,      ///< It holds only what a file with a name does, and is not pinned.
  grows_down,      ///< MAP_GROWSDOWN.
  not_dumped,      ///< MADV_DONTDUMP.
  not_forked,      ///< MADV_DONTFORK.
  wiped_on_fork,   ///< MADV_WIPEONFORK.
  ends_with_file,  ///< It is shared with a file, and cannot be touched past the end of that.
  unreserved,      ///< MAP_NORESERVE.
  count,
};

/// Of the unnamed file behind memory that was mapped with PERDURE_MAP_LEASES.
inline constexpr std::string_view lease_memory_name = "perdure-leases";

/// See counter_sites.h.
struct CounterSite {
  std::uint32_t stops = 0;
  /// The rest is set once it has been patched.
  Address trampoline = 0;
  std::string original;
  std::string jump;
  std::uint32_t faults = 0;
};

/// What a program takes some of its pages for, which the host does not know.
struct MemoryNotes {
  /// brk(2).
  guest::Range heap;
  /// How often the kernel has raised its end.
  std::uint64_t heap_growths = 0;
  /// As in stub::Mailbox.
  Address heap_room_end = 0;
  /// The first thread's.
  guest::Range stack;
  /// The files behind its MAP_SHARED regions, by their windows. Anonymous memory has one too.
  std::map<Address, files::FileRef> shared;
  /// Where the program's arguments and environment lie. Empty if release 0.1.0 loaded it.
  guest::Range arguments;
  guest::Range environment;
  Origins origins;
  MappingLocks mapping_locks;
  CopySources copy_sources;
  /// By Mark.
  std::array<RangeSet, std::to_underlying(Mark::count)> marks;
  std::map<Address, CounterSite> counter_sites;
  Probes probes;

  [[nodiscard]] bool shares_more_than_leases() const;
  [[nodiscard]] RangeSet& marked(Mark mark) { return marks[std::to_underlying(mark)]; }
  [[nodiscard]] const RangeSet& marked(Mark mark) const { return marks[std::to_underlying(mark)]; }
};

/// An address space, and what the kernel keeps about it.
class Space {
 public:
  /// `cpu_time_spent` must outlive this, and gains what the host charged to it.
  Space(std::unique_ptr<guest::AddressSpace> guest, Duration& cpu_time_spent)
      : guest_(std::move(guest)), cpu_time_spent_(cpu_time_spent) {}
  Space(const Space&) = delete;
  Space& operator=(const Space&) = delete;
  ~Space() { cpu_time_spent_ += guest_->host_cpu_time(); }

  [[nodiscard]] guest::AddressSpace& guest() const { return *guest_; }
  [[nodiscard]] guest::Memory& memory() const { return guest_->memory(); }

  /// Makes the processor's vector registers this thread's, putting aside another's.
  Result<> load(Thread& thread);
  /// The same, when they already hold what the thread should have.
  void adopt(Thread& thread) { loaded_ = &thread; }
  /// Call before a thread ends or leaves.
  void forget(const Thread& thread);
  [[nodiscard]] std::string vector_state_of(const Thread& thread) const;

  /// An idle one, or a new one. It is never the first.
  Result<guest::Processor*> lend_processor();
  void take_back(guest::Processor& processor) { idle_processors_.push_back(&processor); }

  /// Pages, touched or not, that may come to hold the program's own data.
  [[nodiscard]] std::uint64_t charged_bytes() const { return memory().layout().charged_bytes(); }
  [[nodiscard]] std::uint64_t charged_bytes(guest::Range range) const;
  /// As RLIMIT_AS and RLIMIT_DATA count them. The first stack, which is mapped whole from the
  /// start, is left out.
  [[nodiscard]] std::uint64_t mapped_bytes() const;
  [[nodiscard]] std::uint64_t data_bytes() const;
  /// The text of /proc/self/maps.
  [[nodiscard]] std::string describe() const;
  [[nodiscard]] std::string describe_as_of_old() const;

  // As guest::Memory has them, but keeping `notes` true.

  Result<Address> map(const guest::Mapping& mapping);
  /// `mapping` is of the image's SharedPages, within the window of `file`.
  Result<Address> map_shared(const guest::Mapping& mapping, files::FileRef file);
  /// Maps anonymous memory that holds `bytes`, and then zeros.
  Result<Address> map_copy(guest::Mapping mapping, std::string_view bytes);
  Result<> unmap(Address address, std::uint64_t size);
  Result<Address> remap(Address address, std::uint64_t old_size, std::uint64_t new_size, int flags,
                        Address new_address);

  /// Of a new copy: drops the pages that a child does not inherit.
  Result<> apply_fork_advice();
  /// If the address lies below a MAP_GROWSDOWN mapping that may reach it and stay within
  /// `size_max`, extends that, and returns true.
  bool grow_down_to(Address address, std::uint64_t size_max);

  void lend_heap();
  /// After a run: takes away the pages of the heap that the program gave up meanwhile.
  void follow_heap_end();
  /// Unmaps the pages past the heap's end, so that only the kernel can raise it.
  void drop_heap_room();

  /// Lets the first stack reach this size, as far as there is room.
  void grow_stack(std::uint64_t size);
  /// Cuts it down to this size, but leaves some room below its pointer.
  Result<> shrink_stack(std::uint64_t size, Address pointer);

  /// Keeps the watch on the guest's descriptor for as long as that is open.
  void keep_watch(Hold watch) { watch_ = std::move(watch); }
  [[nodiscard]] bool watched() const { return static_cast<bool>(watch_); }

  MemoryNotes notes;
  ProbeBudget probe_budget;

 private:
  void forget_origin(guest::Range range);
  /// All but the origin.
  void forget_notes(guest::Range range);

  std::unique_ptr<guest::AddressSpace> guest_;
  Duration& cpu_time_spent_;
  std::vector<std::unique_ptr<guest::Processor>> processors_;
  std::vector<guest::Processor*> idle_processors_;
  Thread* loaded_ = nullptr;
  Hold watch_;
};

}  // namespace perdure::kernel
