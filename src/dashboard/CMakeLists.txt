perdure_library(dashboard DEPENDS perdure::health perdure::node perdure::remote)
file(GLOB page_files CONFIGURE_DEPENDS page/*)
set_source_files_properties(files.cc PROPERTIES OBJECT_DEPENDS "${page_files}"
                            COMPILE_DEFINITIONS PERDURE_PAGE_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/page")
