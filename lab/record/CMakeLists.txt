perdure_library(lab_record DEPENDS perdure::base perdure::lab_workload nlohmann_json::nlohmann_json)
