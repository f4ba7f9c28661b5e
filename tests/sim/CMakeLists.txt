perdure_tests(sim DEPENDS perdure::sim)
