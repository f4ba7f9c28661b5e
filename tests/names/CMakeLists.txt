perdure_tests(names DEPENDS perdure::names perdure::sim)
