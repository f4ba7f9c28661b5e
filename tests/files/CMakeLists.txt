perdure_tests(files DEPENDS perdure::files)
