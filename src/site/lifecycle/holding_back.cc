#include "site/lifecycle/holding_back.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file.h"

namespace perdure::site {
namespace {

Path bar_of(const Part& server) { return server.dir() += ".held"; }

}  // namespace

// No child inherits a lock of this kind.
Result<Hold> bar_starts_of(const Part& server) {
  TRY(make_folders(server.machine->dir));
  Fd file = TRY(open_file(bar_of(server), O_RDONLY | O_CREAT));
  struct flock lock{.l_type = F_RDLCK};
  if (::fcntl(file.get(), F_SETLK, &lock) != 0)
    return fail_errno("cannot lock {}", bar_of(server).string());
  return Hold([file = std::move(file), path = bar_of(server)] { ::unlink(path.c_str()); });
}

bool is_barred(const Part& server) {
  const Result<Fd> file = open_file(bar_of(server), O_RDONLY);
  struct flock lock{.l_type = F_WRLCK};
  return file && ::fcntl(file->get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace perdure::site
