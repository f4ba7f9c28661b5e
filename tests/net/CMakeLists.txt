perdure_tests(net DEPENDS perdure::net)
