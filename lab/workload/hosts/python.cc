#include <unistd.h>

#include <fstream>
#include <vector>

#include "lab/workload/hosts/hosts.h"

asm(".pushsection .rodata\n"
    "planner_module: .incbin \"" MODULE_PATH
    "\"\n"
    "planner_script: .incbin \"" SCRIPT_PATH
    "\"\n"
    ".byte 0\n"
    ".popsection");
extern "C" const char planner_module[], planner_script[];

namespace perdure::lab::planner {

void become_python(std::span<char*> words) {
  // /tmp is the process's own.
  constexpr const char* module = "/tmp/planner.so";
  const auto size = reinterpret_cast<std::intptr_t>(planner_script) -
                    reinterpret_cast<std::intptr_t>(planner_module);
  if (!std::ofstream(module).write(planner_module, size).flush()) give_up("cannot write to /tmp");

  std::vector<const char*> command{"/usr/bin/python3", "-I", "-c", planner_script, module};
  command.insert(command.end(), words.begin(), words.end());
  command.push_back(nullptr);
  ::execv(command.front(), const_cast<char**>(command.data()));
  give_up("cannot run /usr/bin/python3");
}

}  // namespace perdure::lab::planner
