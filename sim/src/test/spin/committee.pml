/*
 * The safety of one committee's consensus, as in ConsensusReplica.java and CatchUp.java: no two motions
 * ever get a quorum of commits. scripts/model-check runs it.
 *
 * Votes are sets that only grow, and a keeper may act on any part of them at any time, which
 * covers loss, delay and reordering. Liars have signed everything. Leaders are left out: a keeper
 * may prepare whatever any leader could justify. The model allows all that the code does, and more.
 *
 * LYING, CRASHED  b and c, which fix the sizes
 * LIARS           how many keepers do lie
 * OLD_DISKS       how many keepers restart with the disk that they had before their first vote
 * BACKUPS         how many restart with such a disk, and know it by its stamp
 * EMPTY_DISKS     how many restart with an empty disk, and know it by its name
 * VACANT          how many seats have no vote
 * SPARE           1 for a spare seat that is taken. A vacant one is the same as none
 * RESTARTS        restarts with a sound disk, which forget only the prepare vote
 * VIEWS           how many views there are. A keeper that restarts votes only from the third
 * NARROW          searches only schedules that test the counting of answers, and so reaches larger
 *                 committees: one motion is put in the first view and the other in the last, and
 *                 the answers of each round of a catch-up come at one instant
 * Planted bugs:   SMALL_QUORUM, NO_SKIP, SKIP_ONE, NO_FENCE, UNNAMED_DISKS, NO_REFILL,
 *                 UNSTAMPED_DISKS, NO_EXTRA_ANSWER, VACATED_VOTE
 */
#ifndef SPARE
#define SPARE 0
#endif
#define SIZE (3 * LYING + 2 * CRASHED + 1 + SPARE)
#ifdef SMALL_QUORUM
#define QUORUM (2 * LYING + CRASHED + SPARE)
#else
#define QUORUM (2 * LYING + CRASHED + 1 + SPARE)
#endif
#ifndef EMPTY_DISKS
#define EMPTY_DISKS 0
#endif
#ifndef BACKUPS
#define BACKUPS 0
#endif
#ifndef VACANT
#define VACANT 0
#endif
#ifdef VACATED_VOTE
#define HONEST (SIZE - LIARS)
#else
#define HONEST (SIZE - LIARS - VACANT)
#endif
/* How many others a keeper catches up from. */
#define ANSWERS (QUORUM - SPARE - VACANT)
#define EVERYONE ((1 << HONEST) - 1)
#define OTHERS (SIZE - VACANT - 1)

#define BIT(set, n) (((set) >> (n)) & 1)
#define COUNT(s) (BIT(s, 0) + BIT(s, 1) + BIT(s, 2) + BIT(s, 3) + BIT(s, 4) + BIT(s, 5))
#define ENOUGH(set) (COUNT(set) + LIARS >= QUORUM)

/* Once a set is a quorum, it no longer matters who is in it. That saves most of the states. */
#define ADD(set) set = set | (1 << i); set = (ENOUGH(set) -> 63 : set)

/* A lock is named by its view plus one, and 0 is none. */
#define PREPARES(view, motion) prepares[(view) * 2 + (motion)]
#define COMMITS(view, motion) commits[(view) * 2 + (motion)]
#define TIMEOUTS(view, lock) timeouts[(view) * (VIEWS + 1) + (lock)]
#define ANSWERED(other) answered[i * HONEST + (other)]
#define LEFT(other) left[i * HONEST + (other)]

byte prepares[VIEWS * 2];
byte commits[VIEWS * 2];
/* Who has left the view, with no lock later than that one. */
byte timeouts[VIEWS * (VIEWS + 1)];
byte decided;
/* The motions are alike, so let the first vote be for motion 0. */
bit begun;

/* On disk. */
byte view[HONEST];
byte lock[HONEST];
bit closed[HONEST];

/* In memory. */
#define VOTING 0
#define ASKING 1
#define FENCING 2
byte mode[HONEST];
bit prepared[HONEST];
byte firstSafe[HONEST];
byte horizon[HONEST];
/* The worth of each other keeper's best answer since the restart, and of the best that has left. */
#define PRESENT 1
#define PARTIAL 2
#define STORED 3
#define CURRENT 4
byte answered[HONEST * HONEST];
byte left[HONEST * HONEST];

/* What it knows itself to have lost, until it has caught up. */
#define RESTORED 1
#define BLANK 2
byte loss[HONEST];
/* Its answers are worth less before this view, which its lost disk may have reached. */
byte refilledAt[HONEST];
byte oldDisks;
byte backups;
byte emptyDisks;
byte restarts;

/* The keeper that acts. */
#define i _pid

byte asked;

hidden int k;
hidden byte other;
hidden byte lowest;
hidden byte found;
hidden byte worth;
hidden byte tally[CURRENT + 1];

inline leave() {
  closed[i] = 1;
  prepared[i] = 0;
  if
  :: mode[i] == VOTING && view[i] < VIEWS - 1 ->
     for (k : lock[i] .. view[i] + 1) { ADD(TIMEOUTS(view[i], k)) }
  :: else
  fi
}

/* Votes that fell short in a view that nobody can return to no longer matter. */
inline tidy() {
  lowest = (oldDisks < OLD_DISKS || backups < BACKUPS || emptyDisks < EMPTY_DISKS -> 0 : VIEWS);
  for (k : 0 .. HONEST - 1) { lowest = (view[k] < lowest -> view[k] : lowest) }
  for (k : 0 .. lowest * 2 - 1) {
    prepares[k] = (ENOUGH(prepares[k]) -> prepares[k] : 0);
    commits[k] = 0
  }
  for (k : 0 .. lowest * (VIEWS + 1) - 1) { timeouts[k] = (ENOUGH(timeouts[k]) -> timeouts[k] : 0) }
}

/* What others have said of an earlier view says nothing of a later one. */
inline advance(next) {
  for (k : 0 .. HONEST - 1) {
    LEFT(k) = (mode[i] == ASKING && next > view[i] -> 0 : LEFT(k))
  }
  view[i] = next;
  refilledAt[i] = (next < refilledAt[i] -> refilledAt[i] : 0);
  tidy()
}

inline enter() {
  found = view[i] + 1;
  advance(found);
  closed[i] = 0;
  prepared[i] = 0;
  if
  :: mode[i] != VOTING || view[i] < firstSafe[i] -> leave()
  :: else -> firstSafe[i] = 0
  fi
}

inline prepare(motion) {
  found = view[i] == 0 || ENOUGH(TIMEOUTS(view[i] - 1, 0));
  for (k : 1 .. view[i]) {
    found = found || (ENOUGH(TIMEOUTS(view[i] - 1, k)) && ENOUGH(PREPARES(k - 1, motion)))
  }
  if
  :: found ->
     begun = 1;
     prepared[i] = 1;
     ADD(PREPARES(view[i], motion))
  :: else
  fi
}

inline commit(motion) {
  lock[i] = view[i] + 1;
  ADD(COMMITS(view[i], motion));
  if
  :: ENOUGH(COMMITS(view[i], motion)) -> decided = decided | (1 << motion)
  :: else
  fi;
  assert(decided != 3)
}

inline forgetAnswers() {
  for (k : 0 .. HONEST - 1) { ANSWERED(k) = 0; LEFT(k) = 0 }
}

inline restart() {
  mode[i] = ASKING;
  firstSafe[i] = 0;
  horizon[i] = 0;
  forgetAnswers();
  leave()
}

/* Keeper j answers with what its disk holds now, whether or not it has caught up itself. */
inline hear(j) {
  found = (view[j] > view[i] -> view[j] : view[i]);
  advance(found);
  lock[i] = (lock[j] > lock[i] -> lock[j] : lock[i]);
  found = view[j] + closed[j] > (mode[i] == ASKING -> view[i] : horizon[i]);
  /* To one that is only behind, a current answer is worth more only beside a lesser one. */
  worth = (refilledAt[j] > 0 -> (loss[i] == BLANK -> PRESENT : PARTIAL)
      : (loss[j] == BLANK -> PRESENT
      : (loss[j] == RESTORED -> PARTIAL
      : (mode[j] == VOTING && (loss[i] || (LYING > 0 && BACKUPS + EMPTY_DISKS > 0)) -> CURRENT : STORED))));
  ANSWERED(j) = (worth > ANSWERED(j) -> worth : ANSWERED(j));
  LEFT(j) = (found && worth > LEFT(j) -> worth : LEFT(j))
}

#ifdef NO_EXTRA_ANSWER
#define EXTRA 0
#else
#define EXTRA (loss[i] != 0)
#endif

/* Finds whether the answers are enough. */
inline count(mustHaveLeft) {
  for (worth : PRESENT .. CURRENT) {
    tally[worth] = LIARS;
    for (k : 0 .. HONEST - 1) { tally[worth] = tally[worth] + ((mustHaveLeft -> LEFT(k) : ANSWERED(k)) >= worth) }
  }
  found = (tally[CURRENT] >= ANSWERS || tally[STORED] >= ANSWERS + EXTRA
      || (LYING > 0 && !loss[i] && tally[CURRENT] >= ANSWERS - 1 && tally[PRESENT] >= ANSWERS)
      || (tally[PRESENT] == OTHERS && (loss[i] == RESTORED || tally[PARTIAL] >= ANSWERS)))
}

inline restoreBackup() {
  backups++;
  view[i] = 0;
  lock[i] = 0;
#ifndef UNSTAMPED_DISKS
  loss[i] = RESTORED;
#endif
  restart()
}

inline loseDisk() {
  emptyDisks++;
  view[i] = 0;
  lock[i] = 0;
#ifndef UNNAMED_DISKS
  loss[i] = BLANK;
#endif
  restart()
}

inline resume() {
  mode[i] = VOTING;
#ifndef NO_REFILL
  refilledAt[i] = (loss[i] && view[i] <= horizon[i] -> horizon[i] + 1 : refilledAt[i]);
#endif
  loss[i] = 0;
#if defined(NO_SKIP)
  firstSafe[i] = 0;
#elif defined(SKIP_ONE)
  firstSafe[i] = horizon[i] + 1;
#else
  firstSafe[i] = horizon[i] + 2;
#endif
  horizon[i] = 0;
  forgetAnswers();
#ifdef NO_SKIP
  closed[i] = 0
#else
  leave()
#endif
}

inline proceed() {
#ifdef NO_FENCE
  count(false);
#else
  count(mode[i] == FENCING);
#endif
  if
  :: found && mode[i] == ASKING -> mode[i] = FENCING; horizon[i] = view[i]
  :: found && mode[i] == FENCING -> resume()
  :: else
  fi
}

#ifdef NARROW
#define IS_PUT(motion) (view[i] == (motion) * (VIEWS - 1))
#else
#define IS_PUT(motion) true
#endif
#define CAN_PREPARE (!closed[i] && !prepared[i])
#define CAN_COMMIT(motion) (!closed[i] && lock[i] <= view[i] && ENOUGH(PREPARES(view[i], motion)))
/* A keeper that jumps over views does no more than one that enters and leaves each of them. */
#define CAN_ENTER (closed[i] && view[i] < VIEWS - 1 && ENOUGH(TIMEOUTS(view[i], view[i] + 1)))
#define CAN_HEAR(j) (j < HONEST && j != i && mode[i] != VOTING)

active [HONEST] proctype keeper() {
end:
  do
  :: d_step { CAN_PREPARE && IS_PUT(0) -> prepare(0); skip }
  :: d_step { CAN_PREPARE && IS_PUT(1) && begun -> prepare(1); skip }
  :: d_step { CAN_COMMIT(0) -> commit(0) }
  :: d_step { CAN_COMMIT(1) -> commit(1) }
  :: d_step { !closed[i] && view[i] < VIEWS - 1 -> leave(); skip }
  :: d_step { CAN_ENTER -> enter(); skip }
  :: d_step { restarts < RESTARTS && loss[i] != BLANK -> restarts++; restart(); skip }
  :: d_step { i == oldDisks && i < OLD_DISKS -> oldDisks++; view[i] = 0; lock[i] = 0; restart(); skip }
  :: d_step { i == OLD_DISKS + backups && backups < BACKUPS -> restoreBackup(); skip }
  :: d_step { i == OLD_DISKS + BACKUPS + emptyDisks && emptyDisks < EMPTY_DISKS -> loseDisk(); skip }
#ifdef NARROW
  :: atomic {
       mode[i] != VOTING -> select(asked : 0 .. EVERYONE);
       d_step {
         for (other : 0 .. HONEST - 1) {
           if
           :: BIT(asked, other) && other != i -> hear(other)
           :: else
           fi
         }
         proceed();
         forgetAnswers();
         asked = 0
       }
     }
#else
  :: d_step { CAN_HEAR(0) -> hear(0) }
  :: d_step { CAN_HEAR(1) -> hear(1) }
  :: d_step { CAN_HEAR(2) -> hear(2) }
#if HONEST > 3
  :: d_step { CAN_HEAR(3) -> hear(3) }
#endif
#if HONEST > 4
  :: d_step { CAN_HEAR(4) -> hear(4) }
#endif
  :: d_step { mode[i] != VOTING -> proceed(); skip }
#endif
  od
}
