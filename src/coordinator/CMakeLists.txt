perdure_library(coordinator DEPENDS perdure::control perdure::store)
