add_library(bench_attacker STATIC attacker.cpp)
target_include_directories(bench_attacker PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(bench_attacker PUBLIC sennit_internal)

add_executable(attacker main.cpp)
target_link_libraries(attacker PRIVATE bench_attacker)
