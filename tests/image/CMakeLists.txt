perdure_tests(image DEPENDS perdure::image)
