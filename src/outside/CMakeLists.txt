perdure_library(outside DEPENDS perdure::calls perdure::image)
