# One test for each search in models/checks.toml.
set(models ${PROJECT_SOURCE_DIR}/models)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${models}/checks.toml)
execute_process(COMMAND ${models}/check.py --list OUTPUT_VARIABLE searches
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
string(REPLACE "\n" ";" searches ${searches})
foreach(search IN LISTS searches)
  add_test(NAME models.${search} COMMAND ${models}/check.py ${search})
  set_tests_properties(models.${search} PROPERTIES LABELS models TIMEOUT 600)
endforeach()
