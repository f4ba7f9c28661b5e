#pragma once

#include <functional>
#include <memory>
#include <string>

#include "files/file.h"
#include "files/saving.h"
#include "files/state.pb.h"
#include "files/tree/listing.h"
#include "files/tree/services.h"

namespace perdure::files {

/// How the path of a file from memfd_create(2) starts.
inline constexpr std::string_view memfd_prefix = "/memfd:";

/// What every file system knows of a file that it has opened.
struct Opening {
  Services& services;
  int flags = 0;
  std::string path;
  Status status;
  /// The path never led to it, or no longer does.
  bool removed = false;
};

/// A regular file or a folder in the tree: it has a path and a cursor.
class NamedFile : public File {
 public:
  explicit NamedFile(Opening opening);
  NamedFile(const NamedFile&) = delete;
  NamedFile& operator=(const NamedFile&) = delete;
  ~NamedFile() override;

  [[nodiscard]] const TrackedPath& path() const { return path_; }
  [[nodiscard]] bool is_folder() const;
  /// As it was when the file was opened, or last copied.
  [[nodiscard]] const Status& first_status() const { return status_; }
  /// It is the program, or in a bundle, and so nobody can change it.
  [[nodiscard]] bool is_uploaded() const;
  [[nodiscard]] bool is(const Status& status) const;

  /// Its file system can start a path from it, wherever it has been moved.
  [[nodiscard]] virtual bool anchors_paths() const { return false; }
  /// Brings `path` up to date with what others have renamed and removed. EXDEV if it is no longer
  /// anywhere in the tree, and `path` then counts as removed.
  virtual Result<> refresh_path(Memo&) { return {}; }
  /// The folder that holds it, to anchor a path that goes on from there. Null if `path` has to do.
  virtual Result<FileRef> open_parent(Memo&) { return nullptr; }

  /// A process runs it from now on, and until it is closed.
  void note_running();
  /// A rename of it, or of a folder above it, has given EXDEV.
  void note_could_not_move() { could_not_move_ = true; }
  /// By any of the image's open files.
  [[nodiscard]] bool is_being_written() const;

  /// What holds its open-file-description locks, which end with it. Null until the first.
  [[nodiscard]] FileRef& own_record_locks() { return record_locks_; }
  /// Whether its last close would end a lock: one of those, or of flock(2).
  [[nodiscard]] bool has_own_locks() const {
    return has_flock() || (record_locks_ && !record_locks_->held_locks().empty());
  }
  [[nodiscard]] virtual bool has_flock() const { return false; }

  /// ENOMEM if the image's other open files hold too much for this one to hold more.
  [[nodiscard]] Result<> check_room_to_buffer() const;
  /// Of a folder: the entry at the cursor, or null at the end.
  Result<const host::Entry*> peek_entry(Memo& memo);
  /// After a `peek_entry`: the entry at the cursor if that needs no call, or else null.
  [[nodiscard]] const host::Entry* entry_at_hand() const { return listing_->at_hand(); }
  /// Moves past that entry, and returns the new cursor.
  std::uint64_t skip_entry();
  /// Opens it afresh without its path, as /proc/self/fd does.
  virtual Result<FileRef> reopen(int flags);

  [[nodiscard]] bool seekable() const final { return true; }
  Result<std::string> read(Memo& memo, std::size_t size, Offset at) final;
  Result<std::uint64_t> seek(Memo& memo, std::int64_t offset, int whence) final;
  Result<std::uint64_t> bytes_ready(Memo& memo) final;
  [[nodiscard]] std::string name() const final;
  [[nodiscard]] std::string save(Saver& saver) const final;

  // By default it never changes.
  Result<Status> stat(Memo&) override { return status_; }
  Result<> change(Memo&, const Change&) override { return fail(EROFS); }
  Result<> sync(Memo&) override { return {}; }
  [[nodiscard]] bool lockable() const override { return true; }

  using Maker = std::function<Result<std::shared_ptr<NamedFile>>(Opening, const SavedNamedFile&)>;
  /// `maker` restores what is the kind's own.
  static void add_kind(Restorer& restorer, Services& services, std::string_view kind, Maker maker);

 protected:
  virtual Result<std::string> read_at(Memo& memo, std::uint64_t offset, std::size_t size) = 0;
  virtual Result<Page> list(Memo& memo, const std::string& after) = 0;
  virtual void save_own(SavedNamedFile& saved, Saver& saver) const = 0;
  /// A seek has named a place, and not only the cursor's own or the end.
  virtual void on_aimed() {}
  /// Brings the cursor up to date before it is used.
  virtual Result<> settle_cursor(Memo&) { return {}; }

  /// For `read_at`: starts calls for all the pieces at once, and joins their bytes.
  using AskPiece = std::function<Result<const outside::Answer*>(std::uint64_t, std::size_t)>;
  static Result<std::string> read_in_pieces(std::uint64_t offset, std::size_t size,
                                            const AskPiece& ask);

  /// Before a change of its bytes. ESTALE if it could not move and has since been removed, which is
  /// how mv(1) moves by copying: the change would never reach the copy.
  [[nodiscard]] Result<> check_not_left_behind() const;

  [[nodiscard]] Services& services() const { return services_; }
  [[nodiscard]] std::uint64_t cursor() const { return cursor_; }
  void set_path(std::string text, bool removed) {
    path_ = TrackedPath(services_.paths, std::move(text), removed);
  }
  void set_first_status(const Status& status) { status_ = status; }
  void set_cursor(std::uint64_t cursor) { cursor_ = cursor; }
  /// For one that holds its content itself.
  void note_text(std::size_t bytes);

 private:
  void recount_buffers();
  Result<std::uint64_t> seek_origin(Memo& memo, int whence);

  Services& services_;
  TrackedPath path_;
  Status status_;
  /// In a folder, it is a place of `listing_`.
  std::uint64_t cursor_ = 0;
  /// Null until a folder is read or sought in.
  std::unique_ptr<Listing> listing_;
  std::size_t text_bytes_ = 0;
  /// Its part of Services::buffered_bytes.
  std::size_t buffered_bytes_ = 0;
  FileRef record_locks_;
  bool could_not_move_ = false;
};

/// What /proc/self/fd shows for the file now.
Result<std::string> current_name(File& file, Memo& memo);

/// The most that one call to a server or a stream moves.
inline constexpr std::size_t piece_bytes_max = 1 << 20;

}  // namespace perdure::files
