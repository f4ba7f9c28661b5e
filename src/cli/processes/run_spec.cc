#include "cli/processes/run_spec.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <ranges>

#include "base/seconds.h"
#include "cli/private_files.h"
#include "cli/processes/bundles.h"
#include "cli/processes/temporary_folders.h"
#include "host/dots.h"
#include "host/paths.h"
#include "host/private_links.h"
#include "host/rights.h"
#include "outside/variables.h"
#include "process/pins/pins.h"

namespace perdure::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* default_path = "/usr/local/bin:/usr/bin:/bin";

/// As a shell in this folder and with this PATH would. Empty if there is none.
Path look_up(const std::string& name, const Path& working_folder, std::string_view search) {
  std::error_code ignored;
  if (name.contains('/')) return host::without_dots(working_folder / name);
  for (const auto folder : std::views::split(search, ':')) {
    const Path candidate = working_folder / Path(folder.begin(), folder.end()) / name;
    if (fs::is_regular_file(candidate, ignored) && ::access(candidate.c_str(), X_OK) == 0) {
      return host::without_dots(candidate);
    }
  }
  return {};
}

Result<Path> find_program(const std::string& name) {
  std::error_code ignored;
  const char* search = std::getenv("PATH");
  Path found = look_up(name, fs::current_path(ignored), search ? search : default_path);
  if (!found.empty()) return found;
  return fail(ENOENT, "no program named '{}' is on PATH{}", name,
              fs::is_regular_file(name, ignored) ? fmt::format("; write ./{}", name) : "");
}

std::optional<std::string> search_path_of(const outside::Spec& spec) {
  for (const std::string& variable : spec.environment()) {
    if (variable.starts_with("PATH=")) return variable.substr(variable.find('=') + 1);
  }
  return std::nullopt;
}

/// It was most likely meant to set the word apart, as in "REGION = north".
bool has_space_at_an_end(std::string_view word) {
  return !word.empty() && (std::isspace(static_cast<unsigned char>(word.front())) != 0 ||
                           std::isspace(static_cast<unsigned char>(word.back())) != 0);
}

/// Each of the `separators` ends one word, in that order. Any later one is part of a name.
Result<> check_spaces(std::string_view option, std::string_view given,
                      std::string_view separators) {
  std::vector<std::string_view> words{given};
  for (const char separator : separators) {
    const std::string_view rest = words.back();
    const std::size_t end = rest.find(separator);
    if (end == std::string_view::npos) break;
    words.back() = rest.substr(0, end);
    words.push_back(rest.substr(end + 1));
  }
  if (std::ranges::none_of(words, has_space_at_an_end)) return {};
  return fail(EINVAL, "{} '{}' has a space before or after a name; take it out", option, given);
}

/// The command's own are close-on-exec.
void note_inherited_descriptors(outside::Circumstances& circumstances) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd", ignored)) {
    const int number = std::stoi(entry.path().filename());
    if (number > STDERR_FILENO && ::fcntl(number, F_GETFD) == 0) {
      circumstances.add_descriptors(number);
    }
  }
}

Result<Program> open_program(const std::string& name) {
  const Path path = TRY(find_program(name));
  Program program{.file = TRY(open_file(path, O_RDONLY | O_NONBLOCK))};
  struct stat status{};
  if (::fstat(program.file.get(), &status) != 0 || !S_ISREG(status.st_mode)) {
    return fail(EACCES, "{} is not a program, as it is not a regular file", name);
  }
  if (::access(path.c_str(), X_OK) != 0) {
    return fail(EACCES, "{0} is not executable; try `chmod +x {0}`", name);
  }
  program.spec.set_executable(TRY(process::identify(program.file.get())).bytes());
  program.spec.set_executable_size(status.st_size);
  program.spec.set_executable_path(fs::canonical(path).string());
  outside::Circumstances& circumstances = *program.spec.mutable_circumstances();
  circumstances.set_modified_ns((status.st_mtim.tv_sec * 1s + status.st_mtim.tv_nsec * 1ns) / 1ns);
  circumstances.set_mode(status.st_mode);
  if (TRY(read_at(program.file.get(), 0, 2)) != "#!") {
    program.found_at = path;
  } else if (fs::is_symlink(path)) {
    circumstances.set_link((fs::canonical(path.parent_path()) / path.filename()).string());
  }
  note_inherited_descriptors(circumstances);
  return program;
}

std::int64_t to_ns(double seconds) { return from_seconds(seconds).count(); }

/// Without a trailing slash, "." or "..".
std::string normal(const Path& absolute) {
  const Path path = absolute.lexically_normal();
  return (path.has_filename() ? path : path.parent_path()).string();
}

Result<outside::Mount> parse_mount(const std::string& given) {
  const bool has_mode = given.ends_with(":ro") || given.ends_with(":rw");
  const std::string text = has_mode ? given.substr(0, given.rfind(':')) : given;
  TRY(check_spaces("--mount", text, "=:"));
  const std::size_t equals = text.find('=');
  if (!text.starts_with('/') || equals == std::string::npos || equals + 1 == text.size() ||
      text.find(':', equals) + 1 == text.size()) {
    return fail(EINVAL, "--mount {} is not /PATH=SERVER or /PATH=SERVER:FOLDER", given);
  }
  const std::string source = text.substr(equals + 1);
  const std::size_t colon = source.find(':');
  outside::Mount mount;
  mount.set_is_read_only(given.ends_with(":ro"));
  mount.set_path(normal(text.substr(0, equals)));
  mount.set_server(source.substr(0, colon));
  if (colon != std::string::npos)
    mount.set_folder(normal(Path("/") / source.substr(colon + 1)).substr(1));
  return mount;
}

/// A ".." after a link leaves the link's target, and only the host's links can be seen from here.
Result<std::string> resolve_working_folder(const Path& wanted, const RunSpecOptions& options) {
  Path before;
  for (const Path& part : wanted) {
    for (const std::string& text : options.mounts) {
      const std::string point = TRY(parse_mount(text)).path();
      if (part != ".." || !host::without_dots(before).string().starts_with(point + "/")) continue;
      return fail(EINVAL, "--workdir {} has '..' within the mount {}; name the folder without it",
                  options.working_folder, point);
    }
    before /= part;
  }
  return host::without_dots(wanted).string();
}

Result<std::string> bundled_folder(const std::string& given) {
  std::error_code error;
  std::string folder = host::without_dots(fs::absolute(given, error));
  if (error || folder == "/")
    return fail(EINVAL, "--bundle '{}' must name a folder below /", given);
  return folder;
}

/// The innermost mount wins, so one that is added within `named` must show just what that does.
bool would_override(const outside::Mount& added, const outside::Mount& named) {
  if (!host::is_within(added.path(), named.path())) return false;
  const Path shown =
      Path("/") / named.folder() / Path(added.path()).lexically_relative(named.path());
  return added.path() == named.path() || named.is_read_only() || named.server() != added.server() ||
         normal(shown) != "/" + added.folder();
}

/// A personal site shows the temporary folders and the current one, unless the user has put
/// something else there.
Result<> add_personal_mounts(outside::Spec& spec, const RunSpecOptions& options,
                             const std::string& current) {
  std::vector<outside::Mount> added = mounts_of_temporary_folders();
  if (std::ranges::count(added, current, &outside::Mount::path) == 0) {
    outside::Mount& here = added.emplace_back();
    here.set_path(current);
    here.set_server("storage-0");
    here.set_folder(current.substr(1));
  }
  for (const outside::Mount& named : spec.mounts())
    std::erase_if(added, [&](const outside::Mount& one) { return would_override(one, named); });
  for (const std::string& given : options.bundles) {
    const std::string bundle = TRY(bundled_folder(given));
    std::erase_if(added,
                  [&](const outside::Mount& one) { return host::is_within(one.path(), bundle); });
  }
  spec.mutable_mounts()->Add(added.begin(), added.end());
  return {};
}

Result<> add_mounts(outside::Spec& spec, const RunSpecOptions& options, bool is_personal) {
  std::string working_folder = "/tmp";
  if (is_personal) {
    std::error_code error;
    working_folder = fs::current_path(error).string();
    if (error) return fail(error.value(), "cannot find the current folder: {}", error.message());
  }
  for (const std::string& text : options.mounts) {
    outside::Mount mount = TRY(parse_mount(text));
    if (std::ranges::count(spec.mounts(), mount.path(), &outside::Mount::path) > 0) {
      return fail(EINVAL, "{} is mounted twice", mount.path());
    }
    *spec.add_mounts() = std::move(mount);
  }
  if (is_personal) TRY(add_personal_mounts(spec, options, working_folder));
  const Path folder = Path(working_folder) / options.working_folder;
  spec.set_working_folder(TRY(resolve_working_folder(folder, options)));
  return {};
}

Result<> add_environment(outside::Spec& spec, const RunSpecOptions& options, bool is_personal) {
  if (is_personal && options.inherits_environment) {
    for (char** variable = environ; *variable != nullptr; ++variable) {
      // It has a host name of its own, which a shell would not look up if it had this.
      if (!std::string_view(*variable).starts_with("HOSTNAME=")) spec.add_environment(*variable);
    }
  } else {
    // An operator's own variables may hold secrets, and mean nothing on other machines.
    spec.add_environment(fmt::format("PATH={}", default_path));
    spec.add_environment("HOME=/tmp");
    spec.add_environment("LANG=C.UTF-8");
  }
  set_variable(spec, "PWD=" + spec.working_folder());
  return add_variables(spec, options);
}

Result<> add_connection(outside::Spec& spec, const std::string& given) {
  std::uint16_t port = 0;
  const std::string_view rest =
      std::from_chars(given.data(), given.data() + given.size(), port).ptr;
  if (port == 0 || rest.size() < 2 || !rest.starts_with('=') ||
      rest.find_first_of("*?[") != rest.npos) {
    return fail(EINVAL, "--connect '{}' is not of the form PORT=SERVER, as in 5432=proxy-0", given);
  }
  if (std::ranges::count(spec.connections(), port, &outside::Connection::port) > 0) {
    return fail(EINVAL, "--connect names port {} twice", port);
  }
  const std::string server(rest.substr(1));
  outside::Connection& connection = *spec.add_connections();
  connection.set_port(port);
  connection.set_server(server);
  if (std::ranges::count(spec.grants(), server) == 0) spec.add_grants(server);
  return {};
}

std::optional<std::uint16_t> parse_port(std::string_view text) {
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc{} && end == text.end() ? std::optional(port) : std::nullopt;
}

Result<> add_publication(outside::Spec& spec, std::string_view given) {
  const std::size_t colon = given.find(':');
  const auto host_port = parse_port(given.substr(0, colon));
  const auto port =
      colon == std::string_view::npos ? host_port : parse_port(given.substr(colon + 1));
  if (!host_port || !port || *port == 0) {
    return fail(EINVAL, "--publish '{}' is not PORT or NODE_PORT:PORT, with a PORT from 1 to 65535",
                given);
  }
  if (std::ranges::count(spec.connections(), *port, &outside::Connection::port) > 0) {
    return fail(EINVAL, "--publish and --connect both name port {}", *port);
  }
  spec.mutable_publication()->set_port(*port);
  spec.mutable_publication()->set_host_port(*host_port);
  return {};
}

}  // namespace

Result<> add_variables(outside::Spec& spec, const RunSpecOptions& options) {
  for (const std::string& variable : options.environment) {
    if (has_space_at_an_end(variable.substr(0, variable.find('=')))) {
      return fail(EINVAL, "--env '{}' has a space before or after its name; take it out",
                  variable.substr(0, variable.find('=')));
    }
    const char* inherited = variable.contains('=') ? "" : std::getenv(variable.c_str());
    if (variable.starts_with('=') || inherited == nullptr) {
      return fail(EINVAL, "--env {} is not NAME=VALUE, or the name of a variable set here",
                  variable);
    }
    set_variable(spec, variable.contains('=') ? variable : variable + "=" + inherited);
  }
  return {};
}

Result<> add_surroundings(outside::Spec& spec, const RunSpecOptions& options, bool is_personal) {
  TRY(add_mounts(spec, options, is_personal));
  return add_environment(spec, options, is_personal);
}

void let_program_find_itself(Program& program, const outside::Spec& around) {
  if (program.found_at.empty()) return;
  std::string& name = *program.spec.mutable_arguments(0);
  const std::string search =
      search_path_of(program.spec).value_or(search_path_of(around).value_or(default_path));
  const Path folder = look_up(name, around.working_folder(), search).parent_path();
  std::error_code absent;
  if (!fs::equivalent(folder, program.found_at.parent_path(), absent)) name = program.found_at;
}

void place_in_bundles(outside::Spec& spec, const std::vector<Path>& folders) {
  const auto place = [&](std::string& path) {
    const auto holds = [&](const Path& folder) { return host::is_within(path, folder.native()); };
    for (const Path& folder : folders) {
      std::error_code absent;
      const Path real = fs::canonical(folder, absent);
      if (!absent && holds(real) && std::ranges::none_of(folders, holds))
        path = folder / Path(path).lexically_relative(real);
    }
  };
  place(*spec.mutable_executable_path());
  place(*spec.mutable_circumstances()->mutable_link());
}

Result<> add_bundles(Program& program, const RunSpecOptions& options, const site::Site& site) {
  std::vector<Path> folders;
  for (const std::string& given : options.bundles) {
    const std::string folder = TRY(bundled_folder(given));
    for (const std::string& mount : options.mounts) {
      if (TRY(parse_mount(mount)).path() == folder) {
        return fail(EINVAL, "{} is both a mount and a bundle", folder);
      }
    }
    folders.emplace_back(folder);
  }
  place_in_bundles(program.spec, folders);
  std::vector<Path> hidden;
  for (const site::Machine& machine : site.machines) {
    std::ranges::move(private_paths(site, machine), std::back_inserter(hidden));
  }
  std::vector<Path> files;
  if (options.bundles_temporary_files) {
    std::vector<Path> passed_over = TRY(host::follow_private_links(hidden));
    passed_over.insert(passed_over.end(), folders.begin(), folders.end());
    files = temporary_files_named(program.spec, std::move(passed_over));
  }
  if (folders.empty() && files.empty()) return {};
  PackedBundles packed = TRY(pack_bundles(folders, files, hidden));
  program.bundles = std::move(packed.archive);
  *program.spec.mutable_bundles() = std::move(packed.description);
  return {};
}

Result<Program> prepare_program(const RunSpecOptions& options) {
  Program program = TRY(open_program(options.command.front()));
  outside::Spec& spec = program.spec;
  spec.mutable_arguments()->Assign(options.command.begin(), options.command.end());
  for (const std::string& grant : options.grants) TRY(check_spaces("--grant", grant, ":="));
  spec.mutable_grants()->Assign(options.grants.begin(), options.grants.end());
  for (const std::string& given : options.connections) TRY(add_connection(spec, given));
  if (options.publication) TRY(add_publication(spec, *options.publication));

  const bool is_root = ::getuid() == 0;
  spec.set_uid(is_root ? host::nobody : ::getuid());
  spec.set_gid(is_root ? host::nobody : ::getgid());
  spec.set_umask(::umask(0));
  ::umask(spec.umask());
  spec.set_memory_bytes_max(options.memory_bytes);
  spec.set_disk_bytes_max(options.disk_bytes);
  if (options.retention.ByteSizeLong() > 0) *spec.mutable_retention() = options.retention;
  spec.set_checkpoint_interval_ns(
      to_ns(options.checkpoint_every_s.value_or(RunSpecOptions::default_checkpoint_every_s)));
  spec.set_keeps_checkpoint_interval(options.checkpoint_every_s.has_value());
  if (options.restart != "no") spec.set_restarts_max(options.restarts_max);
  if (options.cores > 0) spec.set_parallel_cores(options.cores);
  if (options.clock == "paused") spec.set_clock(outside::Spec::PAUSED);
  if (options.clock == "wall") spec.set_clock(outside::Spec::WALL);
  if (options.lock_term_s > 0 && !options.connections.empty()) {
    return fail(EINVAL,
                "--lock-term cannot go with --connect, since a commit may outlast any term");
  }
  spec.set_lock_term_ns(to_ns(options.lock_term_s));
  spec.set_is_lock_term_chosen(options.lock_term_s > 0);
  return program;
}

}  // namespace perdure::cli
