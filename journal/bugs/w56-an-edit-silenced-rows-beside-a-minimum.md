# An edit silenced rows beside a minimum

**Found by** an independent, model-written check that ran each program twice, once with changes that alter no rule.

**How it showed.** A rule gave each scan with its parcel's first depot. After any edit or table, a parcel that had had a row never got another, and nothing warned. So it went with a `top` that was joined with later scans, and with an output of which one rule showed an aggregate and another plain events.

**Cause.** `ReportKeys` took every column outside a winner's group for a total, also those of facts that came later. It united the totals of all rules, and took each table to have one row for each first value. The log then withheld every later row of such a key.

**Fix.** An output has a key only if a version is shown to give all rows of a key at once ([the decision](../a-key-needs-a-proof.md)). A total stands only if its own version had the same key. A key that formats 10 stored is checked again before it is used, so an upgrade ends the silence. The rows that were withheld before it do not come.

**Tests.** `ChangesOfReportsTest` failed in six of its ten lookalike shapes without the fix, and its new law in four. `ReportKeysTest` and `KeysOfReportsTest` have single cases, with six mutants.

**The checker had the same mistake.** `Succession.mayYieldTo` excused a row by the same guess about columns. It now refuses that excuse if the version's own model has rows with those values at different times.

**Cost.** Finding that the operations room's alert has no key takes 70 ms for each change.
