#pragma once

// Linux ends a lock with its last descriptor. So a server gives a copy of each to its
// **custodian**, a process that does nothing else. If the server dies, that keeps the host's
// programs out, and hands the descriptors to the next server. Only a lock that has a term runs out.

#include <functional>
#include <map>
#include <memory>

#include "base/file.h"
#include "base/time.h"

namespace perdure::servers::storage {

/// Starts a process that calls `run_custodian` with this socket.
using LaunchCustodian = std::function<Result<pid_t>(const Fd& socket)>;

/// Returns once it has no server, and either it has no lock or the server's folder is deleted.
Result<> run_custodian(Fd server);
/// Has the custodian of a server that is down let go of its locks, if it has one. Unless
/// `frees_all`, it keeps those that guard changes, and then this gives true. The paths are as for
/// `open_storage`.
Result<bool> dismiss_custodian(const Path& folder, const Path& root, bool frees_all);

/// A message between the two. A custodian may be of an earlier release than its server.
struct CustodyNote {
  enum class Kind : std::uint64_t {  // NOLINT(performance-enum-size): it leaves no padding.
    /// With the socket on which later servers call, and a file of the server's folder. It is a new
    /// custodian's first message.
    listen,
    /// With the descriptor that holds a file's locks.
    keep,
    drop,
    /// From a later server, with the file that names the custodian, since its folder may be a copy.
    /// The answer is a `keep` for each file, and then this again.
    hand_over,
    /// If `object` is not 0, it keeps the locks that guard changes, and answers if it has any.
    dismiss,
    /// As `keep`, for locks under which a holder may have changed something.
    keep_for_changes
  };
  Kind kind{};
  std::uint64_t object = 0;
  std::uint64_t is_whole_file = 0;
  /// How long the locks are to outlast the server.
  Duration stay{};

  using Key = std::pair<std::uint64_t, std::uint64_t>;
  /// In place of a file's, for the socket of an AppendWitness.
  static constexpr Key pouch{0, 2};
  [[nodiscard]] Key key() const { return {object, is_whole_file}; }
};

/// How long either waits for the other.
inline constexpr Duration custody_patience = 5s;

/// The server's side. It starts a custodian at its first lock or append, and replaces one that dies
/// or hangs.
class Custody {
 public:
  Custody(Path folder, Path root, LaunchCustodian launch);
  Custody(const Custody&) = delete;
  Custody& operator=(const Custody&) = delete;
  /// Without `launch`, it leaves no custodian behind.
  ~Custody();

  /// At a start: what is left of the last server's locks. Only `keep` lengthens their stay.
  Result<std::vector<std::pair<CustodyNote, Fd>>> inherit();
  /// What that found under CustodyNote::pouch, if anything.
  Fd take_pouch() { return std::exchange(pouch_, {}); }
  /// If `file` has expired, the custodian closes its copy too.
  void keep(CustodyNote::Key key, const std::weak_ptr<const Fd>& file, Duration stay,
            bool guards_changes = false);
  /// Call it before a holder of these locks changes anything.
  void note_change_under(CustodyNote::Key key);
  void do_chores();

 private:
  struct Kept {
    std::weak_ptr<const Fd> file;
    Duration stay{};
    bool guards_changes = false;
  };

  Result<> start_custodian();
  void tell(CustodyNote::Key key, const Kept& kept);
  void end_custodian();

  Path folder_;
  Path root_;
  LaunchCustodian launch_;
  /// Both are empty while there is no custodian.
  Fd socket_;
  Fd process_;
  std::map<CustodyNote::Key, Kept> kept_;
  Fd pouch_;
  /// Then only the chores try again.
  bool has_failed_ = false;
};

}  // namespace perdure::servers::storage
