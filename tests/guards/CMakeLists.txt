# Guards against stalls. See docs/internals/scenarios.md.
foreach(program clock timeout)
  add_executable(guard_${program} ${program}.cpp)
  target_include_directories(guard_${program} PRIVATE ..)
  if(SENNIT_SANITIZE) # They must start wherever GNU timeout does, such as under LD_PRELOAD or `ulimit -v`.
    target_compile_options(guard_${program} PRIVATE -fno-sanitize=all)
    target_link_options(guard_${program} PRIVATE -fno-sanitize=all)
  endif()
  set_target_properties(guard_${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/bin)
endforeach()
set_target_properties(guard_clock PROPERTIES OUTPUT_NAME guard-clock)
set_target_properties(guard_timeout PROPERTIES OUTPUT_NAME timeout)
