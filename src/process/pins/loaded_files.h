#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/id.h"
#include "calls/call.pb.h"
#include "process/life/image.pb.h"

namespace perdure::process {

class CallTable;

/// Further ones are not listed. A program loads its code before its data.
inline constexpr std::size_t loaded_files_max = 4096;

/// The host files that a program has read, each as it last read it. It may hold their code or data
/// long after it has closed them, and would mix that with a newer version of the same package.
///
/// Of the files on mounts it lists only code, since data there is meant to change.
///
/// It is in the image, and follows from the logged answers. The program cannot see it.
class LoadedFiles {
 public:
  void restore(const Image& image);
  void save(Image& image) const;

  /// A query of host/query.h has been answered.
  void on_answer(const calls::Operation& query, const Entry::Answered& answered);
  /// Whether `on_mount_answer` has any use for a server's operation.
  [[nodiscard]] static bool follows(std::uint32_t code);
  /// `opened` is the handle that the answer has made.
  void on_mount_answer(HandleId folder, const calls::Operation& operation,
                       const calls::Outcome& outcome, std::optional<HandleId> opened);
  /// What was loaded through that handle is now looked for at the path that the folder was opened
  /// by.
  void on_closed(HandleId folder);
  /// The host's, in the order of their paths.
  [[nodiscard]] std::vector<LoadedFile> all() const;
  /// It leaves out the folders whose handles are stale.
  [[nodiscard]] LoadedCode code(const CallTable& table) const;

 private:
  /// A path from a handle.
  using Place = std::pair<HandleId, std::string>;

  /// The same place, from its mount's own folder.
  [[nodiscard]] Place from_root(const Place& place) const;
  /// The program itself has changed what is at or below that place.
  void forget(const Place& place);

  std::map<std::string, LoadedFile> files_;
  std::map<Place, LoadedFile> mounted_;
  /// The open folders, each from its mount's own.
  std::map<HandleId, Place> folders_;
};

/// Of the regular file whose STAT is in `outcome`, with its time as the evidence. Nothing for an
/// error or for anything else.
[[nodiscard]] std::optional<LoadedFile> describe_file(const calls::Outcome& outcome);
/// Python only asks for a module's status, and then loads its cached bytecode. So the node's answer
/// to a `query_stat` of such a file may have its FileId as a second string.
[[nodiscard]] bool stands_for_a_cache(std::string_view path);
/// By its ending.
[[nodiscard]] bool is_code(std::string_view path);
/// Of the target of a link at which a storage server has stopped. It is that path's content.
[[nodiscard]] std::optional<std::uint64_t> link_hash(const calls::Outcome& outcome);
/// As LoadedFile::content.
[[nodiscard]] std::uint64_t content_hash(FileId id);

}  // namespace perdure::process
