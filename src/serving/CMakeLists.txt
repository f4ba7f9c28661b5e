perdure_library(serving DEPENDS perdure::hosting perdure::site CLI11::CLI11)
