sennit_scenario_program(leaving_rank_in_c leaving_rank.c LINK Sennit::sennit)
