#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <vector>

#include "lab/workload/hosts/hosts.h"

asm(".pushsection .rodata\n"
    "planner_module: .incbin \"" MODULE_PATH
    "\"\n"
    "planner_script: .incbin \"" SCRIPT_PATH
    "\"\n"
    ".byte 0\n"
    "solver_script: .incbin \"" SOLVER_PATH
    "\"\n"
    ".byte 0\n"
    ".popsection");
extern "C" const char planner_module[], planner_script[], solver_script[];

namespace perdure::lab::planner {
namespace {

[[noreturn]] void become(const std::string& python, const char* script, std::span<char*> words) {
  // /tmp is the process's own.
  constexpr const char* module = "/tmp/planner.so";
  const auto size = reinterpret_cast<std::intptr_t>(planner_script) -
                    reinterpret_cast<std::intptr_t>(planner_module);
  if (!std::ofstream(module).write(planner_module, size).flush()) give_up("cannot write to /tmp");

  std::vector<const char*> command{python.c_str(), "-I", "-c", script, module};
  command.insert(command.end(), words.begin(), words.end());
  command.push_back(nullptr);
  ::execv(command.front(), const_cast<char**>(command.data()));
  give_up("cannot run " + python);
}

}  // namespace

void become_python(std::span<char*> words) { become("/usr/bin/python3", planner_script, words); }

void become_solver(std::span<char*> words) {
  const char* solvers = std::getenv("SOLVERS");
  if (solvers == nullptr) give_up("SOLVERS is not set");
  become(std::string(solvers) + "/bin/python3", solver_script, words);
}

}  // namespace perdure::lab::planner
