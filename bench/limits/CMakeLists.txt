add_executable(limits limits.cpp)
target_compile_options(limits PRIVATE -O2 -fno-builtin-memcpy)
target_link_libraries(limits PRIVATE PkgConfig::isal)

add_executable(cache-line cache_line.cpp)
target_link_libraries(cache-line PRIVATE Threads::Threads)

add_executable(udp-mesh udp_mesh.cpp)
target_link_libraries(udp-mesh PRIVATE Threads::Threads)
