#pragma once

#include "files/file.h"
#include "guest/memory/memory.h"
#include "kernel/syscall.h"

/// Mappings that show a file as it was when they were made.
namespace perdure::kernel {

class Space;
class System;

/// For MAP_SHARED, which must show later writes: ENODEV unless the file is one that gets none.
Result<> check_unchanging(const Syscall& call, const files::File& file);

/// mmap(2) of a file that is not pinned, and whose pages cannot be shared for writing. It may
/// block.
Reply map_as_it_is(const Syscall& call, const guest::Mapping& mapping, const files::FileRef& file,
                   bool is_shared);
/// Ends the shared mappings of files that have changed, and lets go of unmapped snapshots.
void tidy_snapshots(System& system);

/// For a private mapping that has just been made at `start`: has the pages after its file's last
/// bytes raise SIGBUS.
Result<> end_mapping(const Syscall& call, const guest::Mapping& mapping, Address start,
                     std::uint64_t file_bytes);
/// For a mapping of a file from `offset` on, once it has all its bytes: has its rdrand and rdseed
/// trap, if it is code.
Result<> trap_random_draws(const Syscall& call, Space& space, guest::Range range,
                           std::uint64_t offset, guest::CodeRole role);
/// Makes each shared mapping of a file end where the file does, in all of the image.
void follow_file_ends(const Syscall& call);
void follow_file_ends(const Syscall& call, Space& space, guest::Range range);
/// Undoes that for some pages, so that they are one region again.
void lift_file_ends(const Syscall& call, guest::Range range);

}  // namespace perdure::kernel
