sennit_scenario_program(proxy proxy.cpp LINK ${CMAKE_DL_LIBS})
target_include_directories(${folder_target}_proxy PRIVATE ${PROJECT_SOURCE_DIR})
add_dependencies(${folder_target} nccl-net-sennit)
