perdure_tests(lab_scenario DEPENDS perdure::lab_scenario)
target_compile_definitions(lab_scenario_test
                           PRIVATE FAULTS="${PROJECT_SOURCE_DIR}/workloads/faults.toml")
