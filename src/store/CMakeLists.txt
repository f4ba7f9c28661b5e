perdure_library(store DEPENDS perdure::io perdure::liveness)
