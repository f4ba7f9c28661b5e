perdure_library(files DEPENDS perdure::host perdure::outside perdure::base OpenSSL::Crypto)
