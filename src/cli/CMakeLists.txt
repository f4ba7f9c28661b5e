perdure_library(cli EXCLUDE "/main\\.cc$" DEPENDS
  CLI11::CLI11
  perdure::backup
  perdure::coredump
  perdure::dashboard
  perdure::gateway
  perdure::node
  perdure::servers
  perdure::serving
)
# As in site/CMakeLists.txt.
set_source_files_properties(fleets/fleet_file.cc PROPERTIES COMPILE_DEFINITIONS TOML_EXCEPTIONS=0)

add_executable(perdure main.cc)
target_link_libraries(perdure PRIVATE perdure::cli)
# A node mixes small, short-lived messages with blobs that other threads free. glibc's allocator
# spent a seventh of its CPU on that. A sanitizer brings its own.
if(NOT PERDURE_SANITIZE)
  target_link_libraries(perdure PRIVATE ${jemalloc})
endif()
