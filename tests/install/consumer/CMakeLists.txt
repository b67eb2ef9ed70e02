# A user's project. The test copies it, with two examples, to a folder outside the tree.
cmake_minimum_required(VERSION 3.25)
project(Consumer C CXX)

find_package(Sennit 0.5 REQUIRED)
add_executable(hello hello.cpp)
add_executable(ring ring.c)
target_link_libraries(hello PRIVATE Sennit::sennit)
target_link_libraries(ring PRIVATE Sennit::sennit)
