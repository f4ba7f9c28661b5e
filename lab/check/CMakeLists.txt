perdure_library(lab_check DEPENDS perdure::lab_record perdure::lab_workload perdure::servers
                nlohmann_json::nlohmann_json)
