perdure_tests(lab_workload DEPENDS perdure::lab_workload perdure::base PkgConfig::lz4)
