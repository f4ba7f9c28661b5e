#pragma once

namespace perdure::site {

/// Call it first in `main`, or else a file that is opened would pass for a stream that was closed.
/// A closed input is then empty, a closed output fails every write, and messages are dropped.
void fill_standard_streams();

}  // namespace perdure::site
