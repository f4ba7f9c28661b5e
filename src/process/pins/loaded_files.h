#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/id.h"
#include "calls/call.pb.h"
#include "process/life/image.pb.h"

namespace perdure::process {

/// Further ones are not listed. A program loads its code before its data.
inline constexpr std::size_t loaded_files_max = 4096;

/// The host files that a program has read, each as it last read it. It may hold their code or data
/// long after it has closed them, and would mix that with a newer version of the same package.
///
/// It is in the image, and follows from the logged answers. The program cannot see it.
class LoadedFiles {
 public:
  void restore(const Image& image);
  void save(Image& image) const;

  /// A query of host/query.h has been answered.
  void on_answer(const calls::Operation& query, const Entry::Answered& answered);
  /// In the order of their paths.
  [[nodiscard]] std::vector<LoadedFile> all() const;

 private:
  std::map<std::string, LoadedFile> files_;
};

/// Of the regular file whose STAT is in `outcome`, with its time as the evidence. Nothing for an
/// error or for anything else.
[[nodiscard]] std::optional<LoadedFile> describe_file(const calls::Outcome& outcome);
/// As LoadedFile::content.
[[nodiscard]] std::uint64_t content_hash(FileId id);

}  // namespace perdure::process
