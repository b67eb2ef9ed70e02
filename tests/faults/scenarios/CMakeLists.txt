sennit_scenario_program(suspended suspended.cpp LINK Sennit::sennit -rdynamic)
sennit_scenario_program(stopper stopper.c SHARED)
