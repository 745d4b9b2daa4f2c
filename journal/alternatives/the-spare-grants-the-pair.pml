/*
 * A failover within a site: the spare grants the next pair, and the catalog hears of it later.
 * See a-close-without-the-owner.md. No build runs it.
 *
 * The owner and the replica begin in step. Each fact is one that the close would make late, and a
 * log is a set of facts and the close. Either member may give the other up at any time. A member
 * that crashes is gone for good. The spare comes back from each crash, with any disk it has had.
 *
 *   TODAY        no grants: the catalog chooses the pair
 *   (nothing)    the spare grants once, by its disk, and the catalog is told afterwards
 *   ARBITER      only a process that both members have named may grant. While a member has named
 *                one, it goes on with no other
 *   WITH_FACTS   the new pair also takes facts before the catalog has heard
 *   NEVER_STUCK  demands today's promise: a whole member, a spare that runs and the catalog go on
 */
#define OWNER 0
#define REPLICA 1
#define NOBODY 2
#define FACTS 3
#define CLOSE 4
#define LIVES 3

byte log[2];
bool runs[2] = true;
bool fenced[2];  /* it commits nothing more with its old partner */
bool leads[2];   /* with the spare */
bool asks[2];    /* the catalog, for that pair */
byte arbiter[2]; /* the life of the spare that it has named, or 0 */

byte spareLog;
byte life = 1;
bool spareRuns = true;
byte granted = NOBODY; /* on the spare's disk */
byte follows = NOBODY; /* in its memory */

byte chosen = NOBODY; /* by the catalog */
byte written;
byte acked;
bool announced;
byte counted; /* the facts below the announced close */

#define inStep (runs[OWNER] && runs[REPLICA] && !fenced[OWNER] && !fenced[REPLICA])
#define hasSpare(n) (leads[n] && runs[n] && spareRuns && follows == n)
#define isFree(n) (spareRuns && (granted == NOBODY || granted == n))

#if defined(TODAY)
#define mayBeGranted(n) false
#define mayAsk(n) spareRuns
#elif defined(ARBITER)
#define mayBeGranted(n) (isFree(n) && arbiter[n] == life)
#define mayAsk(n) (isFree(n) && (arbiter[n] == 0 || arbiter[n] == life))
#else
#define mayBeGranted(n) isFree(n)
#define mayAsk(n) isFree(n)
#endif

#ifdef WITH_FACTS
#define takesFacts(n) true
#else
#define takesFacts(n) (chosen == n)
#endif

/* Both disks of a pair have these entries. */
inline commit(entries) {
  assert((entries & acked) == acked);
  assert(!announced || (entries & FACTS) == counted);
  acked = entries & FACTS;
  if
  :: entries & CLOSE -> announced = true; counted = entries & FACTS
  :: else
  fi
}

inline write(n) {
  log[n] = log[n] | 1 << written;
  written++
}

inline recruit(n) {
  fenced[n] = true; asks[n] = true;
  spareLog = log[n]; follows = n; granted = n
}

proctype Member(byte n) {
end:
  do
  /* The first pair. */
  :: d_step { n == OWNER && runs[n] && !fenced[n] && !(log[n] & CLOSE) && written < 2 -> write(n) }
  :: d_step { n == OWNER && runs[n] && !fenced[n] && !(log[n] & CLOSE) -> log[n] = log[n] | CLOSE }
  :: d_step { n == REPLICA && inStep && log[n] != log[OWNER] -> log[n] = log[OWNER] }
  :: d_step { n == OWNER && inStep && log[n] == log[REPLICA] -> commit(log[n]) }

#ifdef ARBITER
  /* A member names a process only in its session. In one step, which favors the design. */
  :: d_step { n == OWNER && inStep -> arbiter[OWNER] = (spareRuns -> life : 0); arbiter[REPLICA] = arbiter[OWNER] }
#endif

  /* It gives its partner up. */
  :: d_step { runs[n] && !fenced[n] && mayBeGranted(n) -> recruit(n); leads[n] = true }
  :: d_step { runs[n] && !fenced[n] && mayAsk(n) -> recruit(n) }
  :: d_step { asks[n] && chosen == NOBODY -> chosen = n; leads[n] = true }
  :: d_step { chosen == n && runs[n] && spareRuns && follows != n -> spareLog = log[n]; follows = n; granted = n }

  /* The next pair. */
  :: d_step { hasSpare(n) && takesFacts(n) && !(log[n] & CLOSE) && written < 2 -> write(n) }
  :: d_step { hasSpare(n) && !(log[n] & CLOSE) -> log[n] = log[n] | CLOSE }
  :: d_step { hasSpare(n) -> spareLog = log[n]; commit(log[n]) }

  :: d_step { runs[n] && runs[1 - n] -> runs[n] = false }
#ifdef NEVER_STUCK
  :: d_step { runs[n] && !runs[1 - n] && !fenced[n] && !fenced[1 - n] && spareRuns -> assert(mayAsk(n)) }
#endif
  od
}

proctype Spare() {
end:
  do
  :: d_step { spareRuns && life < LIVES -> spareRuns = false; follows = NOBODY }
  :: d_step { !spareRuns -> spareRuns = true; life++ }
  :: d_step { !spareRuns -> spareRuns = true; life++; spareLog = 0; granted = NOBODY }
  od
}

init {
  atomic { run Member(OWNER); run Member(REPLICA); run Spare() }
}
