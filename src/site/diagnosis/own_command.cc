#include "site/diagnosis/own_command.h"

#include <linux/close_range.h>
#include <unistd.h>

#include <csignal>

#include "base/file.h"

namespace perdure::site {

OwnCommand::OwnCommand() : words_(read_file("/proc/self/cmdline").value_or("")) {
  for (std::size_t start = 0; start < words_.size(); start = words_.find('\0', start) + 1) {
    arguments_.push_back(&words_[start]);
    if (words_.find('\0', start) == std::string::npos) break;
  }
  arguments_.push_back(nullptr);
  std::error_code ignored;
  program_ = std::filesystem::read_symlink("/proc/self/exe", ignored);
  folder_ = std::filesystem::current_path(ignored);
}

void OwnCommand::run_again() const {
  if (words_.empty()) return;
  std::ignore = ::chdir(folder_.c_str());
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  const sigset_t none{};
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  // By its path, since that gives the process its name.
  ::execv(program_.c_str(), arguments_.data());
}

}  // namespace perdure::site
