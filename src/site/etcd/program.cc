#include "site/etcd/program.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <sstream>
#include <utility>
#include <vector>

#include "base/file.h"
#include "site/lifecycle/launch.h"

namespace perdure::site {

std::vector<std::string> environment_for_etcd() {
  std::vector<std::string> kept{"GOMAXPROCS=1"};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    const std::string_view name = variable.substr(0, variable.find('='));
    if (!name.starts_with("ETCD_") && name != "GOMAXPROCS" && !name.ends_with("_PROXY") &&
        !name.ends_with("_proxy")) {
      kept.emplace_back(variable);
    }
  }
  return kept;
}

std::string ask_etcd_version() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return "";
  const Fd heard(ends[0]);
  Fd said(ends[1]);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, said.get(), STDOUT_FILENO);
  std::vector<std::string> words{"etcd", "--version"};
  std::vector<std::string> environment = environment_for_etcd();
  pid_t pid = 0;
  const int error = ::posix_spawnp(&pid, "etcd", &actions, nullptr, as_arguments(words).data(),
                                   as_arguments(environment).data());
  ::posix_spawn_file_actions_destroy(&actions);
  said = {};
  if (error != 0) return "";
  std::string text = read_all(heard.get()).value_or("");
  TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
  return text;
}

std::string san_option_for(std::string_view version_text) {
  std::istringstream text{std::string(version_text)};
  std::string label;
  std::pair<int, int> version;
  char dot = 0;
  text >> label >> label >> version.first >> dot >> version.second;
  return version >= std::pair(3, 6) ? "--peer-skip-client-san-verification"
                                    : "--experimental-peer-skip-client-san-verification";
}

}  // namespace perdure::site
