perdure_tests(volumes DEPENDS perdure::volumes perdure::sim)
