perdure_tests(call_sim DEPENDS perdure::node perdure::servers perdure::sim)
