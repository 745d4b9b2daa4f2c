# `waiting` is worked out in slices

**The problem.** To say who holds a program back, a twin tries up to 100,000 candidates that are still in an arrangement on a scratch engine. It did that in one go, on the lane's thread,
and an outside attack saw pauses of half a second. The calls shared a tenth of the time, first come first served, so one caller could get all others a 503.

**The options.** Keeping the holdups up to date would mean sifting candidates when they come, which is the work that arrangements exist to put off.
Looking at a few thousand candidates would miss a depot that only later ones wait for, even on an idle twin. We chose slices, which keep the reply exact unless it takes 1.5 s.
Then it is given from the earliest candidates, which name the depots that are furthest behind. The programs' authors take turns, by the same `RunQueue` as the programs themselves.

**What we measured.** With 200,000 candidates and four callers asking without rest, another program's `waiting` took at most 41 ms before and 63 ms after, on a shared machine.
So we did not reproduce the half second, and that run shows no gain. The bound rests on the size of a slice, and on `WaitingRepliesTest`.

## Too few depots for a windowed count

One random trial in 1,269 named too few depots. We suspected rows that had been moved from the future, which was wrong. `Arrangements.poll` passed over a program that was not at rest,
trusting that it would run all its stages anyway. A twin does. The trial's stand-in for it ran only the stage that was busy, so the counting stage slept with rows that it had not seen.
No twin could therefore answer early. `poll` now wakes such a program too, so it no longer depends on how an owner runs its stages. The trial is unchanged, and passes.
