# libperdure.a, which durable programs link. It depends on nothing, not even libc.
add_library(perdure_client STATIC client.c)
add_library(perdure::client ALIAS perdure_client)
set_target_properties(perdure_client PROPERTIES OUTPUT_NAME perdure POSITION_INDEPENDENT_CODE ON
                      ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
target_compile_options(perdure_client PRIVATE -fno-stack-protector)
target_include_directories(perdure_client PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
# Whatever links this runs under the stub, where no sanitizer can.
target_compile_options(perdure_client PUBLIC $<BUILD_INTERFACE:-fno-sanitize=all>)
target_link_options(perdure_client PUBLIC $<BUILD_INTERFACE:-fno-sanitize=all>)

# libperdure.so, for languages that load it as they run. It has no version in its name, since the
# system calls behind it never change.
add_library(perdure_shared SHARED client.c)
set_target_properties(perdure_shared PROPERTIES OUTPUT_NAME perdure
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
target_include_directories(perdure_shared PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_compile_options(perdure_shared PRIVATE -fno-sanitize=all)
target_link_options(perdure_shared PRIVATE -fno-sanitize=all)
