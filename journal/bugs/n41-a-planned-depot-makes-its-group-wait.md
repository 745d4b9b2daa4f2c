# A depot that has not joined makes its group wait for all

**Found by.** An independent, model-written check of the promises.

**How it showed.** `region` listed a planned depot in the north. The north's answers then waited for a silent depot of the south.

**Cause.** An answer must know that the planned depot has not joined below its time. Any one depot may admit it, just above its own closes (I7), so only the closes of all prove that.

**Fix.** The catalog keeps one time, through which the list of depots is sealed, and admits a newcomer at the later of that and its sponsor's close. A cut says how far unlisted names are, apart from its slowest depot.

**Why no answer comes early.** The catalog orders seals and admissions. A depot that was admitted before a seal is in every version that has the seal, so a twin lists it before it uses the seal, and then waits for its own closes. One that is admitted later has no fact up to the seal. A cut that was held back under an older roster gets no seal. Between shards the time travels in the cut, and a meet takes the lesser, so a later stage cannot run ahead of a shard that has not heard.
The time is clamped to the stream's furthest close, since the engines' alarms, the ticks and the recovery after a restart all take that for the limit of any answer.

**Why no row is lost.** No plan and no stamp changes. A row only comes sooner, as those of a group without a stranger always did. A cut without a seal has the bytes that it had.

**What we rejected.** Sealing whenever a depot lags would write to the catalog every second in any large fleet, and raise the joins of fleets that name no stranger. So a twin asks its resting engines whether a sealed cut would wake them, and seeks the least close that would.
We first meant to drop strangers from a need inside the engine. But the notary's second check and the previews read that need. We next dropped them at the notary, and seed 20000024 took such an answer for late, since its need no longer showed a time. Now one placeholder stands for them, and only the API leaves it out. The simulator holds an answer with it to be due once every depot has closed, as it did before.

**Cost.** Such an answer comes one or two heartbeats after its close. While a depot lags and answers need a stranger, each twin proposes up to one change a second. A newcomer then takes no fact up to that close, though a slow sponsor would have let it. A seal lists only real depots, so an answer that needs only a stranger has no needs.

**Left.** If the group's own depots have all closed ahead and every other is silent, the answer waits until the time of day has passed that close. A program that never rests asks for no seal.

**A lost seal.** As first landed, a catalog that lost a seal let a lagging sponsor admit a newcomer below an answer. That traded a wait for a wrong answer. Every seal is some depot's close, so after a loss of changes no depot now sponsors a newcomer until each open one has sealed the list through its own closes. A silent depot then delays that join, and under a manual clock a close ahead passes to the newcomer.
Two cases are not covered, and were only reasoned about: the depot whose close was sealed has left or is written off while all others still lag, or an admission was already on its way at the loss.
After any loss of changes, a twin seals only once it has heard every depot, whose logs may name a newcomer that the catalog forgot.

**Tests.** `SealedRosterTest` (7 cases failed first, and the others each have a mutant or guard against a late join), `NeedlessWaitsTest`, `CutLawsTest` and four mutants. The promise check no longer excuses a wait for a stranger. `KnownNeed` expected every depot for the constant `"nowhere"`, and now expects that name alone.
