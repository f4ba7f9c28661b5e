#include "kernel/syscalls/families.h"
#include "kernel/syscalls/files/calls.h"

namespace perdure::kernel {

void add_file_calls(Table& table) {
  add_file_attribute_calls(table);
  add_file_descriptor_calls(table);
  add_file_name_calls(table);
  add_file_status_calls(table);
  add_file_transfer_calls(table);
}

}  // namespace perdure::kernel
