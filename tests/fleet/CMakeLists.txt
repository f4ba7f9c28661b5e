perdure_tests(fleet DEPENDS perdure::fleet)
