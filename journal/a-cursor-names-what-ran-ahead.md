# A cursor names the answers that ran ahead

## The problem
On resuming, only "answers since the last `progress` may repeat". Our cursor said "all that is stamped T or earlier". A streamed answer usually
arrives before any close covers it, so it came before a `progress` and yet came again at another node.

## Options
Reasoned, not measured.

- **Hold `progress` back** until it covers all that was sent. While answers stream, it never does.
- **Hold the answers back.** Then they do not stream.
- **A place in each twin's outbox.** The new node would have to know each answer's place in *both* outboxes, which is a write for every repeat, and
  could not tell what it had not yet heard from a twin that has since died. That is just when subscribers move.
- **A place in each depot's log.** An answer would need a vector of 600 for a stamp.
- **Name them.** Chosen. The id of a `progress` has a 64-bit digest of each answer that was sent and that it does not cover (`Ahead`). Any node can skip
  those, whatever its order and whichever twins are alive, and nothing is stored. While that list is not empty, answers leave their `id` out, as the API allows, but for one in 1,024.

A subscriber that resumes at the same node, by position, has its answers since the last `progress` read again and not sent, so that the next one can name them.

In 500 seeds of the simulator, whose subscribers roam, 1,860 of 33,292 answers were repeats from before a `progress`. With the names, 4 of 31,492 were.
We did not trace the four; the second case below would explain them. So the simulator checks that nothing is lost, and only `AnswersTest` that nothing repeats.

## What it leaves
- An id is a header, so it names at most 512 answers (5.5 KB). Beyond that it names none, and they may repeat as before. We would rather repeat than stall `progress`.
  A program that streams thousands a second ahead of its closes is always beyond it.
- An answer with two derivations can be stamped below T at one node and above it at another. It is then not named, and repeats.
- A digest that matched another answer's would lose it: with 512 named and a million read, once in 36 billion resumptions.
