Replaced by [A backfill has a flow of its own](a-backfill-has-a-flow-of-its-own.md).

# A backfill is held to a rate, not to a window

## The problem
A backfill could fill half of a flow's window, 256 KiB compressed. A live seal counts those messages, so the twin must
unpack them before the seal takes effect. With one depot that is milliseconds. With 600 it is 150 MB, and by arithmetic
seconds. Each turn of a backfill that passed a close also made a seal, and seals have no window at all.

## The options (reasoned, not measured)
- *Smaller windows.* The least is one message, and 600 of those still come at the same moment.
- *A few depots at a time.* The twin would hand out turns, and a new program at the hub would wait seconds for one.
- *A moving limit in event time,* which `Pacer` has for memory. How much lies within it depends on the program and on how often depots close.
- *A rate that follows the twin's delay.* It settles where there is a queue, and we had no fleet to tune it on.
- **A fixed rate in bytes**, shared among the depots that are behind. It bounds just the work that cannot give way. What
  the engines then do goes in the slow lane, and `Pacer` holds a program that cannot keep up.

## What we did
A twin allows 32 MB a second, and names a depot's share in each acknowledgement (`Backfills`). The depot's `Ration` spends
it, spaces the backfill's seals to match, and starts with a random debt so that depots are out of step. A narrow program
sends little and is hardly slowed. A twin that catches up with all its programs is not slowed at all.

## What is not known
It has not been measured at 600 depots, and the 32 MB is an estimate of a third of a thread.
