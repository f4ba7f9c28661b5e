# build/tests/check/libcheck_calls.so, through which the traced relays make C++ calls.
add_library(check_calls MODULE traced/client/calls.cc)
target_link_libraries(check_calls PRIVATE perdure::client)
set_target_properties(check_calls PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
