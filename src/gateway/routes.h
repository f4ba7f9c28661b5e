#pragma once

#include "gateway/request.h"

namespace perdure::gateway {

/// Checks the request's token and limits before it reads the body, and then has it answered.
void serve(Facilities& facilities, const std::shared_ptr<web::Exchange>& exchange);

}  // namespace perdure::gateway
