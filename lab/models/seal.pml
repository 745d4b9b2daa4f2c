/*
 * Flows and seals (I3, I4), as in seal/flow and node/link.
 *
 * The sender's log has two entries. The first derives tuples 0 and 1, in an order that each flow
 * chooses anew; the second derives tuple 2. Either side may crash, and the receiver may come back
 * with any checkpoint that it ever saved, or none. The network is the set of all messages ever sent:
 * any of them may arrive at any time, any number of times, or never.
 *
 * Safety: when a seal takes effect, the receiver has every tuple that the seal claims.
 * Liveness: from every reachable state, a few rounds of a healed network seal the whole log.
 *
 * Each of these must fail:
 *   -DCOUNT_DELIVERIES     a seal takes effect after n deliveries
 *   -DREUSE_FLOW           a restarted sender answers an old opening under the old name
 *   -DCLAIM_BEFORE_STATE   the checkpoint has the position, and the tuples are saved later
 *   -DNEVER_GONE           a sender ignores acknowledgements of flows that it does not run
 */

#define ENTRIES 2
#define STORMY_OPENINGS 2
#define STORMY_FLOWS 3
#define OPENINGS 6
#define FLOWS 8
#define NONE 99

#define BIT(i) (1 << (i))
#define TUPLES_BEFORE(position) (position == 0 -> 0 : (position == 1 -> 2 : 3))
#define CLAIMED(position) (BIT(TUPLES_BEFORE(position)) - 1)
#define COUNT(f, position) (TUPLES_BEFORE(position) - TUPLES_BEFORE(have[opening[f]]))
#define NTH(f, n) (TUPLES_BEFORE(have[opening[f]]) + n - 1)
#define TUPLE(f, n) (swapped[f] && NTH(f, n) < 2 -> 1 - NTH(f, n) : NTH(f, n))
#ifdef REUSE_FLOW
#define SAME(f, g) (opening[f] == opening[g])
#else
#define SAME(f, g) (f == g)
#endif

/* All that was ever said. */
byte openings = 1, have[OPENINGS];
byte flows, opening[FLOWS], reached[FLOWS];
bool swapped[FLOWS], acknowledged[FLOWS], gone[FLOWS];

/* The sender. */
byte serving = NONE;

/* The receiver, and its checkpoint. */
byte tuples, position, flow = NONE, held, deliveries;
byte saved_tuples, saved_position;

inline reopen() {
  have[openings] = position; openings++;
  flow = NONE; held = 0; deliveries = 0
}

inline accept_opening(o, order) {
  if
  :: serving == NONE || opening[serving] != o ->
       opening[flows] = o; reached[flows] = have[o]; swapped[flows] = order;
       serving = flows; flows++
  :: else
  fi
}

inline hear(f) {
  flow = (flow == NONE && opening[f] == openings - 1 -> f : flow)
}

inline take_data(f, n) {
  hear(f);
  if
  :: flow != NONE && SAME(f, flow) ->
       if
       :: (held & BIT(n - 1)) == 0 -> held = held | BIT(n - 1); tuples = tuples | BIT(TUPLE(f, n))
       :: else
       fi;
#ifdef COUNT_DELIVERIES
       deliveries = (deliveries < 3 -> deliveries + 1 : 3)
#endif
  :: else
  fi
}

#ifdef COUNT_DELIVERIES
#define HOLDS(count) (deliveries >= count)
#else
#define HOLDS(count) ((held & (BIT(count) - 1)) == BIT(count) - 1)
#endif

/* Any seal is acknowledged for the receiver's own flow, which is how it learns that it is gone. */
inline take_seal(f, p) {
  hear(f);
  if
  :: flow != NONE && SAME(f, flow) && HOLDS(COUNT(f, p)) && p >= position ->
       position = p;
       assert((tuples & CLAIMED(p)) == CLAIMED(p))
  :: else
  fi;
  if
  :: flow != NONE -> acknowledged[flow] = true
  :: else
  fi
}

inline take_acknowledgement(f) {
#ifndef NEVER_GONE
  gone[f] = gone[f] || serving == NONE || !SAME(f, serving)
#else
  skip
#endif
}

inline heal() {
  for (round : 1 .. 2) {
    if
    :: flow == NONE -> accept_opening(openings - 1, false)
    :: else -> /* the sender says hello */
         take_acknowledgement(flow);
         if
         :: gone[flow] -> reopen(); accept_opening(openings - 1, false)
         :: else
         fi
    fi;
    if
    :: serving != NONE ->
         reached[serving] = ENTRIES;
         for (n : 1 .. COUNT(serving, ENTRIES)) { take_data(serving, n) }
         take_seal(serving, ENTRIES)
    :: else
    fi
  }
}

active proctype world() {
  byte f, n, round;
  do
  :: atomic { /* an opening arrives, new or old */
       flows < STORMY_FLOWS ->
       select(n : 0 .. openings - 1);
       select(f : 0 .. 1);
       accept_opening(n, f);
       f = 0; n = 0
     }
  :: atomic { serving != NONE && reached[serving] < ENTRIES -> reached[serving]++ }
  :: atomic { /* data or a seal arrives, of any flow that there ever was */
       flows > 0 ->
       select(f : 0 .. flows - 1);
       if
       :: COUNT(f, reached[f]) > 0 -> select(n : 1 .. COUNT(f, reached[f])); take_data(f, n)
       :: true -> select(n : have[opening[f]] .. reached[f]); take_seal(f, n)
       :: acknowledged[f] -> take_acknowledgement(f)
       fi;
       f = 0; n = 0
     }
  :: atomic { flow != NONE && gone[flow] && openings < STORMY_OPENINGS -> reopen() }
  :: serving = NONE /* the sender crashes */
#ifdef CLAIM_BEFORE_STATE
  :: saved_position = position
  :: saved_tuples = tuples
#else
  :: atomic { saved_position = position; saved_tuples = tuples }
#endif
  :: atomic { /* the receiver crashes */
       openings < STORMY_OPENINGS -> tuples = saved_tuples; position = saved_position; reopen()
     }
  :: atomic { heal(); assert(position == ENTRIES); break }
  od
}
