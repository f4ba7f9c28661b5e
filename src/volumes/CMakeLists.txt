perdure_library(volumes DEPENDS perdure::names perdure::store)
