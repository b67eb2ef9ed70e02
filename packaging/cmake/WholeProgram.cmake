# A message passes through some sixty small functions in thirty files, so targets with the property
# SENNIT_WHOLE_PROGRAM optimise the library as a whole (journal/two-hosts.md). In a developer's build its objects hold
# plain code too, so that the many test programs still link quickly.
if(NOT SENNIT_LTO OR NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU OR NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64
   OR NOT CMAKE_BUILD_TYPE STREQUAL Release OR SENNIT_SANITIZE)
  return()
endif()

# Else g++ clears and copies small structures with string instructions, which are slow to start.
set(small_blocks vector_loop:512:noalign,libcall:-1:noalign)
set(strategies -mmemset-strategy=${small_blocks} -mmemcpy-strategy=${small_blocks})

# Folding identical functions merges templates that differ only in their pointers' types. A whole-program link by g++ 12
# once crashed inside one such list, so it is left off.
list(APPEND strategies -fno-ipa-icf)

target_compile_options(sennit_objects PRIVATE -flto $<$<BOOL:${SENNIT_TESTS}>:-ffat-lto-objects> -fno-plt ${strategies})
# The link compiles, and would record the folder that it runs in.
target_link_options(sennit_objects INTERFACE ${strategies} -ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
if(NOT SENNIT_TESTS)
  target_link_options(sennit_objects INTERFACE -flto=auto)
  set(CMAKE_AR ${CMAKE_CXX_COMPILER_AR})
  set(CMAKE_RANLIB ${CMAKE_CXX_COMPILER_RANLIB})
  return()
endif()
target_link_options(sennit_objects INTERFACE "$<IF:$<BOOL:$<TARGET_PROPERTY:SENNIT_WHOLE_PROGRAM>>,-flto=auto,-fno-lto>")

# The archive's index must list the plain code's symbols. The others include some that the plain code has inlined away,
# and the linker would load a member twice in search of them.
set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qc --target=elf64-x86-64 <TARGET> <OBJECTS>")
set(CMAKE_CXX_ARCHIVE_FINISH "")
