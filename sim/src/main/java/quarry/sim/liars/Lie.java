package quarry.sim.liars;

/** The ways in which a peer of the lab can be dishonest. */
public enum Lie {
  /** Every value is wrong, in checks too. */
  ALWAYS_WRONG,
  /** One value in a hundred is wrong. */
  RARELY_WRONG,
  /** One value in 10,000 is wrong. */
  ALMOST_NEVER_WRONG,
  /** Honest for 200 steps, and then always wrong. */
  TURNCOAT,
  /** Runs nothing, and answers at once with the last value that it computed. */
  GUESSES,
  /** Swaps two of the tasks that a step spawns. */
  FALSE_SPAWNS,
  /** Gets every continuation wrong. */
  FALSE_JOINS,
  /** Says true for false. */
  FALSE_TRUE,
  FALSE_FAILURES,
  /** Hosts honestly, contradicts every host that it checks, and publishes proofs against them. */
  FALSE_ACCUSATIONS,
  /** Bids for every check, and then says that the fuel ran out. */
  SPOILT_CHECKS,
  /** Has its accomplices sign false results, and false children in what it asks to be checked. */
  INVENTED_RESULTS,
  /** Sends altered, repeated, replayed and other jobs' certificates as its results. */
  FORGED_CERTIFICATES,
  /** Hints at once that every task is true, and never signs anything that could convict it. */
  FALSE_HINTS,
  /** Finishes nothing, reports great progress, and passes its loans round its accomplices. */
  FALSE_PROGRESS,
  /** Poses as the lender of every loan that it hears of, and takes it over to sit on it. */
  HIJACKED_LOANS,
  /** As a home or a holder, says that it has long held every task, and keeps up that pretence. */
  FALSE_LEDGERS,
  /** As a keeper, proposes false ends, withholds its votes and names false holders of the root. */
  FALSE_KEEPER,
  /** As a board, hides idle peers and spoils the census. */
  FALSE_BOARD,
  /** Gives clients false receipts, false results and false denials. */
  FALSE_GATEWAY,
  /** Testifies that every peer is silent, and spreads verdicts on the living. */
  FALSE_DEATHS,
  /** Asks everyone to check whole jobs, with no bound on fuel. */
  ENDLESS_CHECKS,
  /** Lends copies of whole jobs, which no result needs, to idle peers and to busy ones. */
  NEEDLESS_LOANS,
  /** Changes a field at random in one message of five. */
  GARBLED_MESSAGES,
  /** Stores a forged fact at the homes of every task that it hears of. */
  JUNK_LEDGERS,
  /** Names everyone as a suspect, in its loans and its results. */
  FALSE_SUSPECTS,
  /** Works honestly and hands over when told to, but never has anything certified. */
  NO_CERTIFICATES,
  /** Never serves a payload, though it names itself as a holder. */
  WITHHELD_BYTES,
  /** Serves payloads with a bit changed. */
  FALSE_BYTES,
  /**
   * Gives every loan back as too hard to run. As a keeper, it names itself as the root's holder.
   */
  FALSE_TROUBLE,
  /** Finishes nothing. As a keeper, it names one peer after another as the root's holder. */
  FALSE_HOLDERS,
  /** Finishes nothing, and says by turns that it has lost each loan and that it holds it. */
  FLICKERING_LOANS,
  /** Finishes nothing, and gives each loan back once it has reported on it, to borrow it again. */
  RETURNED_LOANS,
  /** Tells holders that nobody serves their results' payloads. */
  FALSE_LOSSES,
  /**
   * Has holders take it over, and answers that their tasks are its own, or have given trouble. As a
   * backup, it releases the loan that it was shown.
   */
  FALSE_MERGES,
  /** Fills its reports with long reasons, and hints at huge values and at graphs. */
  SWOLLEN_REPORTS,
  /** Fills every checker's queue with batches that claim to take many minutes. */
  LONG_BATCHES,
  /** As a checker, says that it could not fetch the data, or that the items are too old. */
  FALSE_EXCUSES
}
