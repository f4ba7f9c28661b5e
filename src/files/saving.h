#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "files/file.h"
#include "files/saved.pb.h"
#include "image/snapshot.h"

namespace perdure::files {

/// Gathers the open files of one checkpoint, each once, however many tables and memos share it.
/// Save those first, and then give this to Vfs::save.
class Saver {
 public:
  explicit Saver(image::Snapshot& snapshot) : snapshot_(snapshot) {}

  /// The index by which a Restorer gives the file back. A file's `save` may add other files, so
  /// long as they form no cycle.
  [[nodiscard]] std::uint32_t add(const File& file);
  [[nodiscard]] image::Snapshot& snapshot() const { return snapshot_; }
  [[nodiscard]] SavedFiles take() { return std::move(saved_); }

 private:
  image::Snapshot& snapshot_;
  std::map<const File*, std::uint32_t> indexes_;
  SavedFiles saved_;
};

/// Makes a checkpoint's open files again. Add the kernel's kinds, give this to Vfs::restore, and
/// then restore tables and memos. It calls nothing in Outside.
class Restorer {
 public:
  using Maker = std::function<Result<FileRef>(const SavedFile& saved)>;

  /// `saved` must outlive this.
  Restorer(const SavedFiles& saved, image::Source& source);

  void add_kind(std::string_view kind, Maker maker);
  /// Made at its first use.
  [[nodiscard]] Result<FileRef> file(std::uint32_t index);
  [[nodiscard]] const SavedFiles& saved() const { return saved_; }
  [[nodiscard]] image::Source& source() const { return source_; }

 private:
  const SavedFiles& saved_;
  image::Source& source_;
  std::map<std::string, Maker, std::less<>> makers_;
  std::vector<FileRef> files_;
};

/// Parses a part of a checkpoint.
template <typename Message>
[[nodiscard]] Result<Message> parse_saved(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) {
    return fail(EBADMSG, "the checkpoint's {} is damaged", message.GetTypeName());
  }
  return message;
}

}  // namespace perdure::files
