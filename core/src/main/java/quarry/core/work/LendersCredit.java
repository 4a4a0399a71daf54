package quarry.core.work;

import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Credit;
import quarry.core.kernel.Repeater;
import quarry.model.Hash;

/**
 * The {@link Credit} of lenders, apart for each job. A cancel makes honest lenders drop their
 * loans, so one balance for all jobs would soon have every member in debt with every other.
 */
final class LendersCredit {
  private static final int MAX_JOBS = 16;

  /** A job's debtors are avoided for so long after one of them has lent a task of it again. */
  private static final long IN_FORCE_MS = 30_000;

  /** Honest lenders drop loans too, as in a search, and an idle core must find work within 2 s. */
  private static final long MAX_WAIT_MS = 1_000;

  private static final long KEPT_MS = 600_000;

  private static final class Book {
    final Credit credit;
    long usedMs;
    long inForceUntilMs = Long.MIN_VALUE;

    Book(Credit credit) {
      this.credit = credit;
    }

    long waitMs(PeerId lender) {
      return Math.min(credit.waitMs(lender), MAX_WAIT_MS);
    }
  }

  private final Clock clock;
  private final Lru<Hash, Book> books = new Lru<>(MAX_JOBS);
  private final Repeater sweeps;

  LendersCredit(Clock clock) {
    this.clock = clock;
    sweeps = new Repeater(clock, () -> KEPT_MS, () -> !books.isEmpty(), this::sweep);
  }

  Credit in(Job job) {
    return bookOf(job).credit;
  }

  private Book bookOf(Job job) {
    Book book = books.computeIfAbsent(job.id(), _ -> new Book(new Credit(clock)));
    book.usedMs = clock.nowMs();
    sweeps.keepGoing();
    return book;
  }

  /** A thief does not know which job it would be lent, so this is the longest wait in force. */
  long waitMs(PeerId lender) {
    long waitMs = 0;
    for (Book book : books.values()) {
      if (clock.nowMs() < book.inForceUntilMs) {
        waitMs = Math.max(waitMs, book.waitMs(lender));
      }
    }
    return waitMs;
  }

  /** Whether the lender owes more in this job than its machine was known to. */
  boolean unmasks(Identity lender, Job job) {
    long knownMs = waitMs(lender.peer());
    Book book = bookOf(job);
    boolean isNew = book.credit.unmasks(lender);
    long waitMs = book.waitMs(lender.peer());
    if (waitMs > 0) {
      book.inForceUntilMs = clock.nowMs() + IN_FORCE_MS;
    }
    return isNew || waitMs > knownMs;
  }

  private void sweep() {
    books.values().removeIf(book -> clock.nowMs() - book.usedMs >= KEPT_MS);
  }
}
