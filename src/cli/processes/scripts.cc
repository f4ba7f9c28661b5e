#include "cli/processes/scripts.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <ranges>

#include "base/hash.h"
#include "calls/make_client.h"
#include "calls/protocol.h"
#include "host/dots.h"
#include "host/paths.h"

namespace perdure::cli {
namespace {

constexpr Duration patience = 2s;
constexpr std::int64_t bytes_max = 1 << 20;

/// A file of data may be the program's own output, so a change to it is no sign of new code.
bool is_script(const Path& path, std::string_view text) {
  constexpr auto extensions =
      std::to_array<std::string_view>({".awk", ".bash", ".cjs", ".jl", ".js", ".lua", ".mjs",
                                       ".php", ".pl", ".py", ".R", ".rb", ".sh", ".tcl", ".ts"});
  return text.starts_with("#!") || std::ranges::count(extensions, path.extension().native()) > 0;
}

bool lies_in_bundle(const outside::Spec& spec, const Path& path) {
  return std::ranges::any_of(spec.bundles().roots(), [&](const outside::BundleEntry& root) {
    return host::is_within(path.native(), root.name());
  });
}

/// A bundle holds a link, but not what that leads to outside it.
bool is_bundled(const outside::Spec& spec, const Path& path) {
  if (!lies_in_bundle(spec, path)) return false;
  std::error_code absent;
  const Path real = std::filesystem::canonical(path, absent);
  return absent ||
         std::ranges::any_of(spec.bundles().roots(), [&](const outside::BundleEntry& root) {
           return host::is_within(real.native(),
                                  std::filesystem::weakly_canonical(root.name(), absent).native());
         });
}

/// The files that `-m NAME` may stand for.
std::vector<Path> modules_named_in(const outside::Spec& spec) {
  const auto flag = std::ranges::find(spec.arguments(), "-m");
  if (std::distance(flag, spec.arguments().end()) < 2) return {};
  const std::string name = boost::replace_all_copy(*std::next(flag), ".", "/");
  return {name + ".py", name + "/__main__.py", name + "/__init__.py"};
}

/// The folders in which interpreters look for code.
std::vector<Path> code_folders_of(const outside::Spec& spec) {
  constexpr auto searches =
      std::to_array<std::string_view>({"NODE_PATH=", "PERL5LIB=", "PYTHONPATH=", "RUBYLIB="});
  std::vector<Path> folders{spec.working_folder()};
  for (const std::string& variable : spec.environment()) {
    const std::size_t value = variable.find('=') + 1;
    if (std::ranges::count(searches, variable.substr(0, value)) == 0) continue;
    std::vector<std::string> listed;
    boost::split(listed, variable.substr(value), boost::is_any_of(":"));
    for (const std::string& folder : listed)
      folders.push_back(Path(spec.working_folder()) / folder);
  }
  return folders;
}

/// Whether it has a script or a Python package, other than the program itself.
bool holds_code(const Path& folder, const Path& program) {
  std::error_code error;
  for (std::filesystem::directory_iterator each(folder, error), end; !error && each != end;
       each.increment(error)) {
    std::error_code absent;
    if (each->path() == program) continue;
    if (is_script(each->path(), {}) || exists(each->path() / "__init__.py", absent)) return true;
  }
  return false;
}

const outside::Mount* mount_of(const outside::Spec& spec, const Path& path) {
  const outside::Mount* innermost = nullptr;
  for (const outside::Mount& mount : spec.mounts()) {
    if (!host::is_within(path.native(), mount.path())) continue;
    if (innermost == nullptr || mount.path().size() > innermost->path().size()) innermost = &mount;
  }
  return innermost;
}

}  // namespace

std::vector<Path> words_of(const outside::Spec& spec) {
  std::vector<Path> all;
  for (const std::string& argument : spec.arguments() | std::views::drop(1)) {
    std::vector<std::string> words;
    boost::split(words, argument, boost::is_any_of(" \t\n'\";&|()="));
    if (words.size() > 1) words.push_back(argument);
    std::ranges::copy_if(words, std::back_inserter(all), [](const std::string& word) {
      return !word.empty() && !word.starts_with('-') && !word.contains('\n');
    });
  }
  return all;
}

std::optional<Path> unbundled_code_folder(const outside::Spec& spec, bool is_script) {
  std::vector<Path> folders = code_folders_of(spec);
  if (is_script) folders.push_back(Path(spec.executable_path()).parent_path());
  for (const Path& given : folders) {
    Path folder = host::without_dots(given);
    // Installed software is the host's own, and a process has its own temporary folders.
    const bool is_installed = host::is_within(folder.native(), "/usr");
    if (is_installed || folder == "/tmp" || folder == "/var/tmp") continue;
    if (mount_of(spec, folder) != nullptr || is_bundled(spec, folder)) continue;
    if (holds_code(folder, spec.executable_path())) return folder;
  }
  return std::nullopt;
}

void Scripts::add_digest(outside::Spec& program, const outside::Spec& around) {
  // Each may cost a call, and an argument may be a whole program.
  constexpr std::size_t words_max = 32;
  const auto may_be_path = [](const Path& word) {
    return word.has_extension() || word.has_parent_path();
  };
  std::uint64_t sum = 0;
  std::vector<Path> words = modules_named_in(program);
  std::ranges::move(words_of(program), std::back_inserter(words));
  for (const Path& word : words | std::views::filter(may_be_path) | std::views::take(words_max)) {
    std::pair<Server, Path> place{{}, (around.working_folder() / word).lexically_normal()};
    if (is_bundled(program.has_bundles() ? program : around, place.second)) continue;
    if (const outside::Mount* mount = mount_of(around, place.second)) {
      place = {mount->server(), mount->folder() / place.second.lexically_relative(mount->path())};
    }
    if (!digests_.contains(place)) digests_[place] = digest_of(place.first, place.second);
    const std::optional<std::uint64_t> digest = digests_[place];
    if (!digest) return program.mutable_circumstances()->clear_scripts_digest();
    if (*digest != 0) sum = hash64(*digest, sum);
  }
  program.mutable_circumstances()->set_scripts_digest(sum);
}

std::optional<std::uint64_t> Scripts::digest_of(const Server& server, const Path& path) {
  const Result<std::string> text = read(server, path);
  if (text) return is_script(path, *text) ? hash64(*text) : 0;
  constexpr std::array absent{ENOENT, ENOTDIR, EISDIR, ENAMETOOLONG};
  const bool may_exist = std::ranges::count(absent, text.error().code) == 0;
  const bool is_unreadable = text.error().code == EACCES || text.error().code == ELOOP;
  if (may_exist && (!is_unreadable || is_script(path, {}))) return std::nullopt;
  return 0;
}

Result<std::string> Scripts::read(const Server& server, const Path& path) {
  if (server.empty()) {
    // To open a pipe or a device could disturb it.
    std::error_code error;
    if (!std::filesystem::is_regular_file(path, error)) return fail(error ? error.value() : ENOENT);
    return read_at(TRY(open_file(path, O_RDONLY)).get(), 0, bytes_max);
  }
  if (!calls_) {
    client_ = calls::make_client(*context_.loop, *context_.network,
                                 context_.site.addresses_of(site::Kind::names));
    calls_.emplace(*context_.loop, *client_, "(command line)", patience);
  }
  const HandleId root = TRY(calls_->attach(server, name_of(site::Kind::storage)));
  const HandleId file = TRY(
      calls_->open(root, calls::make_operation(PERDURE_OP_OPEN, {O_RDONLY, 0}, {path.native()})));
  return TRY(calls_->call(file, calls::make_operation(PERDURE_OP_READ, {0, bytes_max}))).strings(0);
}

}  // namespace perdure::cli
