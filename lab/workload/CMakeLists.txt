# Header-only xxHash and fmt let the planner be a small static program.
perdure_library(lab_workload EXCLUDE "/workload/planner/" DEPENDS fmt::fmt-header-only)
target_include_directories(perdure_lab_workload PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(perdure_lab_workload PRIVATE XXH_INLINE_ALL)

file(GLOB planner_sources CONFIGURE_DEPENDS planner/*.cc)
add_executable(perdure-lab-planner ${planner_sources})
target_compile_definitions(perdure-lab-planner PRIVATE XXH_INLINE_ALL)
target_link_libraries(perdure-lab-planner PRIVATE perdure::lab_workload perdure::client -static)
