sennit_sources(sources .)
add_library(sennit_sim STATIC ${sources})
target_include_directories(sennit_sim PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(sennit_sim PUBLIC sennit_internal sennit_night)
