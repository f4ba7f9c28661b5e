perdure_library(remote DEPENDS perdure::outside)
