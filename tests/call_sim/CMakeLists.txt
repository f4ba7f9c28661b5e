perdure_tests(call_sim DEPENDS perdure::process perdure::servers perdure::sim)
