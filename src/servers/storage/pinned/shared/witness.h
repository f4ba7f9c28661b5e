#pragma once

#include "servers/storage/files/inode.h"

namespace perdure::servers::storage {

/// Shows a start whether the last incarnation entered the system call that it was about to make.
///
/// A kill takes effect as a system call returns, so no note before or after one can tell. But Linux
/// sets a link's time of access as it follows it. So the call is given a path through the link
/// `witness` in the server's folder. If that is on a file system with `noatime`, the link is in a
/// folder of /dev/shm instead, since it need outlast only a kill.
///
/// `ls -l` or a backup sets that time too. They also read `witness-control`, and no call does.
class Witness {
 public:
  /// What the *at calls take.
  struct Name {
    int folder = -1;
    std::string path;
  };

  explicit Witness(Inode home);

  /// As the last incarnation left it. Empty if that had no witness, or a program has read it.
  [[nodiscard]] std::optional<bool> was_entered() const { return was_entered_; }
  /// Gives another path to this name, for one system call. Call `end` after that.
  Name begin(const Inode& folder, const std::string& name);
  void end();
  void remove() const;

 private:
  [[nodiscard]] std::optional<bool> is_read(const char* link) const;
  [[nodiscard]] std::optional<bool> is_entered() const;
  [[nodiscard]] bool reset() const;
  void make();
  bool try_to_make(const Inode& folder);
  [[nodiscard]] Result<Inode> open_spare() const;

  Inode home_;
  Path spare_;
  /// Whichever of those has the links.
  Inode folder_;
  std::optional<bool> was_entered_;
  bool is_made_ = false;
  /// The link leads to this descriptor, and so is a dangling one to any other program. It is empty
  /// if the link is of no use.
  Fd target_;
};

}  // namespace perdure::servers::storage
