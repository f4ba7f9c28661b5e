// Signal-driven I/O: O_ASYNC, and the owner and signal that fcntl(2) sets for it.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "files/file.h"
#include "files/saving.h"

namespace perdure::kernel {

class SavedKernel;
class System;

/// Only pipes and Unix sockets send the signal. All that happens to them is some system call's
/// doing, so it is enough to look at them whenever the image settles.
class IoSignals {
 public:
  /// Of one open file.
  struct Settings {
    bool is_on = false;
    /// Nobody, if its number is 0.
    f_owner_ex owner{.type = F_OWNER_TID};
    /// 0 for a SIGIO with no details.
    int signal = 0;
    /// The one through which it was turned on.
    int descriptor = 0;
  };

  [[nodiscard]] static bool are_sent_by(const files::File& file);
  [[nodiscard]] Settings settings_of(const files::FileRef& file) const;
  void set(const files::FileRef& file, const Settings& settings);
  /// A write to this socket has found it full, and either waits or returns.
  void note_no_room(const System& system, const files::File& file, bool waits);
  /// The calling thread has found it empty. That counts for as long as its system call lasts.
  void note_no_input(System& system, const files::File& file);
  /// Tells the owners what has happened since the last call. True if there was anything.
  bool send(System& system);

  void save(SavedKernel& saved, files::Saver& saver) const;
  Result<> restore(const SavedKernel& saved, files::Restorer& restorer);

 private:
  struct Watch {
    std::weak_ptr<files::File> file;
    Settings settings;
    // As of the last look.
    std::uint64_t input_edges = 0;
    bool had_room = false;

    /// Gives the event since the last look, such as POLL_IN, or 0.
    /// If `needs_refusal`, only `note_no_room` clears `had_room`.
    int look(files::File& open_file, bool needs_refusal);
  };

  /// Null unless the file is a stream socket that is watched.
  Watch* reticent_watch(const System& system, const files::File& file);

  /// In the order in which they were first set.
  std::vector<Watch> watches_;
};

}  // namespace perdure::kernel
