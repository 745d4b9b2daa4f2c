/*
 * Amendments of a flow's order (I3), as in node/link, FlowOrder and LogReader.
 *
 * seal.pml shows that a seal takes effect only after the data before it, so here a flow is a queue.
 * One program always runs, and the pack shares each entry's tuple for it. A second reads the same
 * tuples, and comes and goes at the twin, with nothing each time. Any amendment that was sent on
 * the flow may arrive at any time, any number of times, or never.
 *
 * Safety: the second program has every tuple that it is sealed for.
 *
 * Each of these must fail:
 *   -DSEAL_FOR_ALL      a seal counts for a program that was ordered after it
 *   -DCOUNT_REPEATS     the depot counts an amendment each time that it arrives
 *   -DKEEP_TRAIL        a program leaps over what was shared before it joined the flow
 *   -DNEVER_REOPEN      a program that starts again goes on in a flow that had it before
 */

#define ENTRIES 2
#define AMENDMENTS 3
#define BEFORE(position) ((1 << (position)) - 1)

mtype = { data, seal };

/* An entry's tuple, or a seal with the second program's position and the count of amendments. */
chan flow = [2] of { mtype, byte, byte };

/* The twin. `orders` says whether the second program is ordered after so many amendments. */
bool runs, orders[AMENDMENTS + 1];
byte tuples, position, sent, confirmed;

/* The depot. */
bool ordered;
byte made, pack, trail, stray;

inline reopen() {
  do
  :: nempty(flow) -> flow ? _, _, _
  :: empty(flow) -> break
  od;
  sent = 0; confirmed = 0; made = 0;
  orders[0] = runs; ordered = runs; stray = position; trail = pack
}

active proctype world() {
  byte p, n;
end:
  do
  :: atomic { runs -> runs = false; tuples = 0; position = 0 }
  :: atomic {
       !runs -> runs = true;
#ifndef NEVER_REOPEN
       if
       :: orders[confirmed] || orders[sent] -> reopen()
       :: else
       fi
#endif
     }
  :: atomic {
       sent == confirmed && sent < AMENDMENTS && orders[sent] != runs -> sent++; orders[sent] = runs
     }
  :: atomic { /* an amendment arrives, new or old */
       sent > 0 && made < AMENDMENTS ->
       select(n : 1 .. sent);
       if
#ifdef COUNT_REPEATS
       :: true ->
#else
       :: n == made + 1 ->
#endif
            made++; ordered = orders[n]; stray = 0;
#ifndef KEEP_TRAIL
            trail = pack
#endif
       :: else
       fi;
       n = 0
     }
  :: atomic { pack < ENTRIES && nfull(flow) -> flow ! data, pack, 0; pack++ }
  :: atomic { ordered && stray < pack && nfull(flow) -> flow ! data, stray, 0; stray++ }
  :: atomic { ordered && trail <= stray && stray < pack -> stray = pack }
  :: flow ! seal, (ordered -> stray : pack), made
  :: atomic { flow ? data, p, _ -> tuples = (runs -> tuples | (1 << p) : 0); p = 0 }
  :: atomic {
       flow ? seal, p, n ->
       if
       :: n > sent -> reopen()
       :: else ->
            confirmed = n;
#ifdef SEAL_FOR_ALL
            position = (runs -> p : 0)
#else
            position = (runs && orders[n] -> p : position)
#endif
       fi;
       assert((tuples & BEFORE(position)) == BEFORE(position));
       p = 0; n = 0
     }
  od
}
