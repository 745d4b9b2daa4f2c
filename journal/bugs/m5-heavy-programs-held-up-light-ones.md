# M5: heavy programs held up light ones that caught up beside them

**Found by** the review of 08e68a77.

**How it showed.** Twenty negations over six million facts took 24 s alone, and 48 to 52 s beside twenty sliding counts, on a busy machine. For stretches of 10 s they hardly moved.

**Cause.** A program that has worked for two million steps without a rest gets a twentieth of the thread. A light program that catches up does just that, while the heavy ones rested now and then and so stayed among the quick.
We counted 8.8 million steps for the heavy ones against 0.8 million for the light ones. The rows that the light ones waited for also got only a fifth of the time, since the heavy ones counted as live.

**Fix.** Programs that take at most 32 steps for each tuple catch up in a round of their own. It gets as much as the quick programs get that have been busy for over 100,000 steps. While only such busy programs are awake, backfills get half of the time.

Afterwards, on a still busier machine, they took 37 s alone and 49 s beside the counts, with no such stretch. Each figure is of one run.

**Test.** `RunQueueTest`. The share of the backfills goes by real time, and has no test.

**Cost.** A live program that needs over 100,000 steps for one close can take twice as long for the rest of them while another catches up.
