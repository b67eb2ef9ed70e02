# State outside `State` is not taken back

Open, with an expected failure of this name. Commits refuse optimizers, schedulers, scalers and loaders that carry something between rounds. A variable or a model that changes may instead be set afresh in each round, and its values at the commits cannot tell the two apart.
