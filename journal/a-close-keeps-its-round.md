# A close keeps its round between the two members

## The problem
A close is an entry in the depot's log, so it needs both members awake: the owner writes it, and the replica syncs it. A fleet-wide answer
needs every depot. So one paused process in 1,200 delays that answer for as long as it is paused, and with every process pausing 2 s a minute, some process nearly always is.

## The idea
An acknowledgement needs both members too. So either member could refuse all further facts up to a time, by itself, and then announce the close. No fact
below it could be acknowledged any more. The pair would commit a **lease** in advance: a promise that whoever leads later will close through that time
before it takes a fact. A member may close alone only within a lease that it knows to be committed, and only when it has no fact in doubt.

## Spin found four holes
[The model](alternatives/close-without-a-round.pml) was written when the idea was first proposed, and was never part of the build. For this entry we ran it again
with `SPARE=0 OLD=0`: two facts, two leases, two further sessions, crashes and one emptied disk.

| switches | what Spin finds |
| --- | --- |
| none | **A fact in doubt comes back.** The owner has synced a fact that the replica has not received. The replica closes alone without it, and both restart. The longer log wins, so the fact is committed below a close that did not count it |
| `DROP=1` | **Dropping such facts loses one that was acknowledged**, if the replica's disk is empty: then only the owner has any of them. Keeping them in that one case (`DROP=2`) opens the first hole again |
| `R_FIRST` | Now the owner writes such a fact only after the replica has. **The owner then closes alone after its session has ended**, without a fact that only the replica has, and reconciling brings that fact back |
| `R_FIRST R_QUIET JOINS=1 FACTS=1` | Now nobody closes alone outside a session. **A lone close passes the news of a new depot**, so an answer can leave that depot out (I7) |
| `R_FIRST R_QUIET R_JOIN` | No error, in 456,238 states, or in 671,949 with `JOINS=1 FACTS=1`. Each of the model's four mutants fails |

With a spare and old disks as well, our search ran out of its 3 GB after 24 million states, with no error. So the repaired protocol is checked only for the smaller case.

```sh
spin -DSPARE=0 -DOLD=0 -DR_FIRST -a journal/alternatives/close-without-a-round.pml && gcc -O2 -DSAFETY -o pan pan.c && ./pan -m200000
```

## What is left after the repairs
Any fact under a lease takes two syncs in a row, and a member with such a fact in doubt cannot close. A lease that is close to the present leaves few facts under it,
but then the design amounts to closing early and still admitting stragglers. Both members must also run every feed, so twins get twice the seals.

**These figures are not our measurement.** They come from a simulation that was made with the model, in which every process paused. We have neither its code nor its parameters.

| | p99 wait |
| --- | ---: |
| a round for each close, as built | 3.7 s |
| lone closes, repaired | 1.8 s |
| three members, of which any two close | 1.9 s |

In the same simulation, one straggler in 10,000 facts cost lone closes 0.9 s.

## The decision
The round stays. The gain is about two seconds under a harsh load of pauses, on an alert whose window is a day, and an allowance that is two seconds smaller gains as much.
The price would be three more rules in the one protocol that guards data which exists nowhere else. So the pause of a needed depot is the floor of an answer's wait.

We did shorten what comes after that floor. A depot waits for its backlog before it closes again. After a pause of 2 s it used to wait 1.2 s, as if scanners had been told to retry,
though no call fails before 3.5 s. It now waits 100 ms after any pause of under 3 s, and longer while facts keep coming that would otherwise be late.
