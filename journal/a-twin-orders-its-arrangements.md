# A twin orders its arrangements, and a program is sealed no further than they are

**Problem.** Arrangements outlive programs and are shared by them, but depots knew only programs. Somebody has to decide which arrangements
exist, with which columns, from what time on, and what a seal says about them. None of the options below was measured against another.

**Who decides.**

1. *The catalog*, with a generation for each change of columns. Both twins would agree, but they need not. Every deploy and removal would have to
   work out the sharing inside Raft, and a twin that lost its disk would need generations that nobody else wants any more.
2. *A hidden program for each arrangement*, which the depots would run like any other. It reuses the flows as they are. But it would show in quotas, status,
   suspension and expiry, each with an exception.
3. *The twin.* It lists its arrangements in the order that opens each flow, with its position in the depot's log for each. The depot keeps a
   cursor for each (`RowFeed`) and no other state.

**Chosen: 3.** It is the rule that all our links follow: the receiver says what it has. `RowIntake.restrict` holds each program's cut back to those of its
arrangements, which is the whole of the new safety argument. A program whose look-back an arrangement covers asks no depot for its history.

**Which columns.** One arrangement for each set of columns multiplies memory. One with every column sends what no program needs, against I1. So an arrangement has the
columns that its readers need between them. It never changes: for a new column or older rows the twin orders a successor, and readers move when that has caught up.
The price is a second copy for that time, and a pass over the depots' logs. Our first design adds a column in place, which would spare both. We did not build that.

**Guards.** A program that searches only `status: "delivered"` gets an arrangement of just those rows, so that no others leave the depots for it. When a broader
one exists, it moves there.

**Lanes.** Our first design has one writer, in the highest lane, and lower lanes read its rows. We gave each lane its own arrangements. A lane is then a whole twin on its own thread,
with no lock, no shared horizon and no way for an analyst's window to fill the memory of `missing`. The price is that the scans of the last day are sent, appended and kept twice.

**Backfill.** Rows leave an arrangement in the order in which they came. A small depot reads a day of its log in a moment, and would pin everything behind the hub. `BackfillWindow`
keeps the depots level in event time, with a lead that grows until a step hides a round trip.

Deploying 611 programs at once on 12 depots ordered some 40 arrangements in 15 s, and two thirds of the twin's thread went to appending rows. One rule was too timid: an arrangement stopped its
backfill for a successor only if the two began within two windows, which is never true of one that reads everything. It now compares how far each still has to go, and waits if
the successor has at most three times as far. The narrow ones then retire nearly empty. Two broad ones with different columns still made a pass each, and the twin stayed bound by appending.
The same run showed that a reader whose rows are never spent could pin a successor that it would never move to. It no longer gets one.
