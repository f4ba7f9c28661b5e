#include "kernel/write_behind/conversion.h"

#include <csignal>

#include "files/write_behind/write_behind.h"
#include "kernel/exit.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel::write_behind {
namespace {

files::WriteBehind* converted_writes(System& system) {
  return system.has(quirk::late_write_errors) ? nullptr : system.vfs().write_behind();
}

}  // namespace

bool is_in_doubt(System& system) {
  const files::WriteBehind* writes = converted_writes(system);
  return writes != nullptr && (writes->newest() != CallId{} || writes->has_untold_failure());
}

Result<> hold_while_in_doubt(const Syscall& call) {
  return is_in_doubt(call.system()) ? files::blocked() : Result<>{};
}

bool conclude(System& system) {
  files::WriteBehind* writes = converted_writes(system);
  if (writes == nullptr || system.ending) return false;
  writes->hasten_all();
  if (writes->newest() != CallId{}) return false;
  if (writes->has_untold_failure()) {
    signal_all(system, SIGKILL);
    return true;
  }
  writes->forget_failures();
  return false;
}

}  // namespace perdure::kernel::write_behind
