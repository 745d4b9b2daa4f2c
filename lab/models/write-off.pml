/*
 * Writing off a site, for one shard with two twins (WriteOffFence and TwinElection).
 *
 * A twin's state is the set of the site's tuples that it has, as bits. The site sends any tuple to
 * either twin at any time, also after the write-off has begun, as one that was only cut off would.
 * The twin of another shard that was not chosen does the same with what it derived from the site.
 * Twins crash back to their checkpoints, and learn of the catalog late.
 *
 * The property: every answer that rests on the write-off is computed from one and the same set.
 * Each BROKEN_ define removes one rule, and must then break it.
 */
#ifndef CRASHES
#define CRASHES 2
#endif

typedef Copy {
  byte has;   /* bits 0 and 1 come from the site, bit 2 from another shard */
  byte token; /* drawn at the fence; 0 before it */
}

Copy live[2], saved[2];
bool closed[2]; /* the twin takes the site for closed for ever */

/* The catalog. */
bool begun;
byte chosen;

byte tokens, crashes;
bool answered;
byte answeredFrom;

inline assign(to, from) {
  to.has = from.has;
  to.token = from.token
}

#ifdef BROKEN_NO_FENCE
#define HEARS_SITE true
#else
#define HEARS_SITE (live[me].token == 0)
#endif

#ifdef BROKEN_HEAR_OTHER_SHARDS
#define HEARS_SHARDS true
#else
#define HEARS_SHARDS (live[me].token == 0)
#endif

#ifdef BROKEN_ANY_TWIN_CLOSES
#define MAY_CLOSE (chosen != 0 && live[me].token != 0)
#else
#define MAY_CLOSE (chosen != 0 && live[me].token == chosen)
#endif

#ifdef BROKEN_SECOND_CHOICE
#define MAY_CHOOSE true
#else
#define MAY_CHOOSE (chosen == 0)
#endif

#ifdef BROKEN_COPY_ANY
#define MAY_COPY (chosen != 0 && live[me].token != chosen)
#else
#define MAY_COPY (chosen != 0 && live[me].token != chosen && saved[1 - me].token == chosen)
#endif

active proctype operator() {
  begun = true
}

active [2] proctype twin() {
  bit me = _pid - 1;
end:
  do
  :: d_step { HEARS_SITE -> live[me].has = live[me].has | 1 }
  :: d_step { HEARS_SITE -> live[me].has = live[me].has | 2 }
  :: d_step { HEARS_SHARDS -> live[me].has = live[me].has | 4 }
  :: d_step { begun && live[me].token == 0 ->
#ifdef BROKEN_TOKEN_IS_NODE
       live[me].token = me + 1
#else
       tokens++;
       live[me].token = tokens
#endif
     }
  :: d_step { assign(saved[me], live[me]) }
  /* Either twin may win. Which one has more affects only how much is lost. */
#ifdef BROKEN_TOKEN_IS_NODE
  :: d_step { MAY_CHOOSE && live[me].token != 0 -> chosen = live[me].token }
#else
  :: d_step { MAY_CHOOSE && saved[me].token != 0 -> chosen = saved[me].token }
#endif
  :: d_step { MAY_CLOSE -> closed[me] = true }
  :: d_step { MAY_COPY ->
       assign(saved[me], saved[1 - me]);
#ifdef BROKEN_COPY_ANY
       saved[me].token = chosen;
#endif
       assign(live[me], saved[me]);
       closed[me] = false
     }
  :: d_step { closed[me] ->
       assert(!answered || answeredFrom == live[me].has);
       answered = true;
       answeredFrom = live[me].has
     }
  :: d_step { crashes < CRASHES ->
       crashes++;
       assign(live[me], saved[me]);
       closed[me] = false
     }
  /* An empty disk. */
  :: d_step { crashes < CRASHES ->
       crashes++;
       saved[me].has = 0;
       saved[me].token = 0;
       assign(live[me], saved[me]);
       closed[me] = false
     }
  od
}
