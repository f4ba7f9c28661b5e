#include "site/identity/recorded_id.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>

#include "base/anchor.h"
#include "site/config/site_file.h"

namespace perdure::site {
namespace {

/// Through any link, which stays.
Path real_file_of(const Site& site) {
  std::error_code error;
  const Path real = std::filesystem::canonical(site.file, error);
  return error ? site.file : real;
}

/// The draft is in the control folder, which no program sees, since it may hold passwords.
Result<> replace_site_file(const Site& site, const Path& file, const std::string& text) {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0) return fail_errno("cannot examine {}", file.string());
  TRY(make_folders(site.control_folder()));
  const Path draft = site.control_folder() / "site.toml.new";
  const Fd fd = TRY(open_file(draft, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW));
  if (!write_all(fd.get(), text) || ::fchown(fd.get(), status.st_uid, status.st_gid) != 0 ||
      ::fchmod(fd.get(), status.st_mode & ACCESSPERMS) != 0 || ::fsync(fd.get()) != 0 ||
      ::rename(anchored(draft).c_str(), file.c_str()) != 0) {
    auto error = fail_errno("cannot replace {}", file.string());
    ::unlink(anchored(draft).c_str());
    return error;
  }
  return sync_folder(file.parent_path());
}

}  // namespace

SiteId recorded_id(const Site& site) {
  const Result<Site> now = read_site(site.file);
  return now ? now->id : site.id;
}

bool can_record_id(const Site& site) {
  const Path file = real_file_of(site);
  struct stat status{};
  return ::stat(file.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0 &&
         (status.st_uid == ::geteuid() || ::geteuid() == 0) && ::access(file.c_str(), W_OK) == 0 &&
         ::access(file.parent_path().c_str(), W_OK) == 0;
}

Result<> record_id(const Site& site, SiteId id) {
  if (recorded_id(site) == id) return {};
  if (!can_record_id(site)) return fail(EACCES, "{} is read-only", site.file.string());
  const Path file = real_file_of(site);
  const Fd folder = TRY(open_file(file.parent_path(), O_RDONLY | O_DIRECTORY));
  if (TEMP_FAILURE_RETRY(::flock(folder.get(), LOCK_EX)) != 0) {
    return fail_errno("cannot lock {}", file.parent_path().string());
  }
  const std::string before = TRY(read_file(file));
  const std::string after = TRY(with_id(before, site.file, id));
  return after == before ? Result<>{} : replace_site_file(site, file, after);
}

void try_to_record_id(const Site& site, SiteId id) {
  if (const Result<> recorded = record_id(site, id); !recorded) {
    spdlog::warn(R"(write id = "{}" into each machine's site.toml, below `version`: {})",
                 hex_of(id), recorded.error().message);
  }
}

Result<std::string> with_id(std::string_view text, const Path& file, SiteId id) {
  Site site = TRY(parse_site(text, file));
  if (site.id == id) return std::string(text);
  std::erase(site.former_ids, id);
  if (site.id != SiteId{}) site.former_ids.push_back(site.id);
  site.id = id;

  const toml::table top = toml::parse(text).table();
  const auto spans = [&](std::string_view key, std::size_t line) {
    const toml::node* node = top.get(key);
    return node != nullptr && node->source().begin.line <= line && line <= node->source().end.line;
  };
  std::string id_lines = format_ids(site);
  if (text.contains("\r\n")) boost::replace_all(id_lines, "\n", "\r\n");
  std::string edited;
  for (std::size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
    text.remove_prefix(line.size());
    if (!spans("id", number) && !spans("former_ids", number)) edited += line;
    if (spans("version", number)) edited += (line.ends_with('\n') ? "" : "\n") + id_lines;
  }
  if (format_site(TRY(parse_site(edited, file))) == format_site(site)) return edited;
  return fail(EINVAL, "{} cannot be edited safely", file.string());
}

}  // namespace perdure::site
