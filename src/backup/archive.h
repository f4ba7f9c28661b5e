#pragma once

#include <functional>
#include <unordered_map>
#include <unordered_set>

#include "backup/manifest.pb.h"
#include "base/file.h"
#include "base/id.h"

/// Backups of a whole site. docs/design/restart.md has the rules.
namespace perdure::backup {

/// A blob's own ID, or else the hash of the piece's bytes.
using PieceId = BlobId;

/// A backup's folder: the file `manifest`, and the immutable pieces that it names. Each has a
/// checksum. A new backup only adds pieces until it replaces the manifest, so the last one stays
/// whole whatever happens to the next.
class Archive {
 public:
  /// Fails unless the folder is new, empty or a backup's whose manifest can be read. Nobody else
  /// can open it meanwhile.
  static Result<Archive> open_to_write(const Path& folder);
  /// Nobody can write to it meanwhile.
  static Result<Archive> open_to_read(const Path& folder);

  [[nodiscard]] Result<Manifest> read_manifest() const;
  /// Of the backup that the folder held when it was opened to write. Blank if there was none.
  [[nodiscard]] const Manifest& last() const { return last_; }
  [[nodiscard]] Result<std::string> read(PieceId id) const;
  /// Shows the slices in order, and fails if they do not make up the log's span.
  Result<> read(const SavedLog& log,
                const std::function<Result<>(const store::LogSlice&)>& visit) const;
  [[nodiscard]] std::unexpected<Error> damage(std::string_view what) const;

  /// Whether it has a sound copy of that piece, which is then part of the new backup.
  [[nodiscard]] bool reuse(PieceId id);
  Result<> add(PieceId id, std::string_view bytes);
  Result<PieceId> add(std::string_view bytes);
  /// The new backup has none of the pieces so far, unless they are reused or added again.
  void start_over() { kept_.clear(); }
  /// Makes the new backup durable, and then removes the pieces that it does not need.
  Result<> commit(Manifest manifest);
  /// Removes the pieces that the folder's manifest does not name. Gives whether an earlier failure
  /// had left some of them, which the new backup had no use for.
  Result<bool> roll_back();

  [[nodiscard]] const Path& folder() const { return folder_; }
  /// A folder for the writer's temporary files.
  [[nodiscard]] Path scratch() const;
  /// Of the new backup's pieces: all, and those that had to be written.
  [[nodiscard]] std::uint64_t kept_bytes() const;
  [[nodiscard]] std::uint64_t written_bytes() const { return written_bytes_; }

 private:
  Archive(Path folder, Fd lock) : folder_(std::move(folder)), lock_(std::move(lock)) {}

  static Result<Archive> open(const Path& folder, int lock);
  [[nodiscard]] Path file_of(PieceId id) const;
  [[nodiscard]] Result<std::string> read_checked(const Path& file) const;
  /// Adds the names of its pieces: all that it can, even if it fails.
  Result<> list_pieces(const Manifest& manifest, std::unordered_set<std::string>& names) const;
  /// `is_unused` is given the name of each file.
  Result<> remove_pieces(const std::function<bool(const std::string&)>& is_unused) const;

  Path folder_;
  /// Of the folder. `syncfs` reports the failures since it was opened.
  Fd lock_;
  Manifest last_;
  /// The last backup's pieces, and those written since. Any other may read well from the cache,
  /// though its sync has failed, and no later sync would say so.
  std::unordered_set<std::string> reusable_;
  /// The sizes of the new backup's pieces, by their files' names.
  std::unordered_map<std::string, std::uint64_t> kept_;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace perdure::backup
