#pragma once

#include "kernel/table.h"

namespace perdure::kernel {

// One for each part of the file family.
void add_file_attribute_calls(Table& table);
void add_file_descriptor_calls(Table& table);
void add_file_name_calls(Table& table);
void add_file_status_calls(Table& table);
void add_file_transfer_calls(Table& table);

}  // namespace perdure::kernel
