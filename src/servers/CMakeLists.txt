# Each folder here is one kind of server, built on the kit. libpg_query has a copy of xxHash, so the
# real one comes first.
perdure_library(servers DEPENDS perdure::kit nlohmann_json::nlohmann_json
                ${xxhash_LINK_LIBRARIES} ${pg_query})
target_include_directories(perdure_servers SYSTEM PUBLIC ${libpq_headers})
