# ctest reads this after all tests are known. It gives each test room for the processor time that it was measured to take,
# and an order. The unit is a quarter of a core. See docs/internals/ci.md.
set(quarters_of_core 4)
set(quarters_of_slice 16)
# Even one that sleeps starts its processes in a burst, and cannot leave its slice.
set(least_quarters_of_scenario 2)

# A test that takes this long starts before all others, so that no run ends by waiting for it. Otherwise the widest start
# first, for which the narrow ones would never leave room.
set(long_seconds 60)

function(give_room name quarters seconds)
  if(DEFINED "is_alone_${name}")
    return()
  endif()
  if(DEFINED "cores_of_${name}")
    if(${cores_of_${name}} GREATER 1)
      math(EXPR quarters "${cores_of_${name}} * ${quarters_of_core}")
    elseif(quarters LESS least_quarters_of_scenario)
      set(quarters ${least_quarters_of_scenario})
    endif()
    set(slots RESOURCE_GROUPS slices:${quarters})
  endif()
  set(rank ${quarters})
  if(seconds GREATER_EQUAL long_seconds)
    math(EXPR rank "${rank} + ${quarters_of_slice}")
  endif()
  math(EXPR cost "${rank} * 1000 + ${seconds}")
  set_tests_properties("${name}" PROPERTIES PROCESSORS ${quarters} COST ${cost} ${slots})
endfunction()

if(EXISTS ${costs})
  file(STRINGS ${costs} lines REGEX "^[0-9]")
endif()
foreach(line ${lines})
  string(REGEX MATCH "^([0-9]+)\\.([0-9]) ([0-9]+)\\.([0-9]) (.+)$" whole "${line}")
  set(tenths ${CMAKE_MATCH_1}${CMAKE_MATCH_2})
  # Half as much again as its average load, since that comes in bursts.
  math(EXPR quarters "${CMAKE_MATCH_3}${CMAKE_MATCH_4} * ${quarters_of_core} * 3 / 2 / ${tenths} + 1")
  math(EXPR whole_cores "(${CMAKE_MATCH_3}${CMAKE_MATCH_4} * 9 / 10 / ${tenths} + 1) * ${quarters_of_core}")
  if(quarters GREATER whole_cores)
    set(quarters ${whole_cores})
  endif()
  if(quarters GREATER quarters_of_slice)
    set(quarters ${quarters_of_slice})
  endif()
  give_room("${CMAKE_MATCH_5}" ${quarters} ${CMAKE_MATCH_1})
  set("has_room_${CMAKE_MATCH_5}" ON)
endforeach()

# ctest would add a second room to the first.
foreach(name ${scenarios})
  if(NOT DEFINED "has_room_${name}")
    give_room(${name} ${quarters_of_core} 0)
  endif()
endforeach()
