# Subgroups with the labels 0 and 1 get one context

**How it showed.** Four ranks call `subgroup({0, 1, 2, 3}, 0)`, and then `subgroup({0, 1}, 1)` or `subgroup({2, 3}, 1)`. At ranks 2 and 3 the second call throws `out_of_resources`,
"two groups drew the same context", in every run and without any fault. With the labels 1 and 2 it works. In general, `subgroup({k, rest...}, 0)`, also with a 0 before `k`, is the same group
as `subgroup({rest...}, k)`. So it strikes a program that numbers its groups from 0. By reading, destroying the first group does not help until eight more have gone, and if it had failed the second begins as failed.

**Found by** a tester of the core.

**Cause.** The members were hashed by `label = mix(label) + member`, and `mix(0)` is 0. So with the label 0, the state after the first member was that member's number.

**Fix.** The hash begins with the number of members. It costs nothing, but a subgroup's context differs from that in 0.3.

**Test.** The scenario `subgroup_labels_collide`.
