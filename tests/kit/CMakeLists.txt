add_executable(kit_bench bench/main.cc)
set_target_properties(kit_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(kit_bench PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(kit_bench PRIVATE perdure::servers)
