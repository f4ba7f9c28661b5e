# Header-only xxHash and fmt let the planner be a small static program.
perdure_library(lab_workload EXCLUDE "/workload/(planner|hosts)/" DEPENDS fmt::fmt-header-only)
target_include_directories(perdure_lab_workload PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(perdure_lab_workload PRIVATE XXH_INLINE_ALL)
target_compile_options(perdure_lab_workload PRIVATE -fno-sanitize=all)

file(GLOB planner_sources CONFIGURE_DEPENDS planner/*.cc)
add_library(lab_planner STATIC ${planner_sources})
target_compile_definitions(lab_planner PUBLIC XXH_INLINE_ALL)
target_link_libraries(lab_planner PUBLIC perdure::lab_workload perdure::client)
set_target_properties(perdure_lab_workload lab_planner PROPERTIES POSITION_INDEPENDENT_CODE ON)

# The program carries this library and the scripts that load it, so that nodes need only Python.
add_library(lab_planner_module MODULE hosts/module.cc)
target_link_libraries(lab_planner_module PRIVATE lab_planner)
target_link_options(lab_planner_module PRIVATE -s)
set(module ${CMAKE_CURRENT_BINARY_DIR}/liblab_planner_module.so)
set(script ${CMAKE_CURRENT_SOURCE_DIR}/hosts/planner.py)
set(solver ${CMAKE_CURRENT_SOURCE_DIR}/hosts/solver.py)
set_source_files_properties(
  hosts/python.cc PROPERTIES OBJECT_DEPENDS "${module};${script};${solver}" COMPILE_DEFINITIONS
  "MODULE_PATH=\"${module}\";SCRIPT_PATH=\"${script}\";SOLVER_PATH=\"${solver}\"")

add_executable(perdure-lab-planner hosts/main.cc hosts/python.cc hosts/threaded.cc)
add_dependencies(perdure-lab-planner lab_planner_module)
target_link_libraries(perdure-lab-planner PRIVATE lab_planner -static)
