perdure_library(calls DEPENDS perdure::names perdure::net)
