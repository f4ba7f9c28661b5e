perdure_library(lab_scenario DEPENDS perdure::lab_databases perdure::lab_plan perdure::lab_rig
                perdure::lab_record perdure::lab_workload perdure::kit)
