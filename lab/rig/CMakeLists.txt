perdure_library(lab_rig DEPENDS perdure::base EXCLUDE /keeper/)
target_include_directories(perdure_lab_rig PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(perdure-lab-keeper keeper/main.cc)
target_link_libraries(perdure-lab-keeper PRIVATE perdure::lab_rig)
