foreach(name awaited_cancel canceled_thread sliced_wait)
  sennit_scenario_program(${name} ${name}.c LINK Sennit::sennit)
endforeach()
