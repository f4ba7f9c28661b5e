perdure_library(base DEPENDS fmt::fmt spdlog::spdlog protobuf::libprotobuf-lite PkgConfig::xxhash
                Threads::Threads)
