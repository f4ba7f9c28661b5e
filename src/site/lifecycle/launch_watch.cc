#include "site/lifecycle/launch_watch.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "site/config/site_file.h"
#include "site/identity/part_folder.h"
#include "site/identity/server_marks.h"

namespace perdure::site {
namespace {

using Words = std::vector<std::string>;

/// Those of `cmdline` or `environ`. None if the process has gone.
Words words_in(const Path& file) {
  Words words;
  const std::string text = read_file(file).value_or("");
  for (const auto word : std::views::split(text, '\0'))
    words.emplace_back(word.begin(), word.end());
  return words;
}

/// From NAME=VALUE, or else from the word after NAME. Empty if there is neither.
std::string value_of(const std::string& name, const Words& words) {
  for (auto word = words.begin(); word != words.end(); ++word) {
    if (word->starts_with(name + "=")) return word->substr(name.size() + 1);
    if (*word == name && word + 1 != words.end()) return word[1];
  }
  return {};
}

bool has_started(const Part& server) {
  const std::optional<pid_t> holder = holder_of(server);
  return holder && published_address(server, *holder);
}

}  // namespace

LaunchWatch::LaunchWatch(const Site& site, const Machine& machine) : site_file_(site.file) {
  std::ranges::copy_if(site.parts, std::back_inserter(servers_), [&](const Part& part) {
    return is_server(part.kind) && part.machine->name == machine.name;
  });
}

std::set<std::string> LaunchWatch::look(Instant now) {
  std::set<std::string> absent;
  for (const Part& server : servers_) {
    if (!is_marked_replicated(server) && !has_started(server)) absent.insert(server.name);
  }
  const std::map<pid_t, Instant> seen_before = std::exchange(seen_, {});
  if (absent.empty()) return {};

  std::set<std::string> launched;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    pid_t pid = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), pid).ec != std::errc{}) continue;
    const auto before = seen_before.find(pid);
    const Instant first_seen = seen_[pid] = before == seen_before.end() ? now : before->second;
    if (now - first_seen >= launch_time_max) continue;
    if (std::string server = server_of(pid); absent.contains(server)) launched.insert(server);
  }
  return launched;
}

std::string LaunchWatch::server_of(pid_t pid) const {
  const Path process = fmt::format("/proc/{}", pid);
  // To read another's command line can wait for its memory, and its name cannot.
  if (!read_file(process / "comm").value_or("").starts_with("perdure")) return {};
  const Words words = words_in(process / "cmdline");
  if (std::ranges::count(words, "serve") == 0) return {};
  Path file = value_of("--site", words);
  if (file.empty()) {
    Path folder = value_of("--dir", words);
    if (folder.empty()) folder = value_of("PERDURE_DIR", words_in(process / "environ"));
    if (folder.empty()) return {};
    file = folder / site_file_name;
  }
  std::error_code error;
  const bool is_ours = std::filesystem::equivalent(process / "cwd" / file, site_file_, error);
  return is_ours ? value_of("--name", words) : "";
}

}  // namespace perdure::site
