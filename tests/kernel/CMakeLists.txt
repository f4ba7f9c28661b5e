perdure_tests(kernel DEPENDS perdure::kernel perdure::net)
target_sources(kernel_test PRIVATE ../files/fake_outside.cc ../files/fake_storage.cc)

set(programs_folder ${PROJECT_BINARY_DIR}/tests/kernel_programs)
target_compile_definitions(kernel_test PRIVATE PROGRAMS="${programs_folder}"
                           DOCS="${PROJECT_SOURCE_DIR}/docs"
                           PROGRAM_SOURCES="${CMAKE_CURRENT_SOURCE_DIR}/programs")

# kernel_program(NAME SOURCE [link option...])
function(kernel_program name source)
  add_executable(kernel_program_${name} ${source})
  set_target_properties(kernel_program_${name} PROPERTIES OUTPUT_NAME ${name}
                        RUNTIME_OUTPUT_DIRECTORY ${programs_folder})
  target_compile_definitions(kernel_program_${name} PRIVATE _GNU_SOURCE)
  target_link_libraries(kernel_program_${name} PRIVATE perdure::client Threads::Threads m ${ARGN})
  add_dependencies(kernel_test kernel_program_${name})
endfunction()

file(GLOB sources CONFIGURE_DEPENDS programs/*.c)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  kernel_program(${name} ${source} -static)
endforeach()
kernel_program(hello_dynamic programs/hello.c)
kernel_program(instructions_dynamic programs/instructions.c)

add_test(NAME LesserHost.Programs
         COMMAND ${PROJECT_SOURCE_DIR}/tools/confined ${PROJECT_SOURCE_DIR}/tests/guest/lesser_host.json
                 $<TARGET_FILE:kernel_test> --gtest_filter=Instructions.*:*/memory:*/children:Counters.*)
set_tests_properties(LesserHost.Programs PROPERTIES TIMEOUT 600)
