# ctest reads this. It starts these tests first, so that the run does not end with one of them alone.
set(trial chaos/NamedTrial.KeepsEveryPromiseAndItsJudgeFindsPlantedErrors)
set_tests_properties(${trial}/storm ${trial}/replace bindings/python/Python.CancellingAReceiveLosesNoMessage
                     PROPERTIES COST 10000)
