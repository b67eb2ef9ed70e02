# It sees the public headers alone: it judges the library by what its documents say, not by how it is made.
sennit_sources(sources check idle lab record worker)
add_library(sennit_chaos STATIC ${sources})
target_include_directories(sennit_chaos PUBLIC ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/include)
target_compile_definitions(sennit_chaos PRIVATE SENNIT_NETLAB="${PROJECT_SOURCE_DIR}/bench/netlab")
target_link_libraries(sennit_chaos PUBLIC fmt::fmt CLI11::CLI11 Threads::Threads)
