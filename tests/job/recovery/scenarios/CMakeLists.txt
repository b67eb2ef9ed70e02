sennit_scenario_program(leaving_rank_in_c leaving_rank.c LINK Sennit::sennit)
sennit_scenario_program(starved_recovery starved_recovery.cpp LINK Sennit::sennit)
target_include_directories(${folder_target}_starved_recovery PRIVATE ${PROJECT_SOURCE_DIR}/src)
sennit_scenario_program(leaving_teams leaving_teams.c LINK Sennit::sennit)
