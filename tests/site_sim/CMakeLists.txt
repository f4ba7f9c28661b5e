file(GLOB model CONFIGURE_DEPENDS model/*.cc)
add_library(site_model STATIC ${model})
target_include_directories(site_model PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(site_model PUBLIC perdure::lab_check perdure::lab_scenario perdure::kit
                                        perdure::process perdure::serving perdure::sim)

perdure_tests(site_sim DEPENDS site_model)

add_executable(site_bench bench/main.cc)
set_target_properties(site_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(site_bench PRIVATE site_model CLI11::CLI11 ${jemalloc})
