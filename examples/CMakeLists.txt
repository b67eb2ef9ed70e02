# The examples see only what a user does: the public headers and the shared library.
function(sennit_example name)
  add_executable(${name} ${ARGN})
  target_link_libraries(${name} PRIVATE Sennit::sennit)
endfunction()

sennit_example(hello hello.cpp)
sennit_example(ring ring.c)
sennit_example(farm farm.cpp)
sennit_example(migration migration/main.cpp)
target_compile_options(migration PRIVATE -O3 -fno-trapping-math)
if(TARGET sennit_fortran)
  add_executable(halo halo.f90)
  target_link_libraries(halo PRIVATE Sennit::fortran)
endif()

add_subdirectory(provider)
