# perdure_library(NAME [DEPENDS target...] [EXCLUDE regex])
#
# Makes perdure::NAME from every .cc and .proto file in this folder and below, and in
# src/legacy/NAME. Headers, generated ones too, are included by their path from src/. DEPENDS is the
# folder's place in the architecture.
function(perdure_library name)
  cmake_parse_arguments(arg "" "EXCLUDE" "DEPENDS" ${ARGN})
  set(root ${PROJECT_SOURCE_DIR}/src)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc ${root}/legacy/${name}/*.cc)
  if(arg_EXCLUDE)
    list(FILTER sources EXCLUDE REGEX ${arg_EXCLUDE})
  endif()
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated})
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${root} *.proto
       ${root}/legacy/${name}/*.proto)
  foreach(schema IN LISTS schemas)
    string(REGEX REPLACE "proto$" "pb" stem ${generated}/${schema})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${root} --cpp_out=lite:${generated} ${root}/${schema}
      DEPENDS ${root}/${schema})
    list(APPEND sources ${stem}.cc ${stem}.h)
  endforeach()

  if(sources)
    add_library(perdure_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(perdure_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  add_library(perdure::${name} ALIAS perdure_${name})
  target_include_directories(perdure_${name} ${scope} ${root} ${PROJECT_SOURCE_DIR}/include
                             ${generated})
  target_link_libraries(perdure_${name} ${scope} ${arg_DEPENDS})
endfunction()

# perdure_tests(NAME DEPENDS target...)
#
# Makes one GoogleTest program, NAME_test, from the .cc files in this folder.
function(perdure_tests name)
  cmake_parse_arguments(arg "" "" "DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${arg_DEPENDS} GTest::gmock GTest::gtest_main)
  # CTest puts this before the program. TEST_LAUNCHER would need CMake 3.29.
  set_target_properties(${name}_test PROPERTIES CROSSCOMPILING_EMULATOR
                                                ${PROJECT_SOURCE_DIR}/tests/own_network.py)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
endfunction()
