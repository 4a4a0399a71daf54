package quarry.core.kernel;

/** Every duration of the work core, with its reason. No result depends on any of them. */
public final class Timings {
  /** The loans of a young job are renewed, and its ledgers deposited, once a tick. */
  public static final long TICK_MS = 1_000;

  // Loans. Silence is counted in ticks and not timed, so a sleep or a clock jump expires nothing.

  /** A lender gives a holder up after so many renewals without an answer. */
  public static final int LOST_TICKS = 3;

  /** A holder leaves word at its lender's homes after so many, in time for whoever reads them. */
  public static final int SILENT_TICKS = 3;

  /** A holder gives a lender up after so many. */
  public static final int LAPSE_TICKS = 5;

  /** All but the first keepers of a job renew the loan of its root this seldom. */
  public static final int LATER_KEEPERS_TICKS = 4;

  /** And up to so many times more seldom, while nobody is in doubt about its holder. */
  public static final int QUIET_ROOT_STRETCH = 4;

  /** A holder that only keeps the proof of a hint hears from its lender this seldom. */
  public static final int PARKED_RENEWAL_TICKS = 30;

  /** The steps of a resting task pause after so many. Most are adopted sooner. */
  public static final int PAUSE_TICKS = 4;

  /** How long a task with no lender waits to be adopted, beyond its job's pace. */
  public static final int ORPHAN_TICKS = 30;

  /** The same if it has a step or a check in hand, which a liar could otherwise undo at will. */
  public static final int BUSY_ORPHAN_TICKS = 120;

  /** An orphan asks the keepers whether its job has ended after so many, and then this often. */
  public static final int FIRST_END_ASKED_TICK = 2;

  public static final int END_ASKED_TICKS = 10;

  /** A new holder may be too young to take over when it is first told to, so it is told again. */
  public static final int MERGE_TICKS = 3;

  /** A loan that has waited this long for a core is better off on another. */
  public static final long UNSTARTED_MS = 500;

  /** A peer that leaves waits this long for last checks, and sends their results on. */
  public static final long LEAVE_MS = 1_500;

  // Deadlines. A liar costs a job one deadline, and a deadline that is too near costs a hand-over.

  /** On top of a step's time: a steal, loading the code, and a report. */
  public static final long STEP_SLACK_MS = 900;

  /** On top of a part of its age, for a task that has spawned. Most loans end within it. */
  public static final long SPAWNED_SLACK_MS = 1_900;

  /** No peer's word makes a step count as longer than this. */
  public static final long LONGEST_STEP_MS = 60_000;

  /** A step this long is worth keeping for its check, when another run of it has won. */
  public static final long VERY_LONG_STEP_MS = 35_000;

  /** About how long a step can run before its fuel is spent. */
  public static final long STEP_LIMIT_MS = 600_000;

  /** Taking a core from other work waits for twice what the job has had, within these bounds. */
  public static final long MIN_DISPLACING_MS = 1_500;

  public static final long MAX_DISPLACING_MS = 8_000;

  /** Each keeper backs a root up this much later than the one before, whose news then has come. */
  public static final long KEEPER_STAGGER_MS = 1_500;

  /** Likewise for lending a root that has no holder. */
  public static final int KEEPER_STAGGER_TICKS = 2;

  /** The first keeper repeats who holds the root this often. */
  public static final int ANNOUNCE_TICKS = 10;

  /** A holder of a root that lasts this long was no false lead. */
  public static final long LASTING_MS = 10_000;

  /** A keeper that has just started lends no saved root until no peer has come for this long. */
  public static final long ARRIVAL_GAP_MS = 4_000;

  /** From this age on it lends at once, since peers come to a large grid all the time. */
  public static final long ARRIVALS_MS = 30_000;

  /** A keeper runs a root itself if a core is free this soon. */
  public static final long ROOT_WAIT_MS = 150;

  /**
   * A holder with no new certificate for so many ticks, and a few steps, drops what it was only
   * told. Backups see to nearly every lie well before.
   */
  public static final int STANDSTILL_TICKS = 120;

  /** It then believes no notes in ledgers for so many, which outlasts their late news. */
  public static final int DISBELIEF_TICKS = 30;

  /** A loan's leftmost task goes first once the job's others here have had the cores so long. */
  public static final long PASSED_OVER_MS = 5_000;

  /** How long a suspect stays one in a job. An honest one was unlucky, and is wanted back. */
  public static final int SUSPECT_S = 120;

  /** The most that one suspect's bars add up to. */
  public static final int LONGEST_BAR_S = 10 * SUSPECT_S;

  /** How long a lender shuts out an owner that sent it a forgery, which it cannot prove. */
  public static final long DISTRUST_MS = 600_000;

  /** A task that brought three workers down waits this long, and twice as long each time. */
  public static final long FIRST_RETRY_MS = 10_000;

  public static final long LAST_RETRY_MS = 600_000;

  /** A task whose payloads are being made again looks for them this often. */
  public static final long PAYLOAD_RETRY_MS = 1_000;

  /** A task that has failed on a peer is on offer for this long before it runs there again. */
  public static final long OTHERS_FIRST_MS = 2_000;

  /** A peer that had no room for a job's task or result tries again after this long. */
  public static final long NO_ROOM_MS = 5_000;

  // Homes.

  /** Homes are a cache: past this, computing again is better than waiting. */
  public static final long READ_MS = 800;

  /** A holder that is alive has handed over by then, and homes have the rest of that time. */
  public static final long HAND_OVER_MS = 300;

  /** A holder tells its homes at each tick that finds this much more work done. */
  public static final long DEPOSIT_MICROS = 500_000;

  /** And this often in any case. In a full grid most holdings get a core seldom. */
  public static final int DEPOSIT_TICKS = 5;

  /** A home passes on what it gets so soon after a lookup. */
  public static final long LATE_NEWS_MS = 10_000;

  /** An orphan may notice so much later that it is one. */
  public static final long LATE_NOTES_MS = LATE_NEWS_MS + JobPace.MOST_TICKS * TICK_MS;

  /** It passes facts on for longer, since a lost holder's checks may wait long for a core. */
  public static final long LATE_FACTS_MS = 90_000;

  /** A step this long is worth its checker's deposit, if its host has gone. */
  public static final long SALVAGED_MICROS = 1_000_000;

  /** By then gossip has told of a host that went just before its verdict. */
  public static final long NOTICED_MS = 10_000;

  /** A home writes to its disk this often, which bounds what a power cut loses. */
  public static final long FLUSH_MS = 5_000;

  /** A young job's outcome stays this long, until its lender has it in a ledger of its own. */
  public static final long ENDING_MS = 10_000;

  /** A holder looks this often whether its task's homes have changed. */
  public static final int REHOME_TICKS = 10;

  /** What was read and has not been needed for so long, never will be. */
  public static final int KNOWN_TICKS = 300;

  // Cores.

  /** Work this short runs beside the slots, so it never waits behind a long step. */
  public static final long EXPRESS_MICROS = 20_000;

  /** A job whose waiting tasks take longer than this has them lent like any other. */
  public static final long HEAVY_JOIN_MICROS = 1_500;

  /** A step that has run this long is no usual one, which would have been cut by now. */
  public static final long LONG_STEP_MS = 450;

  /** A step that has run this much longer than its job's others may be a needless, endless one. */
  public static final long OVERLONG_MS = 3_000;

  /** A paused step gets turns again once it has waited this much longer than it has run. */
  public static final long PAUSE_PATIENCE_MS = 1_000;

  public static final long TURN_MS = 250;

  /** A new holding is cut eagerly for this long, so that idle peers hear of its tasks. */
  public static final long YOUNG_MS = 100;

  /** A peer that must start a worker is not late until it could have started so many. */
  public static final int STARTS_OF_PATIENCE = 3;

  /** A job's code stays loaded this long after its last use. */
  public static final long LINGER_MS = 20_000;

  // Checks.

  /** Small enough that a job's last checks are short, large enough that signing costs little. */
  public static final long BATCH_MICROS = 300_000;

  /** The same while cores are idle, which can check small batches side by side. */
  public static final long SMALL_BATCH_MICROS = 40_000;

  /** A witness runs little of a batch, so a job's end seldom waits for a long one of this kind. */
  public static final long WITNESSED_BATCH_MICROS = 1_000_000;

  /** Less than this is not worth a certificate, and is checked with the task above it. */
  public static final long CRUMB_MICROS = 40_000;

  /** A spawn that has stayed open this long is checked anyway, in case this machine is broken. */
  public static final long OPEN_SPAWN_MS = 4_000;

  /** Work may rest on a hint for this long, and four times as long as the hint took. */
  public static final long ON_HINT_MS = 10_000;

  /**
   * A check that something waits for goes to the soonest of several peers if it takes this long.
   */
  public static final long CANVASS_MICROS = 30_000;

  /** A check this long always does, since behind it another would wait for seconds. */
  public static final long LONG_CHECK_MICROS = 1_500_000;

  /**
   * A checker with more than this queued for each slot refuses. If many did, a liar would be drawn
   * more often.
   */
  public static final long BACKLOG_MICROS = 30_000_000;

  /** The same where a job's hosts check each other, and a refusal costs no stranger a fetch. */
  public static final long HOSTS_BACKLOG_MICROS = 6_000_000;

  /** There, a batch that nothing waits for goes to a stranger only after this long. */
  public static final long HOSTS_FIRST_MS = 5_000;

  public static final long BID_MS = 300;

  /** On top of twice its time, before a second checker is engaged. */
  public static final long CHECK_SLACK_MS = 1_000;

  /**
   * A checker asks this soon whether a check is still wanted, and then at the job's pace. Most end
   * sooner.
   */
  public static final long STILL_WANTED_MS = 2_000;

  /** A host that has found too few checkers asks again at least this often. */
  public static final long LONGEST_REST_MS = 10_000;

  /** A batch that has waited this long for its checks, and four times its own time, is stranded. */
  public static final long STRANDED_MS = 15_000;

  /** Members who refuse to check may only be busy. After this long a dispute ends without them. */
  public static final long ABSENT_MS = 60_000;

  /** One of the peers that a host draws its checkers from is replaced this often. */
  public static final long POOL_MS = 3_000;

  /** The same among a job's hosts, where each new checker costs a link, and the inputs it lacks. */
  public static final long HOSTS_POOL_MS = 30_000;

  /** A bulletin reaches most peers that are awake within this. */
  public static final long BULLETIN_MS = 1_000;

  /** A host that has failed on an item where another was caught tries it again after this. */
  public static final long SPECIMEN_RETRY_MS = 300_000;

  /** A peer that cannot run such an item yet looks this often. */
  public static final long SPECIMEN_POLL_MS = 20_000;

  /** Such an item is passed on for so long. If the bug is still about by then, it gives another. */
  public static final long SPECIMEN_MS = 3_600_000;

  /** Status names the cause of any wait that is longer than this. */
  public static final long EXPLAIN_MS = 3_000;

  /** A new holder splits its task again, which is no progress. */
  public static final long LEAST_PROGRESS_MICROS = 10_000;

  /** A job's totals dip when it changes hands. For this long, regaining them is not progress. */
  public static final long REGAIN_MS = 30_000;

  private Timings() {}
}
