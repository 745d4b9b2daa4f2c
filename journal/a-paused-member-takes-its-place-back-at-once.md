# A paused member takes its place back from a slow spare at once

**Problem.** Under real conditions one node pauses for 2 s each minute, and one site in seven has a slow machine, which has become its spare. The p99 allows 0.6 late closes for each pause.
A failover to a quick spare delays one close or none. One to the slow spare delayed four or five, since that machine stayed a member for 2.7 s after the paused one was back.
So [in a model of 600 sites](alternatives/a-close-without-the-owner.md), 1.2% of the closes waited over 100 ms even on hosts that never stall.

**Cause.** The member that came back was taken for any spare. It spoke only at its next tick, and had to reach a goal of `CopyLag`, which takes two more beats.

**What changed.** It beats as soon as it learns that it is replaced. Its old partner starts it with the goal that it has reached already, since a member had all that was committed, and looks at each spare's beat while its partner is slow.
The protocol is the same. An emptied or restarted member still has to show that it keeps up.

## Measured
9e5374a43 and this change ran side by side on three cores, three times. Each run had four pauses, and all checked answers were right.

```sh
lab/bench/waits_under_faults.py slowpause-owner@950,slowpause-replica@950,slowpause-owner@300,slowpause-replica@300 --seed 11 \
  --depots 2 --hub-share 0.5 --rate 40 --office --line-delay 20-40 --programs missing --analysts 10 --history 0 --warmup 3 --seconds 68
```

| seeds 11, 12 and 13 | before | after |
| --- | --- | --- |
| closes that waited over 100 ms | 15, 16, 16 | 10, 10, 10 |
| the worst wait, ms | 1,339, 1,027, 950 | 1,158, 831, **1,131** |
| calm, median | 72, 64, 68 | 57, 66, 67 |

What is left are the two or three closes of the pause itself. In the model, the share of closes over 100 ms falls from 1.18% to 0.82%, and so the p99 from 171 ms to 59.
That is a narrow margin: one stall of a host for each machine in ten hours takes it away. Under the stalls of the runs at the full size, the model gains 2 to 9%.

**Cost.** Two beats for each change of the pair. A member that stalls again and again is now swapped in and out more often, but only where the third machine is slow.

| option | why not |
| --- | --- |
| Wait 700 ms for a silent member when the spare is slow | In the model the p99 gets worse: 815 ms for 621 under the second run's stalls |
| Keep the patience at 100 ms, whatever delays a member has seen | 605 for 621, and more needless failovers |
| Have the spare's one sync serve for the new term too | It would save one of four slow syncs, in the one protocol that guards facts. Reasoned only |
