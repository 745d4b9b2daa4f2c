# Roundabout negations become plain ones

**The problem.** A negation is cheap when its body is one arranged atom: the batch operators anti-join it, and the engine sees one fact in a
hundred. Three of the twenty variants of `missing` say the same thing in another form, and cost 10 to 40 times as much.

**The options.** The batch operators could learn each form. But a union or a join that has a name is built row by row in each program before any
operator sees it, so the plan has to change. We rewrite the rules, and every new negation takes the need of the subgoal that was written.

| rewrite | what it does | variant | before | after |
| --- | --- | --- | --- | --- |
| `NegateZeroCounts` | a count that is only compared with zero becomes a negation | `missing_count_zero` | 693 ns | 50 ns |
| `UnfoldNegations` | a negated union becomes one negation for each rule | `missing_any_sign_of_life` | 1,152 ns | 123 ns |
| `UnfoldNegations` and `ImpliedAtoms` | a negated join loses the atom that the candidate implies | `missing_followed` | 2,485 ns | 50 ns |

The figures are for one fact, from single runs of `SharingCosts examples/northgate variants 21 5000000 60` on a busy machine. In the run after,
the median variant took 58 ns, and `missing` itself 94 ns. The variants with the same plan as `missing` took 52 to 61 ns.

**Where we do not unfold.** Unfolding is right far more often than it is useful. These limits are reasoned, not measured.

- Each rule must end up with one changing atom. With two, a join that was computed once would be computed for each candidate. With none, the negation
  would no longer wait, and the need would change.
- A union is unfolded only if the need is a constant past the candidate's clock. The witnesses of the second link are kept until the first is
  decided. With `u <= due` that is for ever, whereas the union's witnesses cancel their candidates at once and are dropped.
- Rules that use a private column stay as they are, and so do rules that a depot decides alone. Unfolding runs after the privacy passes, so it
  cannot change what they refuse.

**Each link has the whole need.** A link could wait only for its own stream. Answers would still be right: the random programs did not notice that
mutant. But the label of an answer could then differ from what `explain` said, so a unit test holds the needs to the written ones.

**Evidence.** `IndirectNegations` draws programs of these forms and near misses of them. The judge passed 3,000 in one process and on one to three
shards, 3,000 with a random `start`, and 500 pairs on a twin with arrangements.
