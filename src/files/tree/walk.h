#pragma once

#include <string>
#include <string_view>
#include <type_traits>

#include "files/tree/file_system.h"
#include "files/tree/named_file.h"
#include "files/tree/services.h"

namespace perdure::files {

/// The resolution of one path, across file systems and across runs of its system call.
///
/// A file system is given the whole path at once, and answers either for its end or with the first
/// link in it. So a path costs one call unless it holds links or "..". The walk is kept in the
/// memo, so that a later run comes back to the same call, whatever other threads have changed
/// meanwhile.
class Walk {
 public:
  /// `purpose` tells this walk from others of the same system call.
  Walk(const Services& services, const Caller& caller, std::string_view purpose, PathAt path);
  Walk(const Walk&) = delete;
  Walk& operator=(const Walk&) = delete;
  /// Notes its progress in the memo.
  ~Walk();

  /// Calls `operation` with each Place that the path leads to, until it is not redirected.
  template <typename Operation>
  std::invoke_result_t<Operation, Place&> run(Operation&& operation) {
    for (;;) {
      Place place = TRY(locate());
      auto result = operation(place);
      if (result || result.error().code != redirected_code) return result;
    }
  }

  /// Resolves every "..", and gives the place that the path now seems to lead to.
  Result<Place> locate();
  /// Resolves every link above the last name.
  Result<> settle_parent();
  /// Like FileSystem::stat, but the folders above a mount point always exist.
  Result<Status> stat(Place& place) const;
  /// Whether such a folder stands in for this failure to find or enter `place`.
  [[nodiscard]] bool stands_in(const Place& place, const Error& error) const;

  /// The first `size` bytes of the path name a link.
  Result<> replace_link(std::size_t size, std::string_view target);
  /// They name a link to this open file, which anchors paths.
  Result<> replace_link(std::size_t size, const std::shared_ptr<NamedFile>& target);

  /// The path was given with a final slash or dot, or ends in a link whose target has one.
  [[nodiscard]] bool wants_folder() const;
  /// The last name of the path as it was given.
  [[nodiscard]] std::string_view last_name() const;

 private:
  Result<> start();
  Result<> start_from(const FileRef& file);
  /// The open file that the first `anchor_` bytes stand for.
  [[nodiscard]] Result<FileRef> anchor() const;
  /// Before ".." leaves that file: puts in its present path, and anchors its parent if it can.
  Result<> drop_anchor();
  void append(std::string_view text);
  [[nodiscard]] Result<Place> place_of(std::size_t size, bool follow);
  /// One step toward making the first `size` bytes a folder's path without links.
  Result<> settle(std::size_t size);
  /// Forgets what was known of the path beyond `size`.
  void unsettle(std::size_t size);

  const Services& services_;
  const MountTable& mounts_;
  const Caller& caller_;
  const Key key_;
  const PathAt given_;
  bool started_ = false;

  /// Absolute, and empty for the root. It may hold "..", but no "." and no doubled slash.
  std::string path_;
  /// This many bytes of it are known to name a folder, without links.
  std::size_t settled_ = 0;
  /// This many bytes of it stand for the open file that it started from, or 0. Those bytes may be
  /// out of date.
  std::size_t anchor_ = 0;
  int links_ = 0;
  bool link_wants_folder_ = false;
};

}  // namespace perdure::files
