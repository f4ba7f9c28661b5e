#include "net/key_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <optional>

#include "base/id.h"
#include "base/lifetime.h"
#include "base/text.h"

namespace perdure::net {
namespace {

/// A power cut keeps all or none of a write within this.
constexpr std::size_t sector_bytes = 512;

struct Contents {
  KeySet keys;
  std::size_t size;
};

/// Keeps readers from seeing half of a write. It is never held over a sync.
Hold lock(const Fd& file, int kind) {
  TEMP_FAILURE_RETRY(::flock(file.get(), kind));
  return Hold([&file] { ::flock(file.get(), LOCK_UN); });
}

Result<Contents> read_contents(const Path& file) {
  const std::string text = TRY(read_settings(file));
  Result<KeySet> keys = KeySet::parse(text);
  if (!keys) return fail(EINVAL, "{}: {}", file.string(), keys.error().message);
  return Contents{std::move(*keys), text.size()};
}

/// Whoever owns the key knows it, and whoever owns its folder can put another there.
Result<> check_owner(const Path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return fail_errno("cannot examine {}", path.string());
  const char* admin = ::geteuid() == 0 ? std::getenv("SUDO_UID") : nullptr;
  if (status.st_uid == 0 || status.st_uid == ::geteuid() ||
      (admin != nullptr && admin == std::to_string(status.st_uid))) {
    return {};
  }
  return fail(EPERM,
              "{} belongs to user {}, who could then command this site; start the site as that "
              "user, or give it a folder and a key of its own",
              path.string(), status.st_uid);
}

/// Lengthens the file with blanks, or else writes the keys, and says whether it holds them now. In
/// one step, a power cut could keep the new bytes and the old length.
Result<bool> take_step(const Path& file, const KeySet& wanted, Course course) {
  const Fd reader = TRY(open_file(file, O_RDONLY));
  TRY(close_to_others(file, "key"));
  const Hold locked = lock(reader, LOCK_EX);
  const auto [held, size] = TRY(read_contents(file));
  if (held == wanted) return true;
  if (!may_change(held.ids(), wanted.ids(), course)) {
    return fail(ESTALE, "{} holds key {}, which cannot lead to key {}", file.string(),
                held.ids().text(), wanted.ids().text());
  }
  if (size > sector_bytes) {
    return fail(EFBIG, "{} is over {} bytes; take its blank lines out", file.string(),
                sector_bytes);
  }
  const Result<Fd> writer = open_file(file, O_WRONLY);
  if (!writer) {
    return fail(writer.error().code, "{}; the site's user must be able to write its key file",
                writer.error().message);
  }
  std::string text = wanted.text();
  const bool fits = text.size() <= size;
  if (fits) text.insert(text.size() - 1, size - text.size(), ' ');
  const Result<> written =
      fits ? write_at(writer->get(), 0, text)
           : write_at(writer->get(), size, std::string(text.size() - size, ' '));
  if (!written) {
    return fail(written.error().code, "{}: {}", file.string(), written.error().message);
  }
  return fits;
}

}  // namespace

Result<> close_to_others(const Path& file, std::string_view secret) {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0) return fail_errno("cannot examine {}", file.string());
  if (!S_ISREG(status.st_mode) || (status.st_mode & (S_IROTH | S_IWOTH)) == 0) return {};
  if (::chmod(file.c_str(), status.st_mode & (S_IRWXU | S_IRWXG)) != 0) {
    return fail(EACCES,
                "{} is open to every user, and holds a {}; give it to the site's user, with mode "
                "600",
                file.string(), secret);
  }
  spdlog::warn("{} was open to every user, and is now closed; rotate the {} if any has read it",
               file.string(), secret);
  return {};
}

Result<KeySet> read_keys(const Path& file) {
  const Result<Fd> reader = open_file(file, O_RDONLY);
  if (!reader) {
    return fail(reader.error().code, "{}; copy the site's key there, or let `perdure up` make one",
                reader.error().message);
  }
  TRY(close_to_others(file, "key"));
  const Hold locked = lock(*reader, LOCK_SH);
  return TRY(read_contents(file)).keys;
}

Result<> make_key_file(const Path& file) {
  TRY(make_folders(file.parent_path()));
  TRY(check_owner(file.parent_path()));
  if (::access(file.c_str(), F_OK) == 0) return check_owner(file);
  const Path draft = file.string() + "." + to_hex(random_bytes(4));
  TRY(replace_file(draft, to_hex(random_bytes(Key::secret_bytes)) + "\n"));
  const Hold tidy([&] { ::unlink(draft.c_str()); });
  // Unlike a rename, a link cannot replace the key that a racing caller has just made.
  if (::link(draft.c_str(), file.c_str()) != 0 && errno != EEXIST) {
    return fail_errno("cannot make {}", file.string());
  }
  TRY(check_owner(file));
  return sync_folder(file.parent_path());
}

bool may_change(const KeyIds& held, const KeyIds& wanted, Course course) {
  return wanted.follow(held) || (course == Course::back && wanted == KeyIds{.in_use = held.in_use});
}

Result<> save_keys(const Path& file, const KeySet& wanted, Course course) {
  for (bool is_saved = false; !is_saved;) {
    is_saved = TRY(take_step(file, wanted, course));
    // Also if another caller wrote it, and may not have synced yet.
    if (::fsync(TRY(open_file(file, O_RDONLY)).get()) != 0 && errno != EINVAL && errno != EROFS) {
      return fail_errno("cannot sync {}", file.string());
    }
  }
  return {};
}

}  // namespace perdure::net
