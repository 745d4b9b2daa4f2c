# A survivor must know that it is whole

## The problem
A depot has to go on within 3 s of losing a member, and any disk may come back as an old copy. An old
copy is a perfectly good disk: nothing on it says that it is old. So nothing that is only on one disk
can be relied on, be it a term, a fence or an epoch.

## Which log wins
Reasoned, then checked in `models/pair.pml`.

- **The longer.** Wrong: an old copy can have a long tail that was never committed and has since been
  overwritten. The model and `RecoveryTest` both show it.
- **Raft's rule**, a term in each entry and an empty entry for each session. Sound, but every reader
  of the log would have to skip those entries.
- **One claim for each copy**, the term in which it was last made equal to its partner's, as
  `log_view` is in Viewstamped Replication. Chosen. A recruited spare simply inherits the claim.

## Who may go on alone
- **Whoever is left.** With an old disk and a dead partner, it and a lagging spare become the truth.
- **Ask the spare how far the log went.** The spare is up to a second behind, so it can show that a
  disk is old but never that it is not. We use it for that much.
- **Three copies and a majority.** It would answer this, for a third synced write of every fact at
  every depot, and the spare could no longer be optional.
- **Only a member that has been reconciled since it started.** Chosen. The knowledge is in memory,
  which cannot come back old. The price: if the whole site loses power and one member never comes
  back, the depot waits.

The survivor copies to the spare before it asks for the change. The other order is simpler, and leaves
the new pair with one whole disk while the other whole disk has been voted out.

## What we got wrong
**We took a forgotten fence for too remote to handle.** A survivor fences and asks for the change,
loses its disk, is refilled by its old partner and commits more. Then the request, held up in the
catalog, takes effect, and the survivor loses its disk again. The first 300 random seeds did not find
this; with two losses allowed, Spin found a violation in 0.2 s, which the rule below removes. A Raft
entry can wait for a quorum for minutes, so the window is not small. Now a spare remembers that it was
recruited, and a member that starts voids any such request with a new epoch, unless every spare says
no. That more than doubled the changes of epoch in the random test (314 to 744 in 300 seeds), and they
cost a session each.

**We counted silence in whole ticks.** A spare ticks once a second. Newly made a member, it charged
that whole second to a partner that it had heard 200 ms before, and went off to recruit the dead
owner. Closes came back after 3,559 ms instead of under 3,000, at some phases of the second
(`SpareTest`). `Silence` now grows by the tick, but never by more than has really passed.

**We forgot that work takes time**, because in virtual time it takes none. On real processes a batch of
16 MB kept the owner silent for about two seconds. It was replaced, forwarded the call to its
successor, and that one was replaced in turn: 18 changes of pair for four batches, one of which was
never taken in four tries. Now a node that is handed a heavy call tells the site, and all allow for
it. The same four batches were then each taken at once, in 2.0 to 3.5 s, with no change of pair.
Working through a call in slices would be better, since failover would stay quick; it is not built.

## Measured
- Real processes on one busy machine, `kill -9` of a member four times in turn: the next ack came
  after 0.95 to 1.21 s. One second of that is the wait for silence.
- The model: 10.3 million states with one change of epoch and two lost disks. A search with two
  changes did not finish in a minute, so only the random test covers those.
- Ten bugs were seeded in the Java, one at a time, to see whether the tests can fail. The 300 random
  seeds caught seven. They missed the fence left out, the forgotten change and the unconfirmed audit,
  each of which needs an exact order of events, and each of which now has a test by name. One named
  test turned out to pass only because a stray beat gave the game away; it now lets those drain first.
