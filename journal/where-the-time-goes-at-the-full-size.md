# Where the time goes at the full size

## The question for more machines

The full size [last ran](the-whole-target-in-its-steady-state.md) at 4ad56fa2, on lines without delay, with two machines a site and no check of its answers.
One machine of 32 cores holds neither 1,800 depot processes nor two billion facts twice over, and small profiles explain only one of the three cores that a calm tally node used there.
**Under real conditions, which phase takes how long, what do the machines do meanwhile, and who is last?**

The smallest fleet that can say has the target's eight tally nodes of 8 cores, and 36 such machines for the depots: with half as many, sharing a machine set the wait. A rehearsal of 8 depots on 17 cores goes first, so that no large fleet waits for a mistake in a script.
