perdure_library(control DEPENDS perdure::net OpenSSL::Crypto nlohmann_json::nlohmann_json)
