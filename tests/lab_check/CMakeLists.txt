perdure_tests(lab_check DEPENDS perdure::lab_check)
