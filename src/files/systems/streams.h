#pragma once

#include "files/descriptor_table.h"
#include "files/saving.h"
#include "files/tree/services.h"

namespace perdure::files {

/// Standard input, output and error, as descriptors 0, 1 and 2. They look like pipes.
[[nodiscard]] DescriptorTable open_standard_streams(Services& services);
void add_stream_kinds(Restorer& restorer, Services& services);

/// Appends as much of `bytes` as a stream takes at once, and returns how much that is.
Result<std::size_t> append_to_stream(outside::Outside& outside, std::string_view stream,
                                     std::string_view bytes, bool continues = false);
/// Call it before each piece of a write, so that one huge write cannot outrun the log.
Result<> pace_long_write(outside::Outside& outside, Memo& memo);
/// Blocks until all that has been appended is durable.
Result<> sync_streams(outside::Outside& outside, Memo& memo);

/// outside::standard_output or standard_error, if it is either. Otherwise empty.
[[nodiscard]] std::string_view output_stream_of(const File& file);

}  // namespace perdure::files
