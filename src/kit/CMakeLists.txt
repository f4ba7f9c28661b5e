perdure_library(kit DEPENDS perdure::calls SQLite::SQLite3 OpenSSL::Crypto)
