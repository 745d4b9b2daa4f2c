# X27: questions used up the caps, and alerts were suspended

**Found by** an independent, model-written test of the readers of answers.

**How it showed.** Dry runs took 720 of a fleet's cap of 1,000, and another analyst's alert was suspended. A sink that polled `held` used up its author's whole cap, and that author's alert stopped at its first answers.

**Cause.** Only the questions about a program had a share of the fleet's cap. A dry run of a program with no cap of its own was charged as a plain `ask`, which had none. An author's cap had no share at all.

**Fix.** `Discloser` charges all that is no running program in one way: to a quarter of the fleet's cap, and to a quarter of the caller's. Somebody with no program has their whole cap, since a call centre only asks.

**Test.** Two cases in `WhoseCapTest`, and a mutant.

**Cost.** Under a fleet's cap, `ask` has a quarter of it where it had three.
