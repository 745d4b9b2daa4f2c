# A container's scan is a sighting of its contents

**The problem.** The example `missing_unless_contained` let one scan of a bag refute the parcel's last scan. No later candidate took its place, so a parcel that never came out of its bag was never reported.
A model-run trial found that with a test of three facts. Our SQL, clingo and Python models had all agreed with the rule, since each restated it. None asked what the alert was for.

**The rule now.** A scan of a container is a sighting of all that is in it, at any depth, and the usual alert runs on sightings. An item leaves its container when it is scanned or packed again, or after a week.
Without the week, a bag that goes on circulating would excuse a lost parcel for ever, and nothing could be forgotten.

| option | why not |
| --- | --- |
| A second rule that reports a parcel some days after it was packed | It gives the wrong last sighting, and false alerts on a long trip |
| One rule for each level of nesting | Its plan is sharded, in four stages for two levels, and the recursion's is not. But one level too many raises false alerts in silence. A carrier with a fixed depth should write it that way |

**The old rule stays** in `examples/northgate/benchmark/`, under the same name. It derives every pair of an item and a container around it, which is the hardest recursion that the benchmarks and fault checks have, and their figures stay comparable.
The new rule's cost under load was not measured. It has a test file beside it, and clingo checks it on generated traffic.
