# The network plug-in for NCCL. Like libfabric's, it hides its own copy of the library.
sennit_sources(sources .)
add_library(nccl-net-sennit MODULE ${sources})
target_include_directories(nccl-net-sennit PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(nccl-net-sennit PRIVATE $<LINK_ONLY:sennit_internal>)
target_link_options(nccl-net-sennit PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:-z,nodelete LINKER:--as-needed)
set_target_properties(nccl-net-sennit PROPERTIES SENNIT_WHOLE_PROGRAM ON)
