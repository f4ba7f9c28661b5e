# build/python/perdure is the whole Python package: the sources and a copy of the shared C library.
set(package ${PROJECT_BINARY_DIR}/python/perdure)
file(GLOB sources CONFIGURE_DEPENDS perdure/*.py perdure/py.typed)
foreach(source IN LISTS sources)
  cmake_path(GET source FILENAME name)
  configure_file(${source} ${package}/${name} COPYONLY)
endforeach()

add_custom_command(OUTPUT ${package}/libperdure.so DEPENDS perdure_shared
                   COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:perdure_shared> ${package})
add_custom_target(perdure_python ALL DEPENDS ${package}/libperdure.so)
