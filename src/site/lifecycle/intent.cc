#include "site/lifecycle/intent.h"

#include <unistd.h>

#include "base/formats.h"
#include "site/config/site_file.h"

namespace perdure::site {
namespace {

constexpr std::uint32_t intent_version = 1;
constexpr std::string_view restore_suffix = ".intent";

/// It is beside the key, since site.toml may be read-only. Machines that share that folder may be
/// restored at once, so each has a file in it.
constexpr std::string_view restores_name = "unfinished-restore";

bool means_missing(int code) { return code == ENOENT || code == ENOTDIR; }

}  // namespace

IntentFile::IntentFile(const Part& server) : path_(server.dir() / intent_name) {}

IntentFile::IntentFile(const Site& site, const std::string& machine)
    : path_(site.key_file.parent_path() / restores_name /
            fmt::format("of-{}{}", machine, restore_suffix)),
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
  return unfinished(server, intent->command());
}

std::unexpected<Error> unfinished(const Part& server, Intent::Command command) {
  return fail(EINPROGRESS,
              "`perdure server {} {}` has not finished; repeat it. Keep {}, which may hold the "
              "only copy of its data",
              command == Intent::REBIND ? "rebind" : "replicate", server.name,
              server.dir().string());
}

Result<> check_is_restored(const Path& key_folder) {
  const Path folder = key_folder / restores_name;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() != restore_suffix) continue;
    return fail(EINPROGRESS, "`perdure restore` has not finished making the site in {}; repeat it",
                key_folder.string());
  }
  // With no right to look for it, the key cannot be read either.
  const bool is_out_of_sight = ::access(folder.c_str(), F_OK) != 0 && errno == EACCES;
  if (!error || means_missing(error.value()) || is_out_of_sight) return {};
  return fail(error.value(), "cannot list {}: {}", folder.string(), error.message());
}

Result<Site> read_whole_site(const Path& file) {
  Site site = TRY(read_site(file));
  TRY(check_is_restored(site.key_file.parent_path()));
  return site;
}

}  // namespace perdure::site
