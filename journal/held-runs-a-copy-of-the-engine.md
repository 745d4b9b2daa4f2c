# `held` runs a copy of the engine under a cut that nobody has made

**Problem.** While a depot is silent, people want to see the alerts that only it holds back. They must never be mistaken for answers, and showing them must not change any.

| option | why not |
| --- | --- |
| List the candidates that wait in the engine | This was the plan. But a candidate is not an answer: it may be refuted only at its verdict, and most programs join, count or negate again after it. With arrangements most candidates are not in the engine at all |
| Keep a second, optimistic engine for each program | Every program would pay for it all the time, for a list that is seldom looked at |
| **Copy the engine when asked, and give the copy the missing closes** | chosen |

The copy is made by saving and restoring, which checkpoints already test, and reads the same arrangements. It is given a cut in which every depot has closed as far as the leading one.
What it sends is exactly what the real engine would send if those closes came with no more facts, for any rule. Each row's need says whom it awaits.

A plan with several stages is previewed one stage at a time. The node that was asked carries the tuples from shard to shard in its questions, so no guess ever enters a flow or an outbox.

**The price** is a copy of the program's own state for each look, on the twin's thread. So it is bounded in size and time, and says `incomplete` where a bound is reached.

**It runs between the twin's turns,** 20 ms at a time and for 2.4 s at most. One turn of 200 ms was too short after a long silence. The obstacle was that arrangements drop rows, and readers move, while the copy waits.
Giving the copy a hold of its own would have touched the code that drops rows. But the program holds those very rows, and cannot go on while a depot is silent.
So the copy only checks, before each step, that the program's floors and arrangements are unchanged, and ends as `incomplete` if not. The inquiry is repeated each 250 ms anyway, and a repeat collects the result.

**Measured** on one busy machine, with one shard: a million scans lay behind a silent depot, and `held` gave the 500 rows that later became the answers.
It took 284 ms the first time, and 62 to 74 ms in three further calls. So 200 ms would cover about three million scans a shard.

With rows in files, the same million scans take 255 to 306 ms of the twin's thread, nearly all in looking keys up. So 2.4 s cover about eight million a shard on a free core (estimated).
On cores with five times too many threads, one million were complete in 0.6 s, and three million were not. To go further, the program itself should drop refuted candidates during the silence.
