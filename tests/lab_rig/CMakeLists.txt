perdure_tests(lab_rig DEPENDS perdure::lab_rig)
target_compile_definitions(lab_rig_test PRIVATE PROGRAMS="$<TARGET_FILE_DIR:perdure-lab-keeper>")
add_dependencies(lab_rig_test perdure-lab-keeper)
