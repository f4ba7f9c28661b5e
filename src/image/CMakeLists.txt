perdure_library(image DEPENDS perdure::base)
