#include "servers/storage/shared/death_stamp.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace perdure::servers::storage {

// Nothing touches the mapping until then, and only its first write sets the time.
DeathStamp::DeathStamp(const Fd& file, std::size_t offset)
    : size_(offset + sizeof(std::uint32_t)),
      mapping_(::mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)) {
  std::size_t length = 0;
  if (mapping_ == MAP_FAILED || ::syscall(SYS_get_robust_list, 0, &earlier_, &length) != 0) return;
  own_.list.next = &own_.list;
  own_.futex_offset = static_cast<long>(offset);
  own_.list_op_pending = static_cast<robust_list*>(mapping_);
  ::syscall(SYS_set_robust_list, &own_, sizeof own_);
}

DeathStamp::~DeathStamp() {
  if (own_.list.next != nullptr) ::syscall(SYS_set_robust_list, earlier_, sizeof own_);
  if (mapping_ != MAP_FAILED) ::munmap(mapping_, size_);
}

}  // namespace perdure::servers::storage
