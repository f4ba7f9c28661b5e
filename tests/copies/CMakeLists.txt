perdure_tests(copies DEPENDS kit_test_support perdure::backup)
