# M14: sound questions were refused

**Found by** independent, model-written tests of everyday use, of changes, of the planner and of access.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Once facts had expired through a full hour, an hourly count "reads all facts" | The search for a start took 12 steps, each a multiple of the shortfall, which was 1 ms | Steps grow until one will do, and are then halved back | `WhereQuestionsBeginTest` |
| A chain of 3,500 relations was "a defect in Tallymark" | `ExactStamps` recursed for each | Beyond 400 it shows nothing, which is its safe side | `ReportsIT` |
| Once anything had expired, `why` of a recent parcel that `lost.dl` does not report got 422 | A candidate is the part of a rule that need not wait. That part had lost the windows which run through the rest, so it read all of history | After such a refusal, the probe is made again with the windows that follow from the whole rule | `WhyAfterExpiryTest` |
| A `.state` of parcels with `+held("P1") @ 0.` was refused, with diagnostics that were not true of it | A read says "no later insert", only for the sake of its wait. After the split into listed and blinded inserts, that looked a token up in the list | It is said of the blinded part alone, if the listed part waits for nothing | two programs in `blinded.dl`, against the oracle |

**Tried first.** Judging the relations from the bottom up would have changed which member of a recursion is met first, and so some plans. And the prover bounds `a - b` only by constants on each: it must be asked for `a` with `b` known.

**Under a negation**, as in `!held(p) @ t`, such a state was still refused, since a token then meets the list inside braces. So was one that only constants insert into.
A program with such a state now gets the further rewrites that were kept for guarded runs (`SeededStates`). They had to move lookups out of braces after the split as well as before it, which also mended a replacement whose count looks up a relation with a listed value.
The lookup is joined to the reading fact, so the read also waits for that fact's own depot to close its time. The row's stamp is the same. Four programs in `blinded.dl` hold that against the oracle.

**Left.** A state of blinded values that constants delete from is refused: that test needs the times of two facts, which meet only on a shard.

**After an expiry, `why` of `lost.dl` with the parcel alone got `too-large`.** The probe gets a start, whose guards made 871 rules of it, and it had only a question's budget. It now has a version's, which allows for such guards. `WhyAfterExpiryTest` runs it under the budget.
We rejected leaving the guards out: a candidate with an early and a late derivation could then be dropped, and be reported as none. Such a `why` takes some tens of seconds to plan.
