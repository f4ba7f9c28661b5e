# These cases run only under Perdure, so tests/e2e/test_wrappers.py starts them, not CTest.
add_executable(wrapper_cases cases.cc)
set_target_properties(wrapper_cases PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(wrapper_cases PRIVATE perdure::client GTest::gtest_main)
