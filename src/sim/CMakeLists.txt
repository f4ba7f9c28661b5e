perdure_library(sim DEPENDS perdure::io)
