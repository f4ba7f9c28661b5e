#include "site/intent.h"

#include <unistd.h>

#include "base/formats.h"

namespace perdure::site {
namespace {

constexpr std::uint32_t intent_version = 1;
constexpr std::string_view restore_suffix = ".intent";

/// Machines that share a site.toml may be restored at once, so each has a file in it.
Path restores_of(Path site_file) { return site_file += ".restoring"; }

bool means_missing(int code) { return code == ENOENT || code == ENOTDIR; }

}  // namespace

IntentFile::IntentFile(const Part& server) : path_(server.dir() / intent_name) {}

IntentFile::IntentFile(const Path& site_file, const std::string& machine)
    : path_(restores_of(site_file) / fmt::format("of-{}{}", machine, restore_suffix)),
      has_own_folder_(true) {}

Result<std::optional<Intent>> IntentFile::read() const {
  const Result<std::string> bytes = read_file(path_);
  if (!bytes && means_missing(bytes.error().code)) return std::nullopt;
  Intent intent;
  if (!intent.ParseFromString(TRY(bytes)) || intent.version() == 0) {
    return fail(EPROTO, "{}, which an unfinished command has left, is damaged", path_.string());
  }
  TRY(check_format(path_.string(), intent.version(), intent_version));
  return intent;
}

Result<> IntentFile::save(Intent intent) const {
  intent.set_version(intent_version);
  TRY(make_folders(path_.parent_path()));
  return replace_file(path_, intent.SerializeAsString());
}

Result<> IntentFile::clear() const {
  if (::unlink(path_.c_str()) != 0) {
    return errno == ENOENT ? Result<>() : fail_errno("cannot remove {}", path_.string());
  }
  TRY(sync_folder(path_.parent_path()));
  if (has_own_folder_) ::rmdir(path_.parent_path().c_str());
  return {};
}

Result<> check_is_settled(const Part& server) {
  const std::optional<Intent> intent = TRY(IntentFile(server).read());
  if (!intent) return {};
  return fail(EINPROGRESS,
              "`perdure server {} {}` has not finished; repeat it. Keep {}, which may hold the "
              "only copy of its data",
              intent->command() == Intent::REBIND ? "rebind" : "replicate", server.name,
              server.dir().string());
}

Result<> check_is_restored(const Path& site_file) {
  const Path folder = restores_of(site_file);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() != restore_suffix) continue;
    return fail(EINPROGRESS, "`perdure restore` has not finished making the site in {}; repeat it",
                site_file.string());
  }
  // With no right to look for it, the site's file cannot be read either.
  const bool is_out_of_sight = ::access(folder.c_str(), F_OK) != 0 && errno == EACCES;
  if (!error || means_missing(error.value()) || is_out_of_sight) return {};
  return fail(error.value(), "cannot list {}: {}", folder.string(), error.message());
}

}  // namespace perdure::site
