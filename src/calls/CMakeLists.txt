perdure_library(calls DEPENDS perdure::io)
