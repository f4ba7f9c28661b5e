perdure_tests(sync_points DEPENDS kit_test_support perdure::process)
