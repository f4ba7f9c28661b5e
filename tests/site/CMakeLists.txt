perdure_tests(site DEPENDS perdure::site)
