#pragma once

#include <map>
#include <span>
#include <string>

#include "guest/cpu/processor.h"

namespace perdure::kernel {

class SavedSpace;
class Space;
class TurnEnd;

/// A place in a program's code whose passes are counted, so that a replay can find any one of them.
struct Probe {
  /// The instructions that it has displaced, and what it has put over their start.
  std::string original;
  std::string jump;
  guest::Range trampoline;
  /// In stub::ProbeCounters.
  std::size_t slot = 0;
  /// Those that were planted together have the same. Later ones have a higher.
  std::uint64_t group = 0;
  /// By any thread, since it was planted.
  std::uint64_t passes = 0;
  /// During a run: it traps once it has had so many.
  std::uint64_t passes_max = 0;
};

/// The probes of one address space. They are part of its image, and change only in a step, so a
/// replay has the same ones and the same counts.
class Probes {
 public:
  /// By site.
  [[nodiscard]] const std::map<guest::Address, Probe>& all() const { return probes_; }
  [[nodiscard]] bool empty() const { return probes_.empty(); }
  [[nodiscard]] std::uint64_t all_passes() const;
  /// Whether a probe or a counter's patch has displaced any of these bytes.
  [[nodiscard]] bool is_patched(const Space& space, guest::Range bytes) const;
  /// The code as it would be without probes. It is empty if that cannot be read.
  [[nodiscard]] std::string original_code(Space& space, guest::Range bytes) const;

  /// Each site is the start of an instruction. It passes over those that cannot take a probe.
  void plant(Space& space, std::span<const guest::Address> sites);
  /// Those with code or a trampoline in the range.
  void remove(Space& space, guest::Range range);
  /// Before an attempt at a system call: removes those whose pages it may change.
  void make_way(Space& space, const guest::Registers& call);

  /// Before a run. A replay gives the end that is logged for it, if any.
  void start_counting(stub::ProbeCounters& counters, const TurnEnd* end);
  /// During a run, or after it.
  void read_counts(const stub::ProbeCounters& counters);
  /// After a run. It leaves a thread within a trampoline only if that was interrupted, and then
  /// only where it can be saved. True if the stop was a probe's, and the thread is now at its site.
  bool take_stop(Space& space, guest::Stop& stop, guest::Registers& registers);
  /// Before a run: if a probe's jump covers the thread's next instruction, moves it to where that
  /// is.
  void enter_trampoline(Space& space, guest::Registers& registers) const;
  /// If the thread is at a displaced instruction, moves it to where that came from.
  void leave_trampoline(guest::Registers& registers) const;
  /// True if the fault came of a jump into the middle of a probe, which is now removed.
  bool undo_for(Space& space, const guest::Stop& fault, guest::Address rip);

  void save(SavedSpace& saved) const;
  Result<> restore(const SavedSpace& saved);

 private:
  using Entry = std::pair<const guest::Address, Probe>;

  /// The one whose trampoline holds this address, or null.
  [[nodiscard]] const Entry* owner_of(guest::Address address) const;
  /// The one whose jump covers this address but does not start there, or null.
  [[nodiscard]] const Entry* cover_of(Space& space, guest::Address address) const;
  [[nodiscard]] std::size_t free_slot() const;

  std::map<guest::Address, Probe> probes_;
};

}  // namespace perdure::kernel
