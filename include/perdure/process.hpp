// The process itself: its status, and upgrades.
#pragma once

#include <cstdio>
#include <iostream>

#include "perdure/error.hpp"
#include "perdure/perdure.h"

#ifdef __GLIBC__
#include <stdio_ext.h>
#endif

namespace perdure {
inline namespace v1 {
namespace detail {

#ifdef __GLIBC__
// glibc exports its list of open streams, but no header declares it.
void lock_streams() __asm__("_IO_list_lock");
void unlock_streams() __asm__("_IO_list_unlock");
void* first_stream() __asm__("_IO_iter_begin");
void* next_stream(void* place) __asm__("_IO_iter_next");
std::FILE* stream_at(void* place) __asm__("_IO_iter_file");

/// fflush(nullptr) would wait for the lock of each stream that another thread is reading.
inline void flush_stdio() {
  lock_streams();
  for (void* place = first_stream(); place != nullptr; place = next_stream(place)) {
    if (::__fpending(stream_at(place)) > 0) std::fflush(stream_at(place));
  }
  unlock_streams();
}
#else
inline void flush_stdio() { std::fflush(nullptr); }
#endif

template <typename Stream>
void flush_buffer_of(Stream& stream) {
  if (stream.rdbuf() != nullptr) stream.rdbuf()->pubsync();
}

}  // namespace detail

/// How long the process has run, how often it has been resumed, and how long it has been away.
inline Expected<perdure_status> status() {
  perdure_status now{};
  if (const int error = perdure_get_status(&now); error < 0) return detail::failure(-error);
  return now;
}

/// Says that another program could take this one's place here. If `perdure upgrade` has asked for
/// that, this never returns, and no destructor runs. It first flushes stdio and the standard
/// streams, but no std::ofstream. Outside Perdure it does nothing more.
inline void upgrade_point() {
  for (std::ostream* stream : {&std::cout, &std::clog}) detail::flush_buffer_of(*stream);
  for (std::wostream* stream : {&std::wcout, &std::wclog}) detail::flush_buffer_of(*stream);
  detail::flush_stdio();
  perdure_upgrade_point();
}

/// Whether an upgrade waits for an upgrade point: for a program that has to get ready for one.
[[nodiscard]] inline bool upgrade_wanted() { return perdure_upgrade_wanted() > 0; }

}  // namespace v1
}  // namespace perdure
