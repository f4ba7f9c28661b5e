perdure_tests(gateway DEPENDS perdure::gateway perdure::sim)
