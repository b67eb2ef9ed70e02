# The libfabric provider. It carries its own hidden copy of the library.
sennit_sources(sources .)
add_library(sennit-fi MODULE ${sources})
target_include_directories(sennit-fi PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(sennit-fi PRIVATE SENNIT_MAJOR=${PROJECT_VERSION_MAJOR} SENNIT_MINOR=${PROJECT_VERSION_MINOR})
target_link_libraries(sennit-fi PRIVATE $<LINK_ONLY:sennit_internal> fmt::fmt PkgConfig::libfabric)
# nodelete: libfabric unloads its providers at exit, while the progress thread of a domain left open may still run.
target_link_options(sennit-fi PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:-z,nodelete LINKER:--as-needed)
set_target_properties(sennit-fi PROPERTIES SENNIT_WHOLE_PROGRAM ON)
