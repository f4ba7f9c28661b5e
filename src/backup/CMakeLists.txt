perdure_library(backup DEPENDS perdure::kit perdure::site)
