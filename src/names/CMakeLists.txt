perdure_library(names DEPENDS perdure::io)
