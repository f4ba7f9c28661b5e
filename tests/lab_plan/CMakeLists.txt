perdure_tests(lab_plan DEPENDS perdure::lab_plan)
