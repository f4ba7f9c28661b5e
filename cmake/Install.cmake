# `cmake --install build --prefix DIR`. The component `main` is the commands, what goes with them and
# the library that durable programs link. `kit` is the library that servers do.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
set(config_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Perdure)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME main)
install(TARGETS perdure perdure-planner)
install(FILES examples/planner/towns.vrp examples/python/courier.py packaging/site.toml
        DESTINATION ${CMAKE_INSTALL_DATADIR}/perdure/examples)
install(DIRECTORY examples/go examples/java examples/node examples/prometheus
        DESTINATION ${CMAKE_INSTALL_DATADIR}/perdure/examples)
install(FILES packaging/seccomp.json DESTINATION ${CMAKE_INSTALL_DATADIR}/perdure)
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/perdure)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/perdure)

add_custom_command(OUTPUT perdure.1.gz DEPENDS perdure COMMAND perdure manual > perdure.1
                   COMMAND gzip -9nf perdure.1)
add_custom_target(man_page ALL DEPENDS perdure.1.gz)
install(FILES ${PROJECT_BINARY_DIR}/perdure.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES packaging/completion/perdure.bash RENAME perdure
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES packaging/completion/_perdure
        DESTINATION ${CMAKE_INSTALL_DATADIR}/zsh/vendor-completions)

foreach(kind node names coordinator etcd gateway storage queue ledger proxy)
  string(REGEX REPLACE "storage|queue|ledger|proxy" "serve \\0" command ${kind})
  set(type exec)
  set(order "")
  set(stop "")
  set(kill "# Only the part gets SIGTERM. Its children are killed once it has gone.
KillMode=mixed")
  if(kind STREQUAL node)
    set(stop "# Checkpoints its processes first.
ExecStop=perdure down --site /etc/perdure/site.toml --only node-%i
# Its loop comes before the machine's other work.
LimitNICE=-15
LimitRTPRIO=2
CPUWeight=1000")
  elseif(kind STREQUAL storage)
    set(type "notify
TimeoutStartSec=infinity")
    set(order "# After a reboot it takes its holders' file locks again before users and their jobs can. They wait
# no longer than this, and a longer start goes on.
Before=systemd-user-sessions.service cron.service crond.service atd.service
JobRunningTimeoutSec=90")
    set(kill "# Its one child keeps the file locks until the next start, or `perdure down --free-locks`.
KillMode=process")
  elseif(kind STREQUAL etcd)
    set(stop "# A member that learns that it was replaced exits with 0, and is then to wait in reserve.
RestartForceExitStatus=0")
  endif()
  configure_file(packaging/systemd/part.service.in systemd/perdure-${kind}@.service @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/systemd/perdure-${kind}@.service
          DESTINATION lib/systemd/system)
endforeach()
install(FILES packaging/systemd/perdure.target DESTINATION lib/systemd/system)
install(FILES packaging/systemd/perdure.service DESTINATION ${CMAKE_INSTALL_DATADIR}/systemd/user)
install(FILES packaging/systemd/sysusers.conf RENAME perdure.conf DESTINATION lib/sysusers.d)

install(DIRECTORY include/perdure TYPE INCLUDE)
install(CODE "set(python_package \"${PROJECT_BINARY_DIR}/python/perdure\")")
install(SCRIPT cmake/InstallPython.cmake)

set_target_properties(perdure_client PROPERTIES EXPORT_NAME client)
install(TARGETS perdure_client EXPORT Perdure INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS perdure_shared)
install(EXPORT Perdure NAMESPACE perdure:: FILE PerdureTargets.cmake DESTINATION ${config_folder})
write_basic_package_version_file(PerdureConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/PerdureConfig.cmake ${PROJECT_BINARY_DIR}/PerdureConfigVersion.cmake
        DESTINATION ${config_folder})

# Its paths are relative to itself, so that --prefix may differ from the configured prefix.
file(RELATIVE_PATH to_headers ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
file(GENERATE OUTPUT perdure.pc CONTENT "libdir=\${pcfiledir}/..
Name: Perdure
Description: Queues, ledgers, leases and journals for durable programs
Version: ${PROJECT_VERSION}
Cflags: -I\${pcfiledir}/${to_headers}
Libs: -L\${libdir} -l:libperdure.a
")
install(FILES ${PROJECT_BINARY_DIR}/perdure.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

# The server kit: one archive of all the folders that a server is made of, and their headers.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME kit)
set(kit_folders base metrics io liveness net web store control names volumes coordinator calls kit
    conformance host image outside remote site serving)
add_library(perdure_server_kit STATIC)
add_library(perdure::server_kit ALIAS perdure_server_kit)
foreach(folder IN LISTS kit_folders)
  target_sources(perdure_server_kit PRIVATE $<TARGET_OBJECTS:perdure_${folder}>)
endforeach()
target_link_libraries(perdure_server_kit PUBLIC perdure::serving perdure::conformance)
set_target_properties(perdure_server_kit PROPERTIES OUTPUT_NAME perdure-kit LINKER_LANGUAGE CXX)
install(TARGETS perdure_server_kit)

set(kit_headers ${CMAKE_INSTALL_INCLUDEDIR}/perdure-kit)
foreach(root ${PROJECT_SOURCE_DIR}/src ${PROJECT_BINARY_DIR}/generated)
  install(DIRECTORY ${root}/calls ${root}/kit ${root}/names ${root}/volumes DESTINATION ${kit_headers}
          FILES_MATCHING PATTERN *.h)
endforeach()
install(DIRECTORY src/base src/io src/conformance DESTINATION ${kit_headers}
        FILES_MATCHING PATTERN *.h)
install(FILES src/serving/main.h DESTINATION ${kit_headers}/serving)

file(GENERATE OUTPUT perdure-kit.pc CONTENT "Name: Perdure's server kit
Description: Servers whose calls take effect at most once, across any crash
Version: ${PROJECT_VERSION}
Requires: fmt spdlog protobuf-lite sqlite3 hiredis openssl libxxhash liburing
Cflags: -I\${pcfiledir}/${to_headers} -I\${pcfiledir}/${to_headers}/perdure-kit
Libs: -L\${pcfiledir}/.. -lperdure-kit -l:libIPSec_MB.a -lbacktrace
")
install(FILES ${PROJECT_BINARY_DIR}/perdure-kit.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(FILES cmake/PerdureKitConfig.cmake DESTINATION ${config_folder}Kit)
install(FILES ${PROJECT_BINARY_DIR}/PerdureConfigVersion.cmake DESTINATION ${config_folder}Kit
        RENAME PerdureKitConfigVersion.cmake)
