perdure_tests(hosting DEPENDS kit_test_support perdure::hosting)
