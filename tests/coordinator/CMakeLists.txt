perdure_tests(coordinator DEPENDS perdure::coordinator perdure::sim)
