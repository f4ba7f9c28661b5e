perdure_library(backup DEPENDS perdure::kit perdure::serving perdure::site)
