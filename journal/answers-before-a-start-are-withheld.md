# A twin withholds the streamed answers from before a program's start

*The exception for optional answers was a bug: see [W1](bugs/w1-a-withheld-derivation-hid-a-later-one.md).*

**Problem.** A program that starts now may still read far back: `reached` reads every dispatch. It then derived, stored and delivered
the whole past, which the API allows but nobody asked for. At 60 depots that was 32 million answers, and the live answers of the lane queued behind them.
There was a second fault. A new join skips old rows or not, depending on the order in which they come, so one twin could give such an
answer after the other's progress. The answer log took that for a broken promise, and halted every tally node.

**Options.**

1. Deliver them, and exempt them from the check. That ended the halt, and was our first fix. It keeps the cost, and an answer can follow the progress that covers it.
2. Withhold them at the twin. A streamed answer whose stamp is no later than the start follows from facts up to the start, so it is optional.

**Chosen: 2.** Our first version of it was wrong for an answer with no clock in it. One twin derives it from an old fact, withholds it, and takes a later derivation
for a repeat. The other meets the later derivation first, and sends it with a stamp after the start. So the answer log now ignores any streamed
answer of such a program that progress has passed: it is either there already or optional.

**The price.** For those answers the check that none comes after its progress is off in production. The simulator still judges it. And two nodes may differ in an optional answer.
We have not measured the gain on its own.
