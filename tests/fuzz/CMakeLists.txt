# An object library, so that no target's registration is left out of a program.
file(GLOB sources CONFIGURE_DEPENDS targets/*.cc)
set(planner ${PROJECT_SOURCE_DIR}/examples/planner)
add_library(fuzz_targets OBJECT ${sources} ${planner}/instance.cc ${planner}/vrp_file.cc)
target_compile_definitions(fuzz_targets PRIVATE SOURCE_ROOT="${PROJECT_SOURCE_DIR}")
target_link_libraries(fuzz_targets PUBLIC kit_test_support perdure::lab_plan perdure::process
                      perdure::site)

perdure_tests(fuzz DEPENDS fuzz_targets kit_test_support)

if(PERDURE_LIBFUZZER)
  add_executable(fuzzer libfuzzer/main.cc)
  set_target_properties(fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(fuzzer PRIVATE fuzz_targets kit_test_support -fsanitize=fuzzer)
endif()
