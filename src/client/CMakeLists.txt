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
