perdure_tests(control DEPENDS perdure::site)
add_dependencies(control_test perdure)
target_compile_definitions(control_test PRIVATE PERDURE_BINARY="$<TARGET_FILE:perdure>")
