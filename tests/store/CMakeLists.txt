perdure_tests(store DEPENDS perdure::store perdure::sim perdure::net)
