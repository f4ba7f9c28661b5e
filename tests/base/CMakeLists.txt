perdure_tests(base DEPENDS perdure::base)
