perdure_tests(serving DEPENDS perdure::serving)
