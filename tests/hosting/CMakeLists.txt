perdure_tests(hosting DEPENDS kit_test_support perdure::hosting perdure::process)
target_sources(hosting_test PRIVATE ../call_sim/services.cc ../call_sim/watched_port.cc ../call_sim/sqlite_disk.cc ../call_sim/record.cc)
