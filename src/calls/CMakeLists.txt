perdure_library(calls DEPENDS perdure::names)
