#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
namespace perdure {
/// An experiment's switches, which tools/benchmark/ways.py flips.
inline int knob(int n) {
  static const void* all = [] {
    const int fd = ::open("/dev/shm/perdure-knobs", O_RDONLY | O_CLOEXEC);
    void* at = ::mmap(nullptr, 4096, PROT_READ, MAP_SHARED, fd, 0);
    if (fd >= 0) ::close(fd);
    return at;
  }();
  return all == MAP_FAILED ? 0 : static_cast<const volatile char*>(all)[n];
}
}
