perdure_tests(store DEPENDS perdure::coordinator perdure::store perdure::sim perdure::net)
