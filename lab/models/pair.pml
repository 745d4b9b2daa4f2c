/*
 * A depot's pair with a spare (docs/protocols.md). Checked by PairModelTest.
 *
 * Each step is one node's, and changes only that node. What a driver (an owner, or a survivor
 * that recruits) has sent stays deliverable after it has crashed, until it opens its next session;
 * a message that is lost is a step that is not taken. Nothing here knows of time, so a member may
 * give its partner up at any moment. That covers a wrong suspicion, and a hand-over, in which the
 * owner goes on leading while its replica recruits the spare.
 *
 * Writes are numbered, and a log is the set of its writes. Left out: creating the log, warming
 * the spare, and copying in chunks (a copy has two steps: drop what differs, then take the rest).
 *
 * A term's random id is the number of its session, which no fault takes back, and an ancestry is a
 * set of those. With ROLLBACKS the whole site may go back to an image and on from there, which
 * forgives what it had acked. A disk from the abandoned time may then return. No twin ever speaks.
 *
 * Each BROKEN_ switch takes one rule away, and must make an assertion fail.
 */

#ifndef EPOCHS
#define EPOCHS 1 /* changes of the pair */
#endif
#ifndef WRITES
#define WRITES 2
#endif
#ifndef SESSIONS
#define SESSIONS 3 /* after the first */
#endif
#ifndef CRASHES
#define CRASHES 0
#endif
#ifndef LOSSES
#define LOSSES 2 /* empty or old disks, each after the one before has been mended */
#endif

#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif

#define NOBODY 3
#define has(big, small) (((big) & (small)) == (small))
#define size(log) (((log) & 1) + ((log) >> 1 & 1) + ((log) >> 2 & 1))
#define max(x, y) ((x) > (y) -> (x) : (y))

typedef Disk {
  byte log; byte term; byte synced; byte ancestry; byte epoch; bool fenced; bool recruited
}

Disk disk[3];
Disk backup;
byte backedUp = NOBODY;
Disk image;

/* In memory. */
bool whole[3];
bool oriented[3];
byte follows[3] = NOBODY;
mtype = { IDLE, WEIGHED, OFFERED, LEADING };
mtype phase[3] = IDLE;

/* A driver's session: what it has sent, and what it has been sent. */
byte peer[3] = NOBODY;
byte sentLog[3];
byte sentTerm[3];
byte sentAncestry[3];
bool offered[3];
bool adopted[3];
byte peerDurable[3];

/* The catalog, and each node's request to it: the pair to follow epoch askedAt - 1. */
byte epoch;
byte owner[EPOCHS + 1];
byte replica[EPOCHS + 1];
byte askedAt[3];
byte askedReplica[3];

/* What clients have been told, and the budget of faults. */
byte acked;
byte writes, sessions, crashes, losses, rollbacks;
byte unmended; /* 0, or 1 + the number of writes that had begun when a disk lost data */

#define view(n) disk[n].epoch
#define member(n) (owner[view(n)] == (n) || replica[view(n)] == (n))
#define spare(n) (3 - owner[view(n)] - replica[view(n)])
#define recruits(n) (peer[n] == spare(n))
#define copies(set) (has(disk[0].log, set) + has(disk[1].log, set) + has(disk[2].log, set))
#define answered(n) (follows[peer[n]] == (n))

/* A copy that knows the other's last term knows all before it. */
#define descends(x, y) (has(disk[x].ancestry, disk[y].ancestry) && disk[x].ancestry != disk[y].ancestry)
#define holds(x, y) has(disk[x].log, disk[y].log)
#define laterEpoch(x, y) (disk[x].synced / 16 > disk[y].synced / 16)

#if defined(BROKEN_LONGEST_LOG_WINS)
#define wins(x, y) (size(disk[x].log) >= size(disk[y].log))
#elif defined(BROKEN_LATER_TERM_WINS)
#define wins(x, y) (holds(x, y) || (!holds(y, x) && disk[x].synced >= disk[y].synced))
#else
#define wins(x, y) (disk[y].synced == 0 || (disk[x].synced > 0 && \
  (holds(x, y) || (!holds(y, x) && (descends(x, y) || (!descends(y, x) && laterEpoch(x, y)))))))
#endif
#define forked(x, y) (!wins(x, y) && !wins(y, x))

#ifdef BROKEN_STALE_SURVIVOR
#define maySurvive(n) member(n)
#else
#define maySurvive(n) whole[n]
#endif

#ifdef BROKEN_FORGET_CHANGE
#define mayHaveAsked(n) false
#else
#define mayHaveAsked(n) (member(n) && view(spare(n)) == view(n) && disk[spare(n)].recruited)
#endif

#ifdef BROKEN_ACK_ON_ONE_DISK
#define committable(n) disk[n].log
#else
#define committable(n) (disk[n].log & peerDurable[n])
#endif

inline leave(who) {
  phase[who] = IDLE;
  follows[who] = NOBODY;
  adopted[who] = false;
  peerDurable[who] = 0
}

inline restart(node) {
  leave(node);
  whole[node] = false;
#ifndef BROKEN_TRUST_OWN_EPOCH
  oriented[node] = false
#endif
}

inline learn(node, newer) {
  if
  :: newer > view(node) ->
     whole[node] = whole[node] && newer == view(node) + 1 && (owner[newer] == node || replica[newer] == node);
     view(node) = newer;
     disk[node].fenced = false;
     disk[node].recruited = false;
     leave(node)
  :: else
  fi
}

/* Hello and State in one step: the peer's log stands still from here on. */
inline greet(node, other) {
  sessions++;
  leave(node);
  if
  :: peer[node] != NOBODY && answered(node) -> follows[peer[node]] = NOBODY
  :: else
  fi;
  leave(other);
  follows[other] = node;
  peer[node] = other;
  offered[node] = false
}

inline copy(from, to) {
  to.log = from.log; to.term = from.term; to.synced = from.synced; to.ancestry = from.ancestry;
  to.epoch = from.epoch; to.fenced = from.fenced; to.recruited = from.recruited
}

inline rollBack(machine) {
  restart(machine);
  copy(image, disk[machine])
}

#define free(n) (oriented[n] && !disk[n].fenced)
#define mayGreet(n, other) (sessions < SESSIONS && free(n) && free(other) && view(n) == view(other))

proctype Node(byte n) {
end:
  do
  /* Which pair is it? Ask the catalog, or every other node. Void a change that may be under way. */
  :: d_step { view(n) < epoch -> learn(n, epoch) }
  :: d_step { !oriented[n] && !mayHaveAsked(n) &&
       (view(n) == epoch || (view(0) <= view(n) && view(1) <= view(n) && view(2) <= view(n))) ->
       oriented[n] = true }
  :: d_step { (!oriented[n] || disk[n].fenced) && member(n) && view(n) == epoch && epoch < EPOCHS ->
       epoch++; owner[epoch] = owner[epoch - 1]; replica[epoch] = replica[epoch - 1];
       learn(n, epoch); oriented[n] = true }

  /* The owner reconciles. At a fork the site stops, and only a rollback may cause one. */
  :: d_step { owner[view(n)] == n && mayGreet(n, replica[view(n)]) && forked(n, replica[view(n)]) ->
       assert(rollbacks > 0) }
  :: d_step { owner[view(n)] == n && mayGreet(n, replica[view(n)]) && !forked(n, replica[view(n)]) ->
       greet(n, replica[view(n)]);
       sentLog[n] = (wins(n, peer[n]) -> disk[n].log : disk[peer[n]].log);
       sentAncestry[n] = disk[n].ancestry | disk[peer[n]].ancestry | 1 << sessions;
       sentTerm[n] = 1 + max(16 * view(n), max(disk[n].term, disk[peer[n]].term));
       disk[n].log = disk[n].log & sentLog[n];
       phase[n] = WEIGHED }
  :: d_step { phase[n] == WEIGHED ->
       disk[n].log = sentLog[n]; disk[n].term = sentTerm[n];
       offered[n] = true; phase[n] = OFFERED }
  :: d_step { phase[n] == OFFERED && adopted[n] && !recruits(n) ->
       disk[n].synced = sentTerm[n]; disk[n].ancestry = sentAncestry[n];
       whole[n] = true; phase[n] = LEADING;
       assert(view(n) < epoch || has(disk[n].log, acked)) }

  /* The replica, or a recruit, adopts the driver's log and then takes its appends. */
  :: d_step { follows[n] != NOBODY && offered[follows[n]] && !has(sentLog[follows[n]], disk[n].log) ->
       disk[n].log = disk[n].log & sentLog[follows[n]] }
  :: d_step { follows[n] != NOBODY && offered[follows[n]] && has(sentLog[follows[n]], disk[n].log) ->
       disk[n].log = sentLog[follows[n]];
       disk[n].synced = sentTerm[follows[n]];
       disk[n].ancestry = sentAncestry[follows[n]];
       disk[n].term = max(disk[n].term, disk[n].synced);
       whole[n] = member(n);
       disk[n].recruited = !member(n);
       if
       :: phase[follows[n]] != IDLE ->
          adopted[follows[n]] = true; peerDurable[follows[n]] = disk[n].log
       :: else
       fi }

  /* A write goes to both disks at once, and is acked when both have it. */
  :: d_step { phase[n] == LEADING && writes < WRITES ->
       sentLog[n] = sentLog[n] | 1 << writes; writes++ }
  :: d_step { phase[n] == LEADING && disk[n].log != sentLog[n] -> disk[n].log = sentLog[n] }
  :: d_step { phase[n] == LEADING && !has(acked, committable(n)) ->
       assert(has(committable(n), acked));
       acked = committable(n);
       if
       :: unmended && acked >> (unmended - 1) -> unmended = 0
       :: else
       fi;
       assert(unmended || copies(acked) >= 2) }

  /* A survivor copies its log to the spare, fences the pair, and asks the catalog. */
  :: d_step { view(n) < EPOCHS && maySurvive(n) && mayGreet(n, spare(n)) ->
       greet(n, spare(n));
       sentLog[n] = disk[n].log; sentTerm[n] = disk[n].synced; sentAncestry[n] = disk[n].ancestry;
#ifdef BROKEN_CHANGE_BEFORE_COPY
       adopted[n] = true;
#else
       offered[n] = true;
#endif
       phase[n] = OFFERED }
  :: d_step { phase[n] == OFFERED && adopted[n] && recruits(n) ->
#ifndef BROKEN_NO_FENCE
       disk[n].fenced = true;
#endif
       askedAt[n] = view(n) + 1; askedReplica[n] = peer[n]; leave(n) }
  :: d_step { askedAt[n] ->
       if
       :: askedAt[n] == epoch + 1 -> epoch++; owner[epoch] = n; replica[epoch] = askedReplica[n]
       :: else
       fi;
       askedAt[n] = 0; askedReplica[n] = 0 }

  /* Faults. A copy of a disk has what was written, whether or not that was synced. */
  :: d_step { crashes < CRASHES -> crashes++; restart(n) }
  :: d_step { backedUp == NOBODY && losses < LOSSES ->
       backedUp = n; copy(disk[n], backup);
       backup.log = (phase[n] == LEADING -> sentLog[n] : disk[n].log) }
  :: d_step { backedUp == n && losses < LOSSES && !unmended ->
       losses++; unmended = 1 + writes; restart(n); copy(backup, disk[n]) }
  :: d_step { losses < LOSSES && !unmended ->
       losses++; unmended = 1 + writes; restart(n);
       disk[n].log = 0; disk[n].term = 0; disk[n].synced = 0; disk[n].ancestry = 0; view(n) = 0;
       disk[n].fenced = false; disk[n].recruited = false }
  :: d_step { rollbacks < ROLLBACKS && image.synced == 0 && disk[n].synced > 0 -> copy(disk[n], image) }
  :: d_step { n == 0 && rollbacks < ROLLBACKS && image.synced > 0 ->
       rollbacks++; acked = 0; unmended = 0; rollBack(0); rollBack(1); rollBack(2) }
  od
}

/* Node 0 leads, with node 1, in term 1. */
init {
  atomic {
    owner[0] = 0; replica[0] = 1;
    oriented[0] = true; oriented[1] = true; oriented[2] = true;
    whole[0] = true; whole[1] = true;
    disk[0].term = 1; disk[0].synced = 1; disk[1].term = 1; disk[1].synced = 1;
    phase[0] = LEADING; peer[0] = 1; follows[1] = 0;
    sentTerm[0] = 1; offered[0] = true; adopted[0] = true;
    run Node(0); run Node(1); run Node(2)
  }
}
