perdure_tests(liveness DEPENDS perdure::liveness)
