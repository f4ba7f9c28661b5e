#pragma once

#include <functional>
#include <string>

#include "cli/clients/connection.h"

namespace perdure::cli {

/// Takes the oldest message, writes what `format` makes of it to standard output, and only then
/// removes it. However the command ends before that, the message returns. EAGAIN if there is none.
Result<> dequeue(Connection& server, HandleId queue,
                 const std::function<std::string(const calls::Outcome&)>& format);

}  // namespace perdure::cli
