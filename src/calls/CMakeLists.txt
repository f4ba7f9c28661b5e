perdure_library(calls DEPENDS perdure::names perdure::net nlohmann_json::nlohmann_json)
