# It takes a few headers from the library and none of its code, so the baselines' programs can link it too.
sennit_sources(sources .)
add_library(sennit_night STATIC ${sources})
target_include_directories(sennit_night PUBLIC ${PROJECT_SOURCE_DIR}/tools ${PROJECT_SOURCE_DIR}/include
                                               ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(sennit_night PUBLIC fmt::fmt CLI11::CLI11 PRIVATE nlohmann_json::nlohmann_json)
