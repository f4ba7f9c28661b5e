#pragma once

#include <fcntl.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "files/caller.h"
#include "files/file.h"
#include "files/saving.h"
#include "image/shared_pages.h"
#include "outside/emulation.h"
#include "outside/outside.h"
#include "outside/spec.pb.h"

namespace perdure::files {

class EarlyWrites;
class HeldSnapshots;
class LockedWork;
class ReadAhead;
class WriteBehind;

class KernelTree;

inline constexpr std::array private_folders{"/tmp", "/var/tmp", "/dev/shm"};

/// A path as a system call gives it.
struct PathAt {
  std::string_view text;
  /// The descriptor of the folder from which a relative path starts.
  int folder = AT_FDCWD;
  /// Whether a link at its end is followed.
  bool follow = true;
  /// An empty text means the file that `folder` has open, whatever that is.
  bool may_be_empty = false;
  /// Its last name is known not to have been made up at random.
  bool is_given = false;
};

/// What statfs(2) tells.
struct Space {
  std::uint64_t magic = 0;
  std::uint64_t bytes = 0;
  std::uint64_t bytes_free = 0;
  bool read_only = false;
};

/// The tree of files that one image sees: the host's, its private ones, made-up ones and mounts.
///
/// Operations block as memo.h describes. It must outlive its Files and Contexts, and so the tables
/// and memos that hold them. Making, restoring and destroying it call nothing in Outside.
class Vfs {
 public:
  /// Gives the bytes in the image's address spaces, which share a limit with its private files.
  /// It may give too many, so long as that leaves room for `wanted` more.
  using MemoryGauge = std::function<std::uint64_t(std::uint64_t wanted)>;

  /// `spec` must outlive this.
  Vfs(outside::Outside& outside, const outside::Spec& spec, MemoryGauge memory_bytes);
  Vfs(const Vfs&) = delete;
  Vfs& operator=(const Vfs&) = delete;
  ~Vfs();

  /// `tree` must outlive this.
  void show(KernelTree& tree);
  /// Puts the tree's file in place of the host's, unless the Spec has put something else there.
  void cover_host_file(const std::string& path);
  /// Adds to the tree the link by which the Spec's script was named, if it was.
  void show_script_link();

  /// For the first process: the Spec's working folder and umask, and descriptors 0, 1 and 2.
  [[nodiscard]] Context first_context();
  [[nodiscard]] DescriptorTable first_descriptors();
  /// The uploaded executable. This never blocks.
  [[nodiscard]] FileRef open_executable();

  /// Call at the end of each step and wake. It acts on answered writes, and on what was released.
  void tidy();
  /// For a File's destructor: the next `tidy` closes the handle, or forgets the call.
  void release(HandleId handle);
  void release(CallId call);
  /// sync(2): blocks until all that has been written to mounts and streams is durable.
  Result<> sync(Memo& memo);
  /// syncfs(2): the same for that file's server, and it gives an error.
  Result<> sync(Memo& memo, const File& file);

  /// Call before each attempt at a system call.
  void set_author(Author author);
  /// The thread has given up any system call that it was in. This clears that call's memo.
  void on_thread_ended(Author author, Memo& memo);
  /// On mounts, as of the last `tidy`.
  [[nodiscard]] bool has_writes_in_flight(int process) const;
  /// Before an exit: blocks until the process's writes on mounts are answered.
  Result<> wait_for_writes(Memo& memo, int process);
  [[nodiscard]] EarlyWrites& early_writes() const;
  [[nodiscard]] ReadAhead& read_ahead() const;
  [[nodiscard]] HeldSnapshots& snapshots() const;
  [[nodiscard]] LockedWork& locked_work() const;
  /// Null unless the image began under quirk::writes_behind.
  [[nodiscard]] WriteBehind* write_behind() const;
  /// A `tidy` after an answer may bring a lock nearer to being free.
  [[nodiscard]] bool is_releasing_locks() const;

  /// The newest release so far. Whatever closes a file begins one, if it needs any.
  [[nodiscard]] ReleaseId last_release() const;
  /// Begins those of the temporary files that have come out of use, and are due on the host.
  void move_out_closed_files();
  [[nodiscard]] bool is_moving_files_out() const;
  /// Whether they are all over. Only `tidy` moves them on.
  [[nodiscard]] bool has_released(Releases releases) const;
  /// A lock on it would not exclude the process that has the real folder: see SharedTmp.
  [[nodiscard]] bool is_in_stand_in(const File& file) const;

  /// For close(2) under quirk::moves_only_at_close. `is_last` if nothing else holds that open file.
  Result<> before_close(Memo& memo, File& file, bool is_last);
  /// Call before an image ends. It blocks until the writes on mounts are answered. Temporary files
  /// that belong on a mount go there. It fails if one cannot, or if a write that had returned has
  /// failed.
  Result<> drain(Memo& memo, bool has_failed = false);
  /// After `drain`, for the private files that are left (private/leftovers.h).
  Result<> keep_leftovers(Memo& memo);
  [[nodiscard]] std::string name_leftovers();
  [[nodiscard]] std::uint64_t weigh_leftovers();
  void pack_leftovers(std::string& archive, std::uint64_t size);
  [[nodiscard]] bool has_private_files() const;
  /// Of those that the program has made.
  [[nodiscard]] bool has_private_folders() const;
  /// Rises with every change to one. It is not saved.
  [[nodiscard]] std::uint64_t private_revision() const;
  [[nodiscard]] bool has_shared_tmp() const;
  /// As WriteBehind has it.
  [[nodiscard]] bool has_untold_failure() const;
  /// The servers on which the image holds file locks, which its node must keep renewing.
  [[nodiscard]] std::vector<std::string> servers_with_locks() const;
  /// Whether there are any. A lock counts until its release is over.
  [[nodiscard]] bool holds_server_locks() const;
  [[nodiscard]] bool holds_host_locks() const;
  /// Before a call that changes something: EIO if a lock on a mount has been lost. It blocks only
  /// after a resume or a refusal.
  Result<> confirm_locks(Memo& memo);
  /// The same before output, as ServerLocks::confirm_for_output.
  Result<> confirm_locks_for_output(Memo& memo);
  /// As ServerLocks::token, and 0 for a server that is not mounted.
  [[nodiscard]] std::uint64_t lock_token(const std::string& server) const;
  void on_lease_ended(const std::string& server, std::uint64_t token);
  /// A server that has taken its file locks away, or null. If there is one, the image must end.
  [[nodiscard]] const std::string* server_of_lost_locks() const;
  /// After that, for a write to a server: it gets EIO too if one is lost before it runs.
  void guard(calls::Operation& operation) const;
  /// The running times at which waits in that, or in a change on a mount, give up.
  [[nodiscard]] std::vector<Duration> lock_deadlines() const;
  [[nodiscard]] bool has_unconfirmed_locks() const;
  /// What /tmp and its like hold.
  [[nodiscard]] std::uint64_t private_bytes() const;
  /// Holds the private files that have been mapped with MAP_SHARED.
  [[nodiscard]] image::SharedPages& shared_pages() const;

  /// A later run of the same system call gets the same File.
  Result<FileRef> open(const Caller& caller, PathAt path, int flags, std::uint32_t mode = 0);
  /// memfd_create(2).
  Result<FileRef> open_unnamed(std::string_view name);
  Result<Status> stat(const Caller& caller, PathAt path);
  /// `mode` as for access(2).
  Result<> access(const Caller& caller, PathAt path, int mode);
  Result<std::string> read_link(const Caller& caller, PathAt path);
  Result<Space> space(const Caller& caller, PathAt path);
  Result<Space> space(const Caller& caller, const File& file);

  Result<> change(const Caller& caller, PathAt path, const Change& change);
  Result<> make_folder(const Caller& caller, PathAt path, std::uint32_t mode);
  Result<> make_symlink(const Caller& caller, PathAt path, std::string_view target);
  /// A named pipe or a socket's name, as `mode` says. Only private files can be one: else EPERM.
  Result<Status> make_special(const Caller& caller, PathAt path, std::uint32_t mode);
  Result<> remove(const Caller& caller, PathAt path, bool folder);
  /// `flags` as for renameat2(2).
  Result<> rename(const Caller& caller, PathAt from, PathAt to, unsigned flags);
  Result<> link(const Caller& caller, PathAt from, PathAt to);
  /// chdir(2).
  Result<> enter(const Caller& caller, PathAt path);
  /// Opens the working folder if only its path is known. It fails only to block. Call it before the
  /// system call starts anything else.
  Result<> hold_working_folder(const Caller& caller);
  /// getcwd(2).
  Result<std::string> working_path(const Caller& caller);
  /// The process now runs this file, which no descriptor shares. Nobody may write it meanwhile.
  static void note_program(Context& context, FileRef file);

  [[nodiscard]] outside::Outside& outside() const;
  [[nodiscard]] const outside::Spec& spec() const;
  /// As Services has it.
  [[nodiscard]] outside::Emulation emulation() const;
  [[nodiscard]] bool has(outside::Quirk quirk) const { return emulation().has(quirk); }
  void set_emulation(outside::Emulation emulation);

  /// Call after all tables and memos have been saved.
  [[nodiscard]] SavedFiles save(Saver& saver);
  [[nodiscard]] static std::uint32_t saved_version();
  /// Call on a new Vfs, before any table or memo is restored.
  Result<> restore(Restorer& restorer);
  Result<Context> restore_context(const SavedContext& saved, Restorer& restorer);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace perdure::files
