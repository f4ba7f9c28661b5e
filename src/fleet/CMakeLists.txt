perdure_library(fleet DEPENDS perdure::process perdure::remote)
