# `cpack --config build/CPackConfig.cmake` makes two Debian packages in build/. The server kit has
# its own, so that a machine which only runs programs needs no headers of other libraries.
set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_PACKAGE_CONTACT "Perdure's maintainers" CACHE STRING "The packages' Maintainer field")
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "run Linux programs so that they survive machine crashes")

set(CPACK_DEBIAN_MAIN_PACKAGE_NAME perdure)
set(CPACK_DEBIAN_MAIN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_MAIN_DESCRIPTION
    "A process resumes from a checkpoint of its memory, and no request that it made
takes effect twice. It needs x86-64-v3, AES-NI and Linux 6.11 or later.")
set(CPACK_DEBIAN_MAIN_PACKAGE_SHLIBDEPS ON)
# A site of several nodes runs etcd. Only a proxy, and a ledger in PostgreSQL, load libpq.
set(CPACK_DEBIAN_MAIN_PACKAGE_RECOMMENDS "etcd-server (>= 3.4), libpq5 (>= 14)")
set(CPACK_DEBIAN_MAIN_PACKAGE_SUGGESTS "bash-completion, gdb, python3 (>= 3.11), systemd (>= 250)")
set(CPACK_DEBIAN_MAIN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
                                            ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)

set(CPACK_DEBIAN_KIT_PACKAGE_NAME libperdure-kit-dev)
set(CPACK_DEBIAN_KIT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_KIT_DESCRIPTION
    "The library and headers for writing a new kind of server, and their
conformance suite.")
set(CPACK_DEBIAN_KIT_PACKAGE_DEPENDS
    "perdure (= ${PROJECT_VERSION}), libfmt-dev, libhiredis-dev, libipsec-mb-dev, libprotobuf-dev, \
libspdlog-dev, libsqlite3-dev, libssl-dev, liburing-dev, libxxhash-dev, pkg-config")

include(CPack)
