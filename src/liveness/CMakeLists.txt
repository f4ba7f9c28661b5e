perdure_library(liveness DEPENDS perdure::base)
