#pragma once

#include <cstdint>
#include <string>

#include "files/descriptor_table.h"
#include "files/memo.h"
#include "files/tracked_path.h"

namespace perdure::files {

class NamedFile;

/// What one process has of its own, besides descriptors. The Vfs makes it; fork(2) copies it.
struct Context {
  TrackedPath working_folder;
  std::uint32_t umask = 0;
  /// Where /proc/self/exe leads.
  std::string executable;
  /// The working folder and the running program themselves, wherever they have been moved. Each is
  /// null until it has been opened, and the path above then stands in.
  FileRef folder;
  FileRef program;

  [[nodiscard]] SavedContext save(Saver& saver) const;
};

/// What /proc/self shows under the old emulation, and only the kernel knows.
class ProcessView {
 public:
  virtual ~ProcessView() = default;

  [[nodiscard]] virtual int pid() const = 0;
  [[nodiscard]] virtual int parent_pid() const { return 1; }
  /// Bit N - 1 is set if it ignores signal N.
  [[nodiscard]] virtual std::uint64_t ignored_signals() const { return 0; }
  /// The text of /proc/self/maps.
  [[nodiscard]] virtual std::string memory_map() const = 0;
  /// The bytes of the address space that count toward Spec.memory_bytes_max.
  [[nodiscard]] virtual std::uint64_t memory_bytes() const = 0;
};

/// The thread on whose behalf a file operation runs. It is made afresh for each run.
struct Caller {
  Memo& memo;
  Context& context;
  DescriptorTable& descriptors;
  const ProcessView& process;
  /// Its record locks belong to the open file, as with F_OFD_SETLK, and not to its process.
  bool locks_as_open_file = false;

  /// The file that had this number when the system call began, even if it has since been closed.
  [[nodiscard]] Result<FileRef> file(int number) const;
  /// What holds its record locks on the file, or else null, for the file to fill.
  [[nodiscard]] FileRef& record_locks(NamedFile& file) const;
  /// The same, only to look.
  [[nodiscard]] const File* find_record_locks(NamedFile& file) const;
  [[nodiscard]] int lock_pid() const {
    return locks_as_open_file ? RecordLock::of_open_file : process.pid();
  }
};

}  // namespace perdure::files
