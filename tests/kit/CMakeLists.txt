# An object library, so that its system calls take the place of the C library's.
add_library(kit_test_support OBJECT support/fake_disk.cc support/world.cc)
target_include_directories(kit_test_support PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(kit_test_support PUBLIC perdure::servers perdure::sim GTest::gmock)

perdure_tests(kit DEPENDS kit_test_support)

add_executable(kit_bench bench/main.cc)
set_target_properties(kit_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(kit_bench PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(kit_bench PRIVATE perdure::servers)
