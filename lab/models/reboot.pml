/*
 * What a site does when both its members start (RestoreCheck). The pair is one log here, which is
 * a length: pair.pml has its two copies.
 *
 * Tally nodes see the log at any time while they are up, keep what they have seen, and tell the
 * others that are up. The site also reports its length. Nodes go down and come back, and then have
 * forgotten the reports, but may take over another's, with all that this one has seen. A long pause
 * is the same as being down. The site's machines reboot, which may also roll them back, and its processes
 * restart. Its hosts vouch for their stores again at any moment after a start.
 *
 * The property: a site that was not cut off as it decided serves only a log that has all that any
 * tally node has seen. One that was cut off is outside it from then on, since no node can know.
 * So is one that goes by a node which ran, and yet heard neither the site nor the node that saw more.
 * NO_NEWS leaves the reports and the telling out, which allows larger bounds.
 * Each BROKEN_ define removes one rule, and must then break it.
 */
#ifndef STARTS
#define STARTS 2
#endif
#define NODES 3
#ifndef WRITES
#define WRITES 1
#endif

byte length, writes, starts;
byte seen[NODES];
bool down[NODES];

bool serving = true, lineDown, excused;
bool vouched = true; /* by the hosts */
bool doubt;          /* on the disks */
bool checking;
bool agreed[NODES];

#define UNHEARD 255
byte reported[NODES] = UNHEARD; /* to the running process */
bool deaf[NODES];               /* it has lost news since that report */
bool watched, byADeafNode;

inline tell(other) {
  if
  :: down[other] || other == _pid
  :: else ->
     if
     :: seen[other] = (length > seen[other] -> length : seen[other])
     :: deaf[other] = true
     fi
  fi
}

#define mayTakeOver(other) (!down[_pid] && !down[other] && reported[_pid] == UNHEARD && reported[other] != UNHEARD)

inline takeOver(other) {
#ifndef BROKEN_WATCH_WITHOUT_ITS_NEWS
  seen[_pid] = (seen[other] > seen[_pid] -> seen[other] : seen[_pid]);
#endif
  reported[_pid] = reported[other];
  deaf[_pid] = deaf[other]
}

inline start() {
  starts++;
  serving = false;
  checking = true;
#ifdef BROKEN_FORGET_DOUBT
  doubt = !vouched;
#elif defined(BROKEN_TRUST_A_REBOOT)
  doubt = false;
#else
  doubt = doubt || !vouched;
#endif
#ifndef BROKEN_KEEP_OLD_REPLIES
  agreed[0] = false; agreed[1] = false; agreed[2] = false;
  watched = false; byADeafNode = false
#endif
}

inline serve() {
  checking = false;
  doubt = false;
  serving = true;
  assert(excused || (length >= seen[0] && length >= seen[1] && length >= seen[2]))
}

#ifdef BROKEN_FIRST_NODE
#define CONFIRMED (agreed[0] || agreed[1] || agreed[2])
#elif defined(BROKEN_MAJORITY)
#define CONFIRMED (agreed[0] + agreed[1] + agreed[2] >= 2)
#else
#define CONFIRMED (agreed[0] && agreed[1] && agreed[2])
#endif
#ifdef BROKEN_TRUST_ANY_REPORT
#define WATCHES (reported[_pid] != UNHEARD)
#else
#define WATCHES (reported[_pid] <= length)
#endif
#define ALL_BUT_ONE (agreed[0] + agreed[1] + agreed[2] == NODES - 1)
#define CUT_OFF (lineDown || (down[0] && down[1] && down[2]))

active [NODES] proctype tally() {
end:
  do
  :: atomic {
       down[_pid] = !down[_pid];
#ifndef BROKEN_WATCH_THROUGH_A_RESTART
       reported[_pid] = UNHEARD;
#endif
       deaf[_pid] = false
     }
#ifndef NO_NEWS
  :: atomic { mayTakeOver((_pid + 1) % NODES) -> takeOver((_pid + 1) % NODES) }
  :: atomic { mayTakeOver((_pid + 2) % NODES) -> takeOver((_pid + 2) % NODES) }
  :: atomic { serving && !down[_pid] && !lineDown -> reported[_pid] = length; deaf[_pid] = false }
#endif
  :: atomic {
       serving && !down[_pid] && !lineDown && length > seen[_pid] ->
       seen[_pid] = length;
#ifndef NO_NEWS
       tell(0); tell(1); tell(2)
#endif
     }
  :: atomic {
       checking && !down[_pid] && !lineDown ->
       if
       :: seen[_pid] > length -> checking = false /* an old copy */
       :: else ->
          agreed[_pid] = true;
          if
          :: WATCHES && !watched -> watched = true; byADeafNode = deaf[_pid]
          :: else
          fi
       fi
     }
  od
}

active proctype site() {
end:
  do
  :: lineDown = !lineDown
  :: vouched = true
  :: atomic { serving && writes < WRITES -> writes++; length++ }
  :: atomic { starts < STARTS -> start() }
  :: atomic {
       starts < STARTS ->
       vouched = false;
       do
       :: length > 0 -> length--; doubt = false
       :: break
       od;
       start()
     }
  :: atomic { checking && (!doubt || CONFIRMED) -> serve() }
  :: atomic { checking && watched && ALL_BUT_ONE -> excused = excused || byADeafNode; serve() }
  :: atomic { checking && doubt && CUT_OFF -> excused = true; serve() }
  od
}
