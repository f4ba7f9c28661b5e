perdure_tests(guest DEPENDS perdure::guest)

# One program, linked in each of the ways that the loader must handle.
function(guest_subject kind)
  set(target guest_subject_${kind})
  add_executable(${target} programs/subject.c)
  target_compile_options(${target} PRIVATE -O2 -fPIE -mavx2 -mfma -fno-sanitize=all)
  target_link_options(${target} PRIVATE -fno-sanitize=all ${ARGN})
  set_target_properties(${target} PROPERTIES OUTPUT_NAME ${kind} RUNTIME_OUTPUT_DIRECTORY
                                             ${CMAKE_CURRENT_BINARY_DIR}/subjects)
  add_dependencies(guest_test ${target})
endfunction()
guest_subject(static -static)
guest_subject(static_pie -static-pie)
guest_subject(dynamic -no-pie)
guest_subject(dynamic_pie -pie)
target_compile_definitions(guest_test PRIVATE SUBJECTS="${CMAKE_CURRENT_BINARY_DIR}/subjects")

# Those that do not ask for a quick path also pass where the host has none.
add_test(NAME LesserHost.AddressSpaces
         COMMAND ${PROJECT_SOURCE_DIR}/tools/confined ${CMAKE_CURRENT_SOURCE_DIR}/lesser_host.json
                 $<TARGET_FILE:guest_test>
                 --gtest_filter=AddressSpaceTest.*:MemoryTest.*:ModelTest.Random*:*.AFork*-*.Cpuid*:*HugeReservation*)
set_tests_properties(LesserHost.AddressSpaces PROPERTIES TIMEOUT 600)
