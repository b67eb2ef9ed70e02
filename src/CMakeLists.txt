sennit_sources(sources . ${PROJECT_SOURCE_DIR}/bindings/c)
add_library(sennit_objects OBJECT ${sources})
target_include_directories(sennit_objects PUBLIC ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(sennit_objects PUBLIC fmt::fmt OpenSSL::Crypto PkgConfig::isal Threads::Threads ${CMAKE_DL_LIBS})
target_include_directories(sennit_objects PRIVATE ${PROJECT_SOURCE_DIR})
# Only its header: libpmix is loaded at run time, under the launchers that have it.
pkg_check_modules(pmix REQUIRED pmix)
target_include_directories(sennit_objects SYSTEM PRIVATE ${pmix_INCLUDE_DIRS})
# The loops that combine arrays are vectorised by a pragma. It needs no OpenMP library.
set_source_files_properties(job/collectives/combine.cpp PROPERTIES COMPILE_OPTIONS -fopenmp-simd)
# These define macros for the headers that they include.
set_source_files_properties(base/secret.cpp wire/crc32c/avx512.cpp wire/aegis/aes_ni.cpp wire/aegis/arm64.cpp
                            wire/aegis/avx2.cpp wire/aegis/avx512.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
include(${PROJECT_SOURCE_DIR}/packaging/cmake/WholeProgram.cmake)

# The library with its insides showing, for the simulator, the tools and the unit tests.
add_library(sennit_internal STATIC)
target_link_libraries(sennit_internal PUBLIC sennit_objects)

# The library as users get it.
add_library(sennit SHARED)
add_library(Sennit::sennit ALIAS sennit)
target_link_libraries(sennit PRIVATE sennit_objects)
target_include_directories(sennit PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(sennit PUBLIC cxx_std_20)
configure_file(exports.map.in exports.map @ONLY)
# nodelete: a job that is left open is closed by an exit handler, which `dlclose` would not withdraw.
target_link_options(sennit PRIVATE LINKER:--version-script=${CMAKE_CURRENT_BINARY_DIR}/exports.map LINKER:-z,nodelete)
set_target_properties(sennit PROPERTIES SENNIT_WHOLE_PROGRAM ON VERSION ${PROJECT_VERSION} SOVERSION ${SENNIT_ABI}
                                        LINK_DEPENDS ${CMAKE_CURRENT_BINARY_DIR}/exports.map)
