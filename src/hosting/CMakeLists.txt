perdure_library(hosting DEPENDS perdure::kit perdure::volumes)
