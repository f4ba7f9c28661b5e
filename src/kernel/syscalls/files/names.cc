// Opening, making, moving and removing names, and the working folder.
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstdio>

#include "host/paths.h"
#include "kernel/objects/pipe.h"
#include "kernel/records.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/syscalls/files/calls.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// mkstemp(3) and mkdtemp(3) ask just as a careful program does for a fixed name. But a name that
/// they have made up is in no constant, argument, variable or script, even in pieces.
bool has_given_name(const Syscall& call, Address address, std::string_view path) {
  const Space& space = *call.process().space;
  const std::vector<std::string_view> names = host::split(path, '/');
  if (names.empty() || space.memory().accessible(address, 1, PROT_WRITE) == 0) return true;
  const auto text_at = [&](guest::Range words) {
    return space.memory().read_bytes(words.start, words.size()).value_or("");
  };
  const std::string given = text_at(space.notes.arguments) + text_at(space.notes.environment);
  const WrittenNames& written = call.system().written_names;
  return given.contains(names.back()) || written.contains(names.back()) ||
         written.has_words_of(names.back(), given);
}

/// For a new file or folder of that mode.
files::PathAt path_to_make(const Syscall& call, Address address, const PathArgument& path,
                           std::uint32_t mode) {
  files::PathAt at = path.at();
  if ((mode & (S_IRWXG | S_IRWXO)) != 0 || call.has(quirk::temporary_by_mode)) return at;
  files::Memo& memo = call.thread().memo;
  const files::Key key("has given name");
  at.is_given =
      memo.first(
          key, memo.note(key) == nullptr && has_given_name(call, address, path.text) ? 1 : 0) != 0;
  return at;
}

Reply open_path(Syscall& call, int folder, Address address, int flags, std::uint32_t mode) {
  const files::Caller caller = call.caller();
  const PathArgument path = TRY(read_path(call, folder, address));
  // Nothing is made or truncated if there is no number for it.
  TRY(caller.descriptors.next_free());
  const files::PathAt at =
      (flags & O_EXCL) != 0 ? path_to_make(call, address, path, mode) : path.at();
  Result<files::FileRef> opened = call.vfs().open(caller, at, flags, mode);
  if (!opened && opened.error().code == EOPNOTSUPP && (flags & O_TMPFILE) == O_TMPFILE)
    return call.refuse("O_TMPFILE outside the private folders", EOPNOTSUPP);
  if (!opened) return refusal_of_mode(call, opened.error(), (flags & O_CREAT) != 0 ? mode : 0);
  files::FileRef file = std::move(*opened);
  if (file->named_pipe()) {
    file = TRY(PipeEnd::open_named(call, file, flags));
  } else if (const auto* end = dynamic_cast<PipeEnd*>(file.get());
             end != nullptr && !call.has(quirk::fewer_options)) {
    // Through /proc/self/fd.
    file = end->reopen(flags);
  }
  return caller.descriptors.add(std::move(file), (flags & O_CLOEXEC) != 0);
}

/// The register for the mode holds one only under some flags, so it is no parameter.
Reply sys_openat(Syscall& call, int folder, Address path, int flags) {
  return open_path(call, folder, path, flags, call.argument(3));
}

Reply sys_mknodat(Syscall& call, int folder, Address address, std::uint32_t mode) {
  const bool is_old = call.has(quirk::fewer_options);
  const bool is_special = S_ISFIFO(mode) || (S_ISSOCK(mode) && !is_old);
  if ((mode & S_IFMT) != 0 && !S_ISREG(mode) && !is_special) {
    if (S_ISCHR(mode) || S_ISBLK(mode)) return call.refuse("device node", EPERM);
    return fail(is_old || S_ISDIR(mode) ? EPERM : EINVAL);
  }
  const PathArgument path = TRY(read_path(call, folder, address));
  if (is_special) {
    TRY(make_special(call, path.at(), mode));
  } else {
    TRY(call.vfs().open(call.caller(), path.at(), O_CREAT | O_EXCL | O_WRONLY, mode));
  }
  return 0;
}

Reply sys_mkdirat(Syscall& call, int folder, Address address, std::uint32_t mode) {
  const PathArgument path = TRY(read_path(call, folder, address));
  return zero_or_error(
      call.vfs().make_folder(call.caller(), path_to_make(call, address, path, mode), mode));
}

Reply sys_unlinkat(Syscall& call, int folder, Address address, int flags) {
  if ((flags & ~AT_REMOVEDIR) != 0) return fail(EINVAL);
  const PathArgument path = TRY(read_path(call, folder, address));
  return zero_or_error(call.vfs().remove(call.caller(), path.at(), flags != 0));
}

Reply sys_renameat2(Syscall& call, int from_folder, Address from, int to_folder, Address to,
                    unsigned flags) {
  const PathArgument source = TRY(read_path(call, from_folder, from));
  const PathArgument target = TRY(read_path(call, to_folder, to));
  const Result<> renamed = call.vfs().rename(call.caller(), source.at(), target.at(), flags);
  if (!renamed && renamed.error().code == EINVAL && flags == RENAME_EXCHANGE) {
    return call.unsupported(
        "RENAME_EXCHANGE on this file system, or of a folder with what it holds", EINVAL);
  }
  return zero_or_error(renamed);
}

Reply sys_linkat(Syscall& call, int from_folder, Address from, int to_folder, Address to,
                 int flags) {
  if ((flags & ~(AT_SYMLINK_FOLLOW | AT_EMPTY_PATH)) != 0) return fail(EINVAL);
  const int following = (flags & AT_SYMLINK_FOLLOW) != 0 ? 0 : AT_SYMLINK_NOFOLLOW;
  const PathArgument source =
      TRY(read_path(call, from_folder, from, following | (flags & AT_EMPTY_PATH)));
  const PathArgument target = TRY(read_path(call, to_folder, to));
  return zero_or_error(call.vfs().link(call.caller(), source.at(), target.at()));
}

Reply sys_symlinkat(Syscall& call, Address target, int folder, Address address) {
  const std::string text = TRY(read_path(call, AT_FDCWD, target)).text;
  const PathArgument path = TRY(read_path(call, folder, address));
  return zero_or_error(call.vfs().make_symlink(call.caller(), path.at(), text));
}

Reply sys_chdir(Syscall& call, Address address) {
  const PathArgument path = TRY(read_path(call, AT_FDCWD, address));
  return zero_or_error(call.vfs().enter(call.caller(), path.at()));
}

Reply sys_fchdir(Syscall& call, int descriptor) {
  TRY(call.caller().file(descriptor));
  return zero_or_error(call.vfs().enter(call.caller(), {".", descriptor}));
}

Reply sys_getcwd(Syscall& call, Address buffer, std::uint64_t size) {
  const std::string text = TRY(call.vfs().working_path(call.caller())) + '\0';
  if (text.size() > size) return fail(ERANGE);
  TRY(call.write_bytes(buffer, text));
  return text.size();
}

Reply sys_umask(Syscall& call, std::uint32_t mask) {
  return std::exchange(call.caller().context.umask, mask & ACCESSPERMS);
}

// The older forms, which start from the working folder.

Reply sys_open(Syscall& call, Address path, int flags) {
  return open_path(call, AT_FDCWD, path, flags, call.argument(2));
}
Reply sys_creat(Syscall& call, Address path, std::uint32_t mode) {
  return open_path(call, AT_FDCWD, path, O_CREAT | O_WRONLY | O_TRUNC, mode);
}
Reply sys_mknod(Syscall& call, Address path, std::uint32_t mode) {
  return sys_mknodat(call, AT_FDCWD, path, mode);
}
Reply sys_mkdir(Syscall& call, Address path, std::uint32_t mode) {
  return sys_mkdirat(call, AT_FDCWD, path, mode);
}
Reply sys_unlink(Syscall& call, Address path) { return sys_unlinkat(call, AT_FDCWD, path, 0); }
Reply sys_rmdir(Syscall& call, Address path) {
  return sys_unlinkat(call, AT_FDCWD, path, AT_REMOVEDIR);
}
Reply sys_renameat(Syscall& call, int from_folder, Address from, int to_folder, Address to) {
  return sys_renameat2(call, from_folder, from, to_folder, to, 0);
}
Reply sys_rename(Syscall& call, Address from, Address to) {
  return sys_renameat(call, AT_FDCWD, from, AT_FDCWD, to);
}
Reply sys_link(Syscall& call, Address from, Address to) {
  return sys_linkat(call, AT_FDCWD, from, AT_FDCWD, to, 0);
}
Reply sys_symlink(Syscall& call, Address target, Address path) {
  return sys_symlinkat(call, target, AT_FDCWD, path);
}

}  // namespace

void add_file_name_calls(Table& table) {
  table.add(SYS_open, "open", sys_open);
  table.add(SYS_openat, "openat", sys_openat);
  table.add(SYS_creat, "creat", sys_creat);
  // Its callers fall back on openat.
  table.add_constant(SYS_openat2, "openat2", -ENOSYS);
  table.add(SYS_mknod, "mknod", sys_mknod);
  table.add(SYS_mknodat, "mknodat", sys_mknodat);
  table.add(SYS_mkdir, "mkdir", sys_mkdir);
  table.add(SYS_mkdirat, "mkdirat", sys_mkdirat);
  table.add(SYS_unlink, "unlink", sys_unlink);
  table.add(SYS_unlinkat, "unlinkat", sys_unlinkat);
  table.add(SYS_rmdir, "rmdir", sys_rmdir);
  table.add(SYS_rename, "rename", sys_rename);
  table.add(SYS_renameat, "renameat", sys_renameat);
  table.add(SYS_renameat2, "renameat2", sys_renameat2);
  table.add(SYS_link, "link", sys_link);
  table.add(SYS_linkat, "linkat", sys_linkat);
  table.add(SYS_symlink, "symlink", sys_symlink);
  table.add(SYS_symlinkat, "symlinkat", sys_symlinkat);
  table.add(SYS_chdir, "chdir", sys_chdir);
  table.add(SYS_fchdir, "fchdir", sys_fchdir);
  table.add(SYS_getcwd, "getcwd", sys_getcwd);
  table.add(SYS_umask, "umask", sys_umask);
}

}  // namespace perdure::kernel
