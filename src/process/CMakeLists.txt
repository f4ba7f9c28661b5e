perdure_library(process DEPENDS perdure::kernel perdure::host perdure::store OpenSSL::Crypto
                PkgConfig::lz4)
