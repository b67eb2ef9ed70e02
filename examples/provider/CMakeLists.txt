# It sees the public headers and nothing else. Whoever links it brings the library.
add_library(example_provider STATIC unix_provider.cpp)
target_include_directories(example_provider PUBLIC ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include)
