#pragma once

#include <string>
#include <string_view>

#include "files/caller.h"
#include "files/file.h"
#include "files/vfs.h"
#include "host/entries.h"

namespace perdure::files {

class FileSystem;
class NamedFile;
class Walk;

/// The path turned out to lead elsewhere, and the operation must start again from there.
inline constexpr int redirected_code = -3;

/// A path within one file system, which may yet turn out to hold links.
struct Place {
  const Caller& caller;
  Walk& walk;
  FileSystem& system;
  /// Absolute, with no dots. After a success it has no links: a file system that follows links
  /// by itself updates it.
  std::string path;
  /// Whether a link at its end is followed.
  bool follow = true;
  /// The open file that the first `anchor_size` bytes of the path stand for, if any.
  FileRef anchor;
  std::size_t anchor_size = 0;
  /// Set by `stat` if the path leads through /proc/self/fd to a file that has no path.
  FileRef open_file;
  /// What is being made here is asked for as mkstemp(3) and mkdtemp(3) ask.
  bool is_temporary = false;

  /// A file system returns this if the first `size` bytes of the path name a link.
  [[nodiscard]] std::unexpected<Error> through_link(std::size_t size, std::string_view target);
  /// The same for a link that leads to an open file, if that anchors paths.
  [[nodiscard]] std::unexpected<Error> through_link(std::size_t size,
                                                    const std::shared_ptr<NamedFile>& target);
};

/// Serves a part of the tree. It follows no link into another part: see Place::through_link.
/// Whatever is not overridden behaves as on a read-only file system.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<Status> stat(Place& place) = 0;
  /// The umask has been applied to `mode`.
  virtual Result<FileRef> open(Place& place, int flags, std::uint32_t mode) = 0;
  virtual Result<Space> space(Memo& memo) = 0;
  /// True if `open` takes O_PATH, and then gives a file that anchors paths.
  [[nodiscard]] virtual bool holds_objects() const { return false; }
  /// What a listing of the open folder at this path shows besides the folder's own entries.
  [[nodiscard]] virtual std::vector<host::Entry> extra_entries(std::string_view) { return {}; }
  virtual Result<> access(Place& place, int mode);
  virtual Result<std::string> read_link(Place& place);

  virtual Result<> change(Place& place, const Change& change);
  virtual Result<> make_folder(Place& place, std::uint32_t mode);
  virtual Result<> make_symlink(Place& place, std::string_view target);
  virtual Result<Status> make_special(Place& place, std::uint32_t mode);
  virtual Result<> remove(Place& place, bool folder);
  /// Both places of these two are in this file system.
  virtual Result<> rename(Place& from, Place& to, unsigned flags);
  virtual Result<> link(Place& from, Place& to);
  /// Gives a name to a file that was opened with O_TMPFILE.
  virtual Result<> link_open_file(File& file, Place& to);

 protected:
  /// The error of an open that would write to a read-only file system.
  [[nodiscard]] std::unexpected<Error> refuse_to_write(Place& place, int flags);
  [[nodiscard]] static bool writes(int flags);

 private:
  [[nodiscard]] std::unexpected<Error> refuse_to_create(Place& place);
  [[nodiscard]] std::unexpected<Error> refuse_to_change(Place& place);
};

}  // namespace perdure::files
