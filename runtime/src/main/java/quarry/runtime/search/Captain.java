package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.wire.Note;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.TeamNote;

/**
 * Leads a team to a guess at what a round of {@link Narrowing} wants to know. It keeps the {@link
 * Top}, gives its leaves out as errands, and passes claims on. In between it audits answers, or
 * runs an errand itself. A lie ends the term: the liar goes, and all claims become mere advice.
 */
final class Captain {
  /** After so many lies, the search goes on alone. */
  private static final int MAX_TERMS = 12;

  private static final long PASS_NANOS = 3 * Timer.MS;

  /** Anyone may ask for its claims, and so cut a step to one part in so many. */
  private static final int ASKED_STEP_PARTS = 4;

  /** An errand is late after so many times its length, and some time for the way. */
  private static final int LATE_FACTOR = 3;

  private static final long LATE_NANOS = 500 * Timer.MS;

  /** A hand sits out this long after its first lapse, and twice as long after each other. */
  private static final long BENCH_NANOS = 100 * Timer.MS;

  private static final int MAX_DOUBLINGS = 9;

  /** Audits that were left to chance get one part in so many of the team's time. */
  private static final int AUDIT_PARTS = 25;

  /** With more seats, it leaves its core to its peer and to audits. */
  private static final int MAX_SEATS_TO_HELP = 24;

  /** With its claims, a brief must fit in a note. */
  private static final int MAX_POSITION_BYTES = 1024;

  /** What one step lends it. */
  record Shift(SearchStep step, Guessing guessing, Timer timer, Consumer<Note> post) {}

  /** Held by the step that uses it. No step waits for it, since that one may be paused. */
  final ReentrantLock lock = new ReentrantLock();

  // What the claims say about the score.
  int least = -Visit.BEYOND;
  int most = Visit.BEYOND;

  /** Whether a team cannot search this game, or has met too many lies. */
  boolean isStuck;

  Claims claims = new Claims(Claims.FIRST_EFFORT);

  /** On whose word each leaf of its latest plan rests. */
  List<@Nullable Hand> sources = List.of();

  private final Team team;
  private final Hands hands;
  private final Dealer dealer = new Dealer();
  private final Audits audits = new Audits();
  private final long bornNanos = System.nanoTime();
  private final ByteString self;

  /** Null unless it is still to get the claims of the captain before it. */
  private @Nullable Heir heir;

  /** Null unless the captain after it has asked for its own. */
  private volatile @Nullable Estate estate;

  /** Whether a later captain waits for this step to end. */
  private volatile boolean isAsked;

  private int number;
  private SearchTask.Narrow round = SearchTask.Narrow.getDefaultInstance();
  private Shift shift;
  private Hearsay hearsay;
  private @Nullable Top top;
  private List<Top.Node> leaves = List.of();
  private @Nullable Integer guess;
  private boolean isPassDue;
  private long passNanos = bornNanos - PASS_NANOS;
  private int terms;
  private int lastErrand;
  private long searchMicros;
  private long auditMicros;

  @SuppressWarnings("NullAway.Init") // Each step begins by setting its shift.
  private Captain(Team team, ByteString self, ByteString predecessor) {
    this.team = team;
    this.self = self;
    heir = predecessor.isEmpty() ? null : new Heir(predecessor, bornNanos);
    hands = new Hands(team, bornNanos);
  }

  /** Makes this worker the captain. The one that was {@code named} may have handed over since. */
  static Captain succeeding(ByteString named, Team team, StepOrder order) {
    ByteString last =
        named.isEmpty() || order.getPredecessor().isEmpty() ? named : order.getPredecessor();
    Captain captain =
        new Captain(team, order.getHost(), last.equals(order.getHost()) ? ByteString.EMPTY : last);
    team.captain = captain;
    return captain;
  }

  boolean hasTeam(int teamNumber, SearchTask.Narrow asked) {
    return teamNumber == number && asked.equals(round);
  }

  /** Whether it has left its claims to another, who may have gone further. */
  boolean isSucceeded() {
    return estate != null;
  }

  /** The score, or if that is known, 1 if the round's move gets it. Null while it has none. */
  @Nullable Integer guessFor(SearchTask.Narrow asked) {
    return asked.equals(round) && heir == null ? guess : null;
  }

  void callTeam(int teamNumber, SearchTask.Narrow asked) {
    number = teamNumber;
    round = asked;
    forgetTop();
  }

  /** Those leaves of its latest plan do not hold. */
  void blame(List<Integer> failed) {
    for (int leaf : failed) {
      Hand source = leaf >= 0 && leaf < sources.size() ? sources.get(leaf) : null;
      if (source != null) {
        hands.dismiss(source);
      }
    }
    beginTerm();
  }

  /** Leads that team for so long, and says whether it is to end. */
  boolean lead(int teamNumber, Shift lent, long stepNanos) throws InterruptedException {
    if (!lock.tryLock()) {
      return true;
    }
    try {
      return teamNumber != number || lead(lent, stepNanos);
    } catch (RuntimeException e) {
      // Its state may be half changed, and the next team would only meet the same.
      isStuck = true;
      throw e;
    } finally {
      lock.unlock();
    }
  }

  private boolean lead(Shift lent, long stepNanos) throws InterruptedException {
    shift = lent;
    estate = null;
    isAsked = false;
    team.follow(ByteString.EMPTY);
    hearsay = team.hearsay();
    // Only a worker that has sent a note gets any.
    lent.post.accept(Note.getDefaultInstance());
    do {
      serve();
      boolean onlySure = guess != null || AUDIT_PARTS * auditMicros > searchMicros;
      // An answer may rest on claims that are still on their way.
      Audits.Audit audit = heir == null ? audits.take(onlySure) : null;
      if (isStuck || (guess != null && audit == null && heir == null)) {
        return true;
      } else if (audit != null) {
        audit(audit);
      } else if (!runOwnErrand()) {
        Thread.sleep(1);
      }
    } while (lent.timer.age() < (isAsked ? stepNanos / ASKED_STEP_PARTS : stepNanos));
    return false;
  }

  /** Takes reports and gives errands. It runs between two visits of the captain's own searches. */
  private void serve() {
    long nowNanos = System.nanoTime();
    if (nowNanos - passNanos < PASS_NANOS) {
      return;
    }
    passNanos = nowNanos;
    hearsay = team.hearsay();
    for (int i = team.reports.size(); i > 0; i--) {
      hear(Objects.requireNonNull(team.reports.poll()), nowNanos);
    }
    if (heir != null && !heir.keepsAsking(team, nowNanos, shift.post)) {
      beginTerm();
    }
    if (heir != null && !heir.hasBegun()) {
      return;
    }
    for (Hand hand : hands.all()) {
      if (hand.errands.stream().anyMatch(errand -> nowNanos - errand.dueNanos() > 0)) {
        bench(hand, hand.errands.getFirst().leaves().getFirst(), nowNanos);
      }
    }
    if (isPassDue) {
      isPassDue = false;
      pass(nowNanos);
    }
    hands.brief(claims.effort(), nowNanos, shift.post);
  }

  private void pass(long nowNanos) {
    leaves = top == null ? List.of() : top.pass();
    while (guess == null && !isStuck && (top == null || top.root.answer != null)) {
      nextProbe();
      leaves = top == null ? List.of() : top.pass();
    }
    Top open = top;
    isStuck |= (open != null && open.isStuck) || claims.effort() > Proof.MAX_EFFORT;
    if (open == null || isStuck) {
      return;
    }
    List<Hand> all = new ArrayList<>(hands.all());
    all.add(hands.own);
    for (Hand hand : all) {
      List.copyOf(hand.errands).stream()
          .filter(errand -> errand.leaves().stream().noneMatch(open::mayNeed))
          .forEach(hand::drop);
    }
    // Only a cycle leaves an open top with no leaf.
    isStuck = leaves.isEmpty() && all.stream().allMatch(hand -> hand.errands.isEmpty());
    int busy = all.stream().mapToInt(hand -> Math.min(hand.seats, hand.errands.size())).sum();
    dealer.pace(nowNanos - bornNanos, open.likelyLeaves(), hands.seats() + 1, busy);
    // A seat has an errand to run, and one to hide the time that its report takes.
    for (int errands = 1; errands <= 2; errands++) {
      for (int seat = 0; deal(errands, seat, nowNanos); ) {
        seat++;
      }
    }
  }

  private boolean deal(int errandsPerSeat, int seat, long nowNanos) {
    List<Hand> takers = new ArrayList<>(hands.all());
    takers.removeIf(hand ->
        seat >= hand.seats
            || hand.errands.size() >= errandsPerSeat * hand.seats
            || nowNanos - hand.benchedUntilNanos < 0);
    dealer.deal(leaves, takers, (hand, nodes) -> send(hand, give(hand, nodes, nowNanos)));
    return !takers.isEmpty();
  }

  private Hand.Errand give(Hand hand, List<Top.Node> nodes, long nowNanos) {
    long dueNanos = nowNanos + LATE_NANOS + LATE_FACTOR * Timer.MS * dealer.millis();
    hand.errands.add(new Hand.Errand(++lastErrand, nodes, dealer.millis(), dueNanos));
    return hand.errands.getLast();
  }

  private void send(Hand hand, Hand.Errand errand) {
    Top.Node first = errand.leaves().getFirst();
    TeamNote.Errand.Builder told = hand.brief.addErrandsBuilder().setId(errand.id());
    told.setMillis(errand.millis()).setAbove(first.above).setPly(first.ply);
    for (Top.Node leaf : errand.leaves()) {
      ByteString position = shift.step.calls.bytesOf(leaf.position);
      isStuck |= position.size() > MAX_POSITION_BYTES;
      told.addPositions(position);
    }
    hand.isBriefDue = true;
  }

  /** Opens the first probe that the claims do not answer, or else makes its guess. */
  private void nextProbe() {
    Visit visit = shift.guessing.visit;
    shift.step.calls.begin();
    Object start = shift.step.start();
    Top.Rules rules = new Top.Rules(shift.guessing, hearsay);
    least = round.getLeast();
    most = round.getMost();
    forgetTop();
    if (!(least == most ? visit.moves(start) : visit.bounds(start))) {
      isStuck = true;
    } else if (least == most) {
      top = new Top(visit.moves[round.getMove()], -least, 1, claims, this::accept, rules);
      guess = top.root.answer == null ? null : top.root.answer.isLower() ? 0 : 1;
    } else {
      Thresholds thresholds = new Thresholds(visit.least, visit.most);
      while (least < most) {
        top = new Top(start, thresholds.within(least, most), 0, claims, this::accept, rules);
        Claim answer = top.root.answer;
        if (answer == null) {
          return;
        }
        least = answer.isLower() ? Math.min(most, answer.bound()) : least;
        most = answer.isLower() ? most : Math.max(least, answer.bound());
      }
      guess = least;
    }
    top = guess == null ? top : null;
  }

  private void hear(Team.Heard heard, long nowNanos) {
    isPassDue = true;
    if (heir != null && heir.takes(heard, nowNanos)) {
      inherit(heard.note());
      heir = heir.hasAll() ? null : heir;
      return;
    }
    // A hand asks again, and may yet keep its term.
    boolean isDue = heard.note().hasReport() && (heir == null || heir.hasBegun());
    Hand hand = isDue ? hands.admit(heard, nowNanos) : null;
    if (hand != null && hand.isRemote() && hands.floods(hand)) {
      catchLiar(hand);
    } else if (hand != null) {
      List<Claim> told = hand.isRemote() ? Claim.allIn(heard.note()) : team.takeUntold();
      take(hand, heard.note().getReport(), told, nowNanos);
      if (hands.dismissDisputed()) {
        beginTerm();
      }
    }
  }

  private void inherit(TeamNote page) {
    if (page.getBequest().getFirst() == 0) {
      claims =
          new Claims(
              Math.clamp(page.getBequest().getEffort(), Claims.FIRST_EFFORT, Proof.MAX_EFFORT));
      hands.inherit(page.getBequest(), self);
      team.enter(hands.own.term, claims.effort());
    }
    Claim.allIn(page).forEach(this::accept);
  }

  /** Answers a later captain, from any thread, unless it is leading. */
  void bequeath(Team.Heard asked, Consumer<Note> post) {
    isAsked = true;
    if (!lock.tryLock()) {
      return;
    }
    try {
      if (estate == null && heir == null) {
        for (int i = team.reports.size(); i > 0; i--) {
          Team.Heard late = Objects.requireNonNull(team.reports.poll());
          Hand hand = late.note().hasReport() ? hands.admit(late, System.nanoTime()) : null;
          if (hand != null) {
            Claim.allIn(late.note()).forEach(claim -> claims.add(claim, hand));
          }
        }
        TeamNote.Bequest.Builder first = TeamNote.Bequest.newBuilder().setEffort(claims.effort());
        hands.describe(first, self);
        estate = new Estate(first.build(), claims.all());
      }
      if (estate != null) {
        estate
            .page(asked.note().getWanted())
            .ifPresent(page -> team.send(asked.peer(), page, post));
      }
    } finally {
      lock.unlock();
    }
  }

  private void take(Hand hand, TeamNote.Report report, List<Claim> told, long nowNanos) {
    Hand.Errand errand =
        hand.errands.stream().filter(it -> it.id() == report.getErrand()).findAny().orElse(null);
    long micros = Math.clamp(report.getMicros(), 1, 2_000 * Dealer.LONGEST_MS);
    searchMicros += micros;
    List<Top.Node> reached = List.of();
    if (errand != null && top != null) {
      hand.release(errand);
      int last = Math.clamp(report.getPosition(), 0, errand.leaves().size() - 1);
      reached = errand.leaves().subList(0, last + 1);
      Top.Rules rules = new Top.Rules(shift.guessing, hearsay);
      top.open(reached.getLast(), report.getLineList(), hand.mark, micros, rules);
    }
    List<Top.Node> answered = new ArrayList<>();
    told.forEach(claim -> accept(claim, hand.isRemote() ? hand : null, answered));
    for (Top.Node leaf : reached) {
      leaf.workedOn(hand.mark, micros / reached.size());
      dealer.took(leaf.ply, micros / reached.size() * (leaf.answer == null ? 2 : 1));
    }
    if (!hand.isRemote()) {
      hands.own.claims += told.size();
      isStuck |= report.getIsStuck();
    } else {
      audits.consider(hand, answered, told, searchMicros);
      // An errand must answer its first leaf, or open it.
      if (!reached.isEmpty() && (report.getIsStuck() || reached.getFirst().isFreeLeaf())) {
        bench(hand, reached.getLast(), nowNanos);
      }
    }
    isPassDue = true;
  }

  /** The fault may lie with the hand or with the leaf. */
  private void bench(Hand hand, Top.Node leaf, long nowNanos) {
    hand.benchedUntilNanos = nowNanos + (BENCH_NANOS << Math.min(hand.lapses++, MAX_DOUBLINGS));
    hand.dropAll();
    leaf.mishaps++;
    isPassDue = true;
  }

  private void accept(Claim derived) {
    accept(derived, null, new ArrayList<>());
  }

  private void accept(Claim claim, @Nullable Hand finder, List<Top.Node> answered) {
    Claims.Told opposed = claims.opposedTo(claim);
    if (opposed != null) {
      hands.dispute(finder, opposed.finder());
    }
    // Or a liar could turn round what it has heard, and audits would blame those who rely on that.
    if (claims.add(claim, finder) && opposed == null) {
      hands.share(claim);
      if (claim.effort() >= Claims.FIRST_EFFORT) {
        hearsay.put(claim, hands.own.term);
      }
    }
    if (top != null) {
      top.hear(claim, answered);
    }
  }

  private boolean runOwnErrand() {
    Hand own = hands.own;
    List<Top.Node> baffling =
        leaves.stream().filter(leaf -> leaf.isBaffling() && leaf.isFreeLeaf()).toList();
    List<Top.Node> choice =
        baffling.isEmpty() && hands.seats() <= MAX_SEATS_TO_HELP ? leaves : baffling;
    long startNanos = System.nanoTime();
    dealer.deal(choice, List.of(own), (hand, nodes) -> give(hand, nodes, startNanos));
    if (own.errands.isEmpty()) {
      return false;
    }
    Hand.Errand errand = own.errands.getFirst();
    Top.Node first = errand.leaves().getFirst();
    int term = own.term;
    long dueNanos = shift.timer.age() + errand.millis() * Timer.MS;
    search(Set.of(), () -> own.errands.isEmpty() || shift.timer.ageNanos > dueNanos);
    List<Object> positions = errand.leaves().stream().map(leaf -> leaf.position).toList();
    TeamNote.Report.Builder report = shift.guessing.run(positions, first.above, first.ply);
    long nowNanos = System.nanoTime();
    report.setErrand(errand.id()).setMicros((int) ((nowNanos - startNanos) / 1000));
    own.brief.clear();
    if (term == own.term) {
      take(own, report.build(), team.takeUntold(), nowNanos);
    }
    passNanos = nowNanos - PASS_NANOS;
    return true;
  }

  private void audit(Audits.Audit audit) {
    long startNanos = System.nanoTime();
    int term = hands.own.term;
    Top.Node node = audit.node();
    Calls calls = shift.step.calls;
    long limit = calls.fuel + 2 * Proof.limit(claims.effort());
    search(audit.keys(), () -> calls.fuel > limit);
    int bound = shift.guessing.answer(node.position, node.above, node.ply);
    long micros = (System.nanoTime() - startNanos) / 1000;
    auditMicros += micros;
    if (term != hands.own.term) {
      return;
    } else if (shift.guessing.isStuck) {
      isStuck = true;
    } else if (shift.guessing.hasRefuted
        || bound == Guessing.STOPPED
        || (bound > node.above) != audit.isAbove()) {
      hands.suspect(audit.hand());
      beginTerm();
    } else {
      take(hands.own, TeamNote.Report.getDefaultInstance(), team.takeUntold(), System.nanoTime());
    }
  }

  /** Begins a search of its own, which serves the team meanwhile. */
  private void search(Set<Long> doubted, BooleanSupplier stops) {
    shift.guessing.begin(
        hands.own.term,
        doubted,
        () -> {
          serve();
          return isStuck || stops.getAsBoolean();
        });
  }

  private void catchLiar(Hand hand) {
    hands.dismiss(hand);
    beginTerm();
  }

  private void beginTerm() {
    isStuck |= ++terms >= MAX_TERMS;
    heir = null;
    hands.beginTerm();
    team.enter(hands.own.term, claims.effort());
    claims = new Claims(claims.effort());
    sources = List.of();
    audits.clear();
    forgetTop();
  }

  private void forgetTop() {
    hands.all().forEach(Hand::dropAll);
    hands.own.dropAll();
    top = null;
    leaves = List.of();
    guess = null;
    isPassDue = true;
  }
}
