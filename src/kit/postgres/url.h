#pragma once

#include <string>

#include "base/result.h"

namespace perdure::kit::postgres {

/// Fails as a connection would for the URL's form, or for exposing its password.
Result<> check_url(const std::string& url);

}  // namespace perdure::kit::postgres
