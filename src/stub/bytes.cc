// A compiler may call these even in a program that has no C library.

#include <cstddef>

extern "C" void* memcpy(void* to, const void* from, std::size_t size) noexcept {
  void* next = to;
  asm volatile("rep movsb" : "+D"(next), "+S"(from), "+c"(size) : : "memory");
  return to;
}

extern "C" void* memset(void* to, int byte, std::size_t size) noexcept {
  void* next = to;
  asm volatile("rep stosb" : "+D"(next), "+c"(size) : "a"(byte) : "memory");
  return to;
}
