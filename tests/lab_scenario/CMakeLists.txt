perdure_tests(lab_scenario DEPENDS perdure::lab_scenario)
