find_package(GTest REQUIRED)
include(GoogleTest)

# It sees only the public headers. Whoever links it brings the library.
sennit_sources(sources support)
add_library(test_support STATIC ${sources})
target_include_directories(test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include)
target_compile_definitions(test_support PUBLIC SENNIT_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                           SENNIT_BUILD_DIR="${PROJECT_BINARY_DIR}")
target_link_libraries(test_support PUBLIC GTest::gtest)

sennit_test_folder(base)
sennit_test_folder(sim sennit_sim)
add_subdirectory(planted)
find_package(nlohmann_json REQUIRED)
sennit_test_folder(night sennit_night nlohmann_json::nlohmann_json)
add_dependencies(test_night sennit_tool)
sennit_test_folder(shm)
sennit_test_folder(providers/datagram example_provider)
sennit_test_folder(providers/direct)
sennit_test_folder(providers/udp)
sennit_test_folder(reliable)
sennit_test_folder(wire)
