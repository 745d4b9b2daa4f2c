# Answers stay on the node's first thread, and a close does each thing once

**Problem.** A tally node's first thread has the sockets, HTTP, Raft and every answer. It spent 43 µs on each program at each close, and 5 to 8 µs on each answer.
The question was whether answers need threads of their own. All figures here are single runs on a shared machine with a load of 40 to 190 on 32 cores, so trust the shares more than the times.

**A sampler that missed most of it.** The usual sampler of Java Flight Recorder sees no system call and nothing in RocksDB. Its sampler of CPU time (`jdk.CPUTimeSample`) does, and the shares below are from that one.

**Progress.** Each twin of each shard reports at each close, and each report took every program's log through its versions again. During a burst, that was 20% of the Java samples of this thread. Only the report that moves a run now reaches its log.
Each subscriber also wrote its progress to the store by itself, and now a turn's logs are one batch.

| what is left, with 3,011 subscribers at one node and one twin | share |
| --- | ---: |
| writing each subscriber's event to its socket | 48% (the system call alone, 34%) |
| saving their progress | 11% |
| taking the twin's report | 3% |

That node's thread still took about 55 µs for each subscriber and close, so we could not show a gain in the total. But what is left grows with a node's own subscribers, and falls as they are spread over nodes.
What was removed grew with programs × twins at every node.

**Answers.** With 35,000 a second from two twins, and a quarter of them subscribed to, the thread took 0.33 cores, or 9 µs an answer: 39% in RocksDB, and 11% in finding the other twin's copy.

| option | why not |
| --- | --- |
| Write behind on another thread | Three quarters of those writes are made in short steps in the quiet part of the second already. Writes to the store go one at a time, so the first thread's own would wait for that thread's |
| Many answers under one key | Each answer still needs a key for its identity, and expiry goes by the single answer |
| Subscribers' sockets on further event loops | It would take half of a close's work off this thread, but every handler assumes that it shares a thread with the state machines. This is the next step for a node with thousands of subscribers |

**A twin and 600 depots.** `FleetCosts examples/northgate 600 100` showed a cost that grows with the square of the depots. Their seals arrive over 100 ms, a cut is made every 2 ms, and each cut read every close of every depot again.
`CloseTable` now reads only the depots that have sealed since. By itself that took a live twin from 114 to 70 ms a second, or from 190 to 117 µs for each depot's seal, in one run each.
Gathering the 600 coverages for each cut was a further quarter of the first figure, and stays. Keeping that list up to date in place would need every change of an arrangement's coverage to say so, and one that did not would seal a program too far.
