#pragma once

#include <functional>
#include <memory>
#include <string>

#include "kit/server.h"

namespace perdure::servers {

inline constexpr std::size_t proxy_sessions_max = 4096;

/// A server before the PostgreSQL at `url`. That and `site_id` are asked on any thread at each
/// connection. Its folder holds only the kit's own tables.
Result<kit::Program> open_proxy(const Path& folder, std::function<Result<std::string>()> url,
                                std::function<std::string()> site_id);

Result<> check_proxy_url(const std::string& url);

}  // namespace perdure::servers
