#pragma once

namespace perdure::site {

/// How a run of a part has ended, as far as it could say.
enum class Ending : char {
  /// It still runs, or had no chance to say.
  unsaid = '0',
  /// It was told to.
  stopped = '1',
  /// Its log says why.
  failed = '2',
};

/// From now on this process logs any signal that ends it, with the stack if that is a crash, and
/// its exit. The signal still ends it. One that is ignored or handled already is left alone.
void log_how_it_ends();

/// The ending is also to be written to this byte of an open file, which it takes over.
void keep_ending_in(int descriptor, long offset);
/// For a way out that passes neither `exit` nor a signal.
void record_ending(Ending ending);

}  // namespace perdure::site
