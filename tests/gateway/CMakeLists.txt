perdure_tests(gateway DEPENDS perdure::gateway kit_test_support)
