perdure_library(files DEPENDS perdure::host perdure::image perdure::outside perdure::base OpenSSL::Crypto)
