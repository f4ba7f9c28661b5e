#include "servers/storage/files/set_ids.h"

#include <sys/xattr.h>

namespace perdure::servers::storage {
namespace {

/// Its value is the first of a mode's four octal digits.
constexpr const char* attribute = "user.perdure.mode";
constexpr mode_t set_ids = S_ISUID | S_ISGID;
constexpr mode_t first_digit = set_ids | S_ISVTX;

/// To open a set-ID file to more users is as bad as to make one.
bool adds_set_ids(const Inode& inode, mode_t real_mode, mode_t mode) {
  return !inode.is_folder() && (mode & set_ids) != 0 &&
         (mode & ~real_mode & (set_ids | S_IRWXG | S_IRWXO)) != 0;
}

Result<> keep_first_digit(const Inode& file, mode_t mode) {
  const char digit = static_cast<char>('0' + (mode & first_digit) / S_ISVTX);
  return with_lent_rights(file, S_IWUSR, [&] {
    return checked(::setxattr(file.alias().c_str(), attribute, &digit, 1, 0));
  });
}

}  // namespace

mode_t shown_mode(const Inode& inode, mode_t real_mode) {
  if (!inode.is_file() || (real_mode & S_ISVTX) == 0) return real_mode;
  char digit = 0;
  const Result<> found = with_lent_rights(inode, S_IRUSR, [&] {
    return checked(::getxattr(inode.alias().c_str(), attribute, &digit, 1));
  });
  if (!found || digit < '0' || digit > '7') return real_mode;
  return (real_mode & ~S_ISVTX) | (digit - '0') * S_ISVTX;
}

Result<> may_show_mode(const Inode& inode, mode_t mode) {
  const mode_t real_mode = TRY(inode.status()).stx_mode;
  if (!adds_set_ids(inode, real_mode, mode)) return {};
  Result<> kept = keep_first_digit(inode, shown_mode(inode, real_mode));
  if (kept || kept.error().code != ENOTSUP) return kept;
  return fail(EPERM, "a set-ID bit needs a file system with extended attributes");
}

Result<> set_shown_mode(const Inode& inode, mode_t mode) {
  const mode_t real_mode = TRY(inode.status()).stx_mode;
  if (adds_set_ids(inode, real_mode, mode)) {
    TRY(keep_first_digit(inode, mode));
    mode = (mode & ~set_ids) | S_ISVTX;
  } else if (inode.is_file() && ((mode | real_mode) & S_ISVTX) != 0) {
    std::ignore = with_lent_rights(
        inode, S_IWUSR, [&] { return checked(::removexattr(inode.alias().c_str(), attribute)); });
  }
  return checked(::chmod(inode.alias().c_str(), mode));
}

Result<> drop_set_ids(const Inode& file, mode_t real_mode) {
  const mode_t mode = shown_mode(file, real_mode);
  const mode_t bits = set_ids_lost_by_write(mode);
  const mode_t left = mode & ALLPERMS & ~bits;
  const bool has_real = (real_mode & set_ids) != 0;
  // Linux does it for a server that does not own the file.
  if ((bits == 0 && !has_real) || !set_shown_mode(file, left & ~set_ids)) return {};
  // A bit that Linux leaves is only shown from now on, since a later chmod could give it force.
  if ((left & set_ids) != 0) std::ignore = set_shown_mode(file, left);
  return has_real ? file.sync() : Result<>();
}

}  // namespace perdure::servers::storage
