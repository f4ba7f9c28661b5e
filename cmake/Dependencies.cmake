# Every outside library, all from Debian 12. tools/packages.txt names their packages.
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Boost 1.81 REQUIRED)
# Static where Debian allows, because thousands of parts start at once after a power cut.
set(CMAKE_FIND_LIBRARY_SUFFIXES .a .so)
set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3 REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
find_library(ipsec_mb IPSec_MB REQUIRED)
# libbacktrace comes with g++.
file(GLOB gcc_folders /usr/lib/gcc/x86_64-linux-gnu/*)
find_library(backtrace backtrace PATHS ${gcc_folders} REQUIRED)
find_path(backtrace_headers backtrace.h PATHS ${gcc_folders} PATH_SUFFIXES include REQUIRED)
find_library(zydis Zydis REQUIRED)
find_library(hiredis hiredis REQUIRED)
# Only its header: the library is loaded by the servers that use it.
find_path(libpq_headers libpq-fe.h PATH_SUFFIXES postgresql REQUIRED)
find_library(pg_query pg_query REQUIRED)
find_library(jemalloc jemalloc_pic REQUIRED)
# Shared, so that the lab can make its writes fail.
find_library(uring liburing.so REQUIRED)
# Only the lab uses it.
pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(seccomp REQUIRED IMPORTED_TARGET libseccomp)

if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  include(GoogleTest)
endif()
