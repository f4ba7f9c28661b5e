#include "files/tree/services.h"

#include "outside/quirks.h"

namespace perdure::files {

Duration Services::now() const {
  return (has(quirk::stale_file_times) ? outside.time.last_clocks() : outside.time.read_clocks())
      .wall;
}

}  // namespace perdure::files
