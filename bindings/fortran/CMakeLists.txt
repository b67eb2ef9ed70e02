# The module `sennit`, and the library that goes with it. A .mod file suits only the compiler that made it.
set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)
set(modules ${PROJECT_BINARY_DIR}/fortran)

# The constants are those of the C header.
set(header ${PROJECT_SOURCE_DIR}/include/sennit/sennit.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${header})
file(READ ${header} declarations)
string(REGEX REPLACE "/\\*[^*]*\\*/" "" declarations "${declarations}")
foreach(name error op)
  string(REGEX MATCH "enum sennit_${name} {[^}=]*}" enumeration "${declarations}")
  string(REGEX MATCHALL "SENNIT_[A-Z0-9_]+" constants "${enumeration}")
  list(JOIN constants "\n  enumerator :: " lines)
  string(APPEND enumerations "enum, bind(c)\n  enumerator :: ${lines}\nend enum\n")
endforeach()
file(CONFIGURE OUTPUT ${generated}/enumerations.inc CONTENT "${enumerations}")

# The layout of descriptors is the Fortran compiler's. Its other headers must stay out of the C++ compiler's sight.
find_file(SENNIT_FORTRAN_BINDING ISO_Fortran_binding.h HINTS ${CMAKE_Fortran_IMPLICIT_LINK_DIRECTORIES}
          ${CMAKE_Fortran_IMPLICIT_INCLUDE_DIRECTORIES} PATH_SUFFIXES include ../include REQUIRED)
configure_file(${SENNIT_FORTRAN_BINDING} ${generated}/ISO_Fortran_binding.h COPYONLY)

add_library(sennit_fortran SHARED sennit.f90 calls.cpp)
add_library(Sennit::fortran ALIAS sennit_fortran)
target_link_libraries(sennit_fortran PRIVATE sennit)
target_include_directories(sennit_fortran SYSTEM PRIVATE $<$<COMPILE_LANGUAGE:CXX>:${generated}>)
target_include_directories(sennit_fortran PRIVATE $<$<COMPILE_LANGUAGE:Fortran>:${generated}> INTERFACE $<BUILD_INTERFACE:${modules}>)
set_target_properties(sennit_fortran PROPERTIES EXPORT_NAME fortran Fortran_MODULE_DIRECTORY ${modules} Fortran_PREPROCESS OFF
                      VERSION ${PROJECT_VERSION} SOVERSION ${SENNIT_ABI} INSTALL_RPATH $ORIGIN)

install(TARGETS sennit_fortran EXPORT Sennit INCLUDES DESTINATION ${CMAKE_INSTALL_LIBDIR}/sennit)
install(FILES ${modules}/sennit.mod DESTINATION ${CMAKE_INSTALL_LIBDIR}/sennit)
configure_file(sennit-fortran.pc.in sennit-fortran.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/sennit-fortran.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
