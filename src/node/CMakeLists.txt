perdure_library(node DEPENDS perdure::hosting perdure::process perdure::remote)
