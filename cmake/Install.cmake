# `cmake --install build --prefix DIR`: the commands, and the library that durable programs link.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
set(config_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Perdure)

install(TARGETS perdure perdure-planner)
install(DIRECTORY include/perdure TYPE INCLUDE)
install(DIRECTORY ${PROJECT_BINARY_DIR}/python/perdure DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)

set_target_properties(perdure_client PROPERTIES EXPORT_NAME client)
install(TARGETS perdure_client EXPORT Perdure INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT Perdure NAMESPACE perdure:: FILE PerdureConfig.cmake DESTINATION ${config_folder})
write_basic_package_version_file(PerdureConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/PerdureConfigVersion.cmake DESTINATION ${config_folder})

# Its paths are relative to itself, so that --prefix may differ from the configured prefix.
file(RELATIVE_PATH to_headers ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
file(GENERATE OUTPUT perdure.pc CONTENT "Name: Perdure
Description: Queues, ledgers, leases and journals for durable programs
Version: ${PROJECT_VERSION}
Cflags: -I\${pcfiledir}/${to_headers}
Libs: -L\${pcfiledir}/.. -lperdure
")
install(FILES ${PROJECT_BINARY_DIR}/perdure.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
