perdure_tests(storage DEPENDS perdure::servers)
