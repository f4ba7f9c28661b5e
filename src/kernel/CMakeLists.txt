perdure_library(kernel DEPENDS perdure::files perdure::guest perdure::outside perdure::io
                               perdure::base PkgConfig::seccomp)
