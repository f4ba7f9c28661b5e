perdure_tests(node DEPENDS perdure::node perdure::sim)
