perdure_tests(joined_sim DEPENDS perdure::coordinator perdure::node perdure::servers perdure::sim)
foreach(part fake_kernel program record seeds services sqlite_disk watched_port)
  target_sources(joined_sim_test PRIVATE ../call_sim/${part}.cc)
endforeach()
