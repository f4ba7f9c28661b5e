#include "base/random.h"

#include <sys/random.h>

#include <cerrno>

#include "base/invariant.h"

namespace perdure {

std::string random_bytes(std::size_t count) {
  std::string bytes(count, '\0');
  for (std::size_t filled = 0; filled < count;) {
    const ssize_t got = ::getrandom(bytes.data() + filled, count - filled, 0);
    INVARIANT(got > 0 || errno == EINTR);
    if (got > 0) filled += got;
  }
  return bytes;
}

}  // namespace perdure
