#pragma once

namespace perdure::guest {

/// What this kernel and CPU may lack. Each is found by trying it, and has a slower stand-in.
struct HostFeatures {
  [[nodiscard]] static const HostFeatures& get();

  /// Asynchronous write protection and PAGEMAP_SCAN, from Linux 6.7. Without them no page may be
  /// write-protected, and PageHashes finds what has changed.
  bool tracks_writes = false;
  /// Without it, each cpuid is patched (cpuid_sites.h).
  bool traps_cpuid = false;
  /// A seccomp listener says that its process has died before that is reaped, from Linux 6.11.
  /// Without that, a Doorbell has a pidfd too.
  bool listener_tells_of_death = false;
  /// It can wake a stub on the node's own CPU, from Linux 6.6.
  bool listener_wakes_quickly = false;
};

}  // namespace perdure::guest
