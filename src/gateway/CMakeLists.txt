perdure_library(gateway DEPENDS perdure::metrics perdure::remote perdure::web)
