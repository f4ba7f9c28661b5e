perdure_library(host DEPENDS perdure::calls perdure::base)
