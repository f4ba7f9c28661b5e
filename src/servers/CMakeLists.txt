# Each folder here is one kind of server, built on the kit.
perdure_library(servers DEPENDS perdure::kit nlohmann_json::nlohmann_json)
