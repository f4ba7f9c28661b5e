perdure_library(gateway DEPENDS perdure::control perdure::metrics perdure::outside perdure::web)
