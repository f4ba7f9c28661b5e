perdure_tests(lab_record DEPENDS perdure::lab_check)
