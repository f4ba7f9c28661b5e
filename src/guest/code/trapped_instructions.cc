#include "guest/code/trapped_instructions.h"

#include <sys/mman.h>

#include <algorithm>

#include "guest/host/host_features.h"

namespace perdure::guest {
namespace {

using Kind = stub::Command::Kind;

/// Each splits one of the host's mappings in three.
constexpr std::size_t pages_max = 128;
constexpr std::uint32_t patience_max = 1 << 16;

/// With no default, so that a new kind cannot be overlooked.
bool sets_protection(Kind kind) {
  switch (kind) {
    case Kind::map:
    case Kind::share:
    case Kind::unmap:
    case Kind::protect:
    case Kind::move:
    case Kind::grow:
      return true;
    case Kind::discard:
    case Kind::divide:
    case Kind::join:
    case Kind::store:
    case Kind::thread:
    case Kind::trap:
    case Kind::enlarge:
      break;
  }
  return false;
}

}  // namespace

bool TrappedInstructions::patches_code() const {
  return patches_xsave_ || !HostFeatures::get().traps_cpuid;
}

void TrappedInstructions::before_change(const stub::Command& change, const CodeSurvey* survey) {
  const bool is_code = (change.protection & PROT_EXEC) != 0;
  if ((is_code || change.kind == Kind::discard) && patches_code()) {
    const image::Address start = change.kind == Kind::move ? change.argument : change.address;
    new_code_.push_back({start, start + change.size});
  }
  if (stay_on_ || !sets_protection(change.kind)) return;
  const image::Range offsets{change.argument, change.argument + change.size};
  if (is_code &&
      (change.kind != Kind::map || (change.protection & PROT_WRITE) != 0 || survey == nullptr ||
       !survey->covers(offsets) || pages_.size() + survey->pages.size() > pages_max)) {
    return keep_on();
  }

  pages_.erase(pages_.lower_bound(change.address),
               pages_.lower_bound(change.address + change.size));
  if (!is_code) return;
  for (const auto& [offset, traps] : survey->pages) {
    if (offset < offsets.start || offset >= offsets.end) continue;
    pages_[change.address + (offset - offsets.start)] = {traps};
    has_new_pages_ = true;
  }
}

void TrappedInstructions::keep_on() {
  stay_on_ = true;
  send_changes();
  pages_.clear();
}

void TrappedInstructions::before_run() {
  if (has_new_pages_ || wanted_traps() != host_traps_) send_changes();
  for (Trap& trap : traps_) trap.idle_runs = std::min(trap.idle_runs + 1, trap.patience);
}

void TrappedInstructions::on_trapped(std::uint8_t trap) {
  std::ranges::find(traps_, trap, &Trap::bit)->idle_runs = 0;
}

bool TrappedInstructions::on_fault(image::Address address) {
  const auto page = pages_.find(image::page_floor(address));
  if (page == pages_.end() || !page->second.is_barred) return false;
  for (Trap& trap : traps_) {
    if ((trap.bit & page->second.traps_needed & ~host_traps_) == 0) continue;
    trap.patience = std::min(4 * trap.patience, patience_max);
    trap.idle_runs = 0;
  }
  return true;
}

std::uint8_t TrappedInstructions::wanted_traps() const {
  std::uint8_t wanted = 0;
  for (const Trap& trap : traps_) {
    if (stay_on_ || trap.idle_runs < trap.patience) wanted |= trap.bit;
  }
  return wanted;
}

void TrappedInstructions::send_changes() {
  has_new_pages_ = false;
  const std::uint8_t wanted = wanted_traps();
  if (std::exchange(host_traps_, wanted) != wanted) send_({.kind = Kind::trap, .argument = wanted});
  for (auto& [address, page] : pages_) {
    const bool bars = (page.traps_needed & ~wanted) != 0;
    if (std::exchange(page.is_barred, bars) == bars) continue;
    send_({.kind = Kind::protect,
           .protection = static_cast<std::uint8_t>(bars ? PROT_READ : PROT_READ | PROT_EXEC),
           .address = address,
           .size = image::page_bytes});
  }
}

}  // namespace perdure::guest
