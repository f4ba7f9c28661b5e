perdure_library(lab_plan DEPENDS perdure::base tomlplusplus::tomlplusplus)
target_include_directories(perdure_lab_plan PUBLIC ${PROJECT_SOURCE_DIR})

# The reference workload is compiled in, because it supplies whatever another file leaves out.
set(reference ${PROJECT_SOURCE_DIR}/workloads/fenwick.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${reference})
file(READ ${reference} text)
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/lab/plan/reference.inc
     CONTENT "R\"toml(@text@)toml\"\n" @ONLY)
