/*
 * A depot joins while a twin answers without some of the others (Sponsor, Admissions and
 * UnlistedDepots).
 *
 * Depots close, promise a quorum, write the newcomer's news, leave or are written off. The twin
 * hears any prefix of each log, and can go back to an empty disk. It never hears of the newcomer
 * from the catalog, which may forget all that it was told. One note stands for what the tally
 * nodes have heard of each depot.
 *
 * The property: the newcomer joins no lower than any time through which the twin, with no news of
 * it, took it to have no facts. Each BROKEN_ define removes one rule, and must then break it.
 */
#ifndef N
#define N 3
#endif
/* The promise: J sponsors, or DEPOTS with those that have gone. The fleet may have grown since. */
#define J 2
#ifndef DEPOTS
#define DEPOTS N
#endif
#define LAST 1
#define NONE 255

/* The depots' logs. A depot with news closes no more, since no twin without it hears that. */
byte closed[N];
bool promised[N], news[N], left[N];

/* The twin. */
byte heard[N];
bool heardPromise[N], heardGone[N];
byte noted[N];

/* The catalog. It can only know of fewer vouchers than have the news, which admits no lower. */
bool lost[N];

byte relied;
byte joinedAt = NONE;

byte i, t, open, all;
bool blocked;

#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef BROKEN_ONE_TOO_MANY_PASSED
#define TWIN_J (J + 1)
#else
#define TWIN_J J
#endif

#ifdef BROKEN_PROMISE_ASSUMED
#define HAS_PROMISED(d) true
#else
#define HAS_PROMISED(d) heardPromise[d]
#endif

#ifdef BROKEN_LOST_VOUCHER_COUNTS
#define VOUCHES(d) (news[d])
#else
#define VOUCHES(d) (news[d] && !lost[d])
#endif

#ifdef BROKEN_LOST_CLOSES_IGNORED
#define LAST_OF_LOST(d) 0
#else
#define LAST_OF_LOST(d) noted[d]
#endif

#ifdef BROKEN_LEFT_CLOSES_IGNORED
#define LAST_OF_LEFT(d) 0
#else
#define LAST_OF_LEFT(d) closed[d]
#endif

#ifdef BROKEN_NO_FENCE
#define HEARS(d) true
#else
#define HEARS(d) !lost[d]
#endif

#ifdef BROKEN_GONE_NEVER_COUNT
#define TWIN_N (N + 1)
#else
#define TWIN_N DEPOTS
#endif

inline tidy() {
  i = 0; t = 0; open = 0; all = 0; blocked = false
}

/* The twin relies on a time if the depots that are behind it could admit nobody. */
inline answer(time) {
  for (i : 0 .. N - 1) {
    t = MAX(t, heard[i]);
    all = all + (heard[i] < time);
    open = open + (heard[i] < time && !heardGone[i])
  }
  for (i : 0 .. N - 1) {
    blocked = blocked || (heard[i] < time && !heardGone[i]
                          && (!HAS_PROMISED(i) || open >= TWIN_J || all >= TWIN_N))
  }
  relied = (!blocked && time <= t -> MAX(relied, time) : relied);
  tidy()
}

/* Any time with a quorum beneath it may be the one that the catalog finds. */
inline admit(me, time) {
  for (i : 0 .. N - 1) {
    if
    :: VOUCHES(i) -> open = open + (closed[i] <= time); all = all + (closed[i] <= time)
    :: !VOUCHES(i) && lost[i] -> all = all + (LAST_OF_LOST(i) <= time)
    :: !VOUCHES(i) && !lost[i] && left[i] -> all = all + (LAST_OF_LEFT(i) <= time)
    :: else
    fi
  }
#ifdef BROKEN_SPONSOR_ALONE
  blocked = false;
#else
  blocked = promised[me] && open < J && all < DEPOTS;
#endif
  joinedAt = (!blocked && closed[me] <= time && time < joinedAt -> time : joinedAt);
  tidy()
}

/* A write-off is a change that the twin follows, so it comes before any join or not at all.
   The first depot never goes. */
active [N] proctype depot() {
  byte me = _pid;
end:
  do
  :: d_step { !news[me] && !left[me] && closed[me] < LAST -> closed[me]++ }
  :: d_step { !news[me] && !left[me] -> promised[me] = true }
  :: d_step { !news[me] && !left[me] && me > 0 -> left[me] = true }
  :: d_step { !left[me] -> news[me] = true }
  :: d_step { joinedAt == NONE && me > 0 -> lost[me] = true }
  :: d_step { news[me] && !lost[me] -> admit(me, 0) }
  :: d_step { news[me] && !lost[me] -> admit(me, 1) }

  :: d_step { HEARS(me) && heard[me] < closed[me] -> heard[me]++; noted[me] = MAX(noted[me], heard[me]) }
  :: d_step { HEARS(me) && promised[me] -> heardPromise[me] = true }
  :: d_step { lost[me] || (left[me] && heard[me] == closed[me]) -> heardGone[me] = true }
  :: d_step { heard[me] = 0; heardPromise[me] = false; heardGone[me] = false }
  od
}

active proctype twin() {
end:
  do
  :: d_step { answer(LAST) }
  :: assert(relied <= joinedAt)
  od
}
