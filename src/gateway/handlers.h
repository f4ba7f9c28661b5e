#pragma once

#include "gateway/request.h"

/// One for each route. It fails at once, or else has the request answered sooner or later.
namespace perdure::gateway {

Result<> post_job(const RequestPtr& request);
Result<> post_batch(const RequestPtr& request);
Result<> get_job(const RequestPtr& request);
Result<> get_queue(const RequestPtr& request);

Result<> get_account(const RequestPtr& request);
Result<> post_transfer(const RequestPtr& request);

Result<> get_file(const RequestPtr& request);

}  // namespace perdure::gateway
