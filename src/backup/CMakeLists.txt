perdure_library(backup DEPENDS perdure::fleet perdure::kit perdure::serving perdure::site)
