#pragma once

#include "servers/proxy/traits.h"

namespace perdure::servers::proxy {

/// Adds which tables the SQL writes, and whether it reads any. In doubt it finds too much.
void read_data_flow(Tokens tokens, Traits& traits);

}  // namespace perdure::servers::proxy
