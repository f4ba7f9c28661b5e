#include "files/tree/services.h"

#include "outside/quirks.h"

namespace perdure::files {

Duration Services::now() const {
  return (has(quirk::stale_file_times) ? outside.time.last_clocks() : outside.time.read_clocks())
      .wall;
}

Duration Services::now_outside() const {
  return has(quirk::ages_by_own_clock) ? now() : outside.time.read_clocks().host_wall();
}

}  // namespace perdure::files
