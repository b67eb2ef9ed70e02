# Survivors died once they had merged a parametrization

**Found by** a model that tried fresh loops under `survive`. `train` called `remove_parametrizations` after its loop, while another rank had died in the last round. The survivors then died of a missing `weight`.

**Cause.** That call changes the module's class, which nothing restored.

**Fix.** A recovery gives such a module its class back. A removal within the loop is refused, as that of a pruning is.

**Test.** The scenario of this name.
