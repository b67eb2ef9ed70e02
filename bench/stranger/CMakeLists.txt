add_library(bench_stranger STATIC stranger.cpp)
target_include_directories(bench_stranger PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(bench_stranger PUBLIC sennit_internal)

add_executable(stranger main.cpp)
target_link_libraries(stranger PRIVATE bench_stranger)
