perdure_library(node DEPENDS perdure::process perdure::remote perdure::volumes)
