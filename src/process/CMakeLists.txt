perdure_library(process DEPENDS perdure::kernel perdure::host perdure::metrics perdure::net
                perdure::store OpenSSL::Crypto PkgConfig::lz4 PkgConfig::zstd)
