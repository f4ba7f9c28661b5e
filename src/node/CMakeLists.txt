perdure_library(node DEPENDS perdure::fleet perdure::hosting perdure::process perdure::remote)
