perdure_library(base DEPENDS fmt::fmt spdlog::spdlog protobuf::libprotobuf-lite PkgConfig::xxhash
                OpenSSL::Crypto Threads::Threads)
set_source_files_properties(version.cc PROPERTIES
                            COMPILE_DEFINITIONS PERDURE_VERSION="${PROJECT_VERSION}")
set_source_files_properties(bulk_hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
