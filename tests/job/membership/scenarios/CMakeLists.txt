sennit_scenario_program(starved_monitor starved_monitor.cpp LINK Sennit::sennit)
