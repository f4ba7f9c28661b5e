#include "site/standard_streams.h"

#include <fcntl.h>
#include <unistd.h>

#include <initializer_list>

namespace perdure::site {

void fill_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) >= 0) continue;
    ::open("/dev/null", stream == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

}  // namespace perdure::site
