perdure_tests(host DEPENDS perdure::host)
