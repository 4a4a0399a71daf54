package quarry.core.members;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.kernel.Repeater;
import quarry.core.transport.LinkRules;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.Charter;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Beat;

/** Gossip of who is in the grid. This class keeps the time and routes messages to the parts. */
public final class Membership {
  /** The bulletin topic whose news is an encoded {@link Charter}. */
  public static final String CHARTER_TOPIC = "charter";

  private static final long FIRST_CALL_GAP_MS = 100;
  private static final long MAX_CALL_GAP_MS = 5000;
  private static final int CONTACTS_PER_CALL = 3;
  private static final int BEATS_BETWEEN_TRIES_IN_DOUBT = 4;
  private static final long MIN_NEWS_DELAY_MS = 20;
  private static final byte ANSWER_BURST = 127;
  private static final long ANSWER_REFILL_MS = 10;
  private static final byte SEGMENT_BURST = 64;
  private static final long SEGMENT_REFILL_MS = 5000;
  private static final long IDLE_SAMPLE_GAP_MS = 300_000;
  private static final long LEAVE_MS = 250;
  private static final long SWEEP_GAP_MS = 600_000;

  /** A stall this long is a sleep: the grid has probably moved on. */
  private static final long SLEEP_MS = 10_000;

  /** How long after its last doubt a peer that finds itself buried takes the grid's word. */
  private static final long AWAY_MS = 30_000;

  private final Env env;
  private final MemberList list;
  private final LocalHealth localHealth;
  private final Probes probes;
  private final Gossip gossip;
  private final IndirectProbes indirectProbes;
  private final Pulls pulls;
  private final ListSync listSync;
  private final Contacts contacts;
  private final Neighbours links;
  private final Topology topology;
  private final BulletinBoard board;
  private final SavedList saved;
  private final StoredRevocations revocations;
  private final Lookups lookups;
  private final Registry registry;
  private final UnlistedPeerCache unlistedPeerCache;
  private final UnlistedEstimate unlistedEstimate;
  private final ListingPolicy listingPolicy;
  private final DutyRota rota;
  private final SegmentQueries queries;
  private final Samples samples;
  private final MemberRateLimit answers;
  private final MemberRateLimit segments;
  private final View view;
  private BooleanSupplier hasRole = () -> false;
  private Member.@Nullable Presence offered;
  private boolean going;
  private final Repeater ticks;
  private boolean hasTicked;
  private boolean running;
  private boolean newsDue;
  private boolean calling;
  private long tickDueMs;
  private long tickDueWallMs;
  private long awayUntilMs = Long.MIN_VALUE;
  private long arrangeInDoubtMs = Long.MIN_VALUE;
  private Charter adopted = Charter.getDefaultInstance();
  private Charter.Body inForce = Charter.Body.getDefaultInstance();

  public Membership(Env env, Rosters rosters) {
    this.env = env;
    ticks = new Repeater(env.clock(), this::planTick, () -> running, this::tick);
    Events events = new Events();
    list = new MemberList(env, rosters);
    registry = new Registry(env, list);
    unlistedPeerCache = new UnlistedPeerCache(env.clock());
    unlistedEstimate = new UnlistedEstimate(list);
    listingPolicy = new ListingPolicy(env, list, unlistedEstimate);
    rota = new DutyRota(env, list, unlistedEstimate);
    queries = new SegmentQueries(env, list);
    samples = new Samples(env, list, unlistedEstimate, queries);
    answers = new MemberRateLimit(env, ANSWER_BURST, ANSWER_REFILL_MS);
    segments = new MemberRateLimit(env, SEGMENT_BURST, SEGMENT_REFILL_MS);
    localHealth = new LocalHealth(env, list);
    probes = new Probes(env, list);
    gossip = new Gossip(env, list, probes, events);
    indirectProbes = new IndirectProbes(env, list, probes, localHealth, gossip);
    pulls = new Pulls(env, list, gossip);
    listSync = new ListSync(env, list, pulls, this::listChanged);
    contacts = new Contacts(env, list);
    links = new Neighbours(env, list, gossip, probes, localHealth, listingPolicy, events);
    topology = new Topology(env, list, links, contacts, samples);
    board =
        new BulletinBoard(
            env,
            () -> Stream.concat(links.neighbours().stream(), registry.ofOwnSegment()).toList(),
            () -> !listingPolicy.isUnlisted());
    saved = new SavedList(env, list);
    revocations = new StoredRevocations(env);
    lookups = new Lookups(env, list, gossip, links, listSync, registry, unlistedPeerCache);
    view =
        new View(
            env,
            list,
            contacts,
            links,
            listSync,
            lookups,
            unlistedPeerCache,
            unlistedEstimate,
            samples,
            new Pages(list, queries),
            false);
    env.monitor().watchInvariants(this::checkInvariants);
    board.subscribe(CHARTER_TOPIC, this::readCharter);
  }

  public Members members() {
    return view;
  }

  /** The same, but draws, closest peers and neighbours are those who share work with this one. */
  public Members coworkers() {
    return view.forWork();
  }

  /** The first contacts, and those that the disk remembered at the start. */
  public List<Member> contacts() {
    return contacts.all();
  }

  /** Some peers that it has met and no longer lists, but for those that have left for good. */
  public List<Member> remembered() {
    return contacts.unlisted();
  }

  public Bulletins bulletins() {
    return board;
  }

  /** The network for the other protocols. It reaches peers that the list still lacks. */
  public Network network() {
    return lookups;
  }

  /**
   * The registrars to which others are likeliest to have a link: one that has drawn this peer, and
   * one that has looked it up by its key. None unless it is unlisted.
   */
  public List<PeerId> registrars() {
    if (!listingPolicy.isUnlisted() || !listSync.settled()) {
      return List.of();
    }
    List<PeerId> first = new ArrayList<>(Registrars.PAIR);
    for (List<PeerId> pair : topology.registrars(gossip.self()).reversed()) {
      pair.stream()
          .filter(it -> !links.isFull(it) && !first.contains(it))
          .findFirst()
          .ifPresent(first::add);
    }
    return first;
  }

  /** While this holds, the peer stays in the list even if it is casual. */
  public void listWhile(BooleanSupplier hasRole) {
    this.hasRole = hasRole;
  }

  public void readSpareTrafficFrom(LongSupplier bytes) {
    rota.readSpareBytesFrom(bytes);
  }

  /** Call it for each message of the other protocols, before they get it. */
  public void heard(Identity from) {
    lookups.heard(from);
  }

  /** Writes a large list to disk now, and not only once much of it has changed. */
  public void saveList() {
    saved.save();
  }

  public void start(Member.Presence presence, List<Member> firstContacts) {
    offered = presence;
    revocations.load();
    list.open();
    boolean enrolled = list.roster().size > 0;
    if (presence.steady() || list.isAlive(env.self().peer())) {
      listingPolicy.become(ListingPolicy.State.LISTED);
    }
    gossip.start(presence);
    if (enrolled) {
      decide(0);
    }
    contacts.start(firstContacts);
    listSync.start(enrolled || contacts.isEmpty());
    adopted = env.trust().charter();
    inForce = env.trust().inForce();
    board.hold(
        MembersMessage.Bulletin.newBuilder()
            .setTopic(CHARTER_TOPIC)
            .setNews(env.trust().charter().toByteString())
            .build());
    running = true;
    // Later, so that the other protocols have started and named their readers.
    env.clock()
        .after(
            0,
            () -> {
              board.load();
              arrange();
              saved.load(listSync::unsettle);
            });
    ticks.keepGoing();
  }

  /** Adds a first contact that was not known at the start, or gives one a new address. */
  public void introduce(Member contact) {
    if (running && contacts.add(contact)) {
      if (list.roster().live <= 1) {
        listSync.unsettle();
      }
      topology.visit(contact.peer());
      arrange();
    }
  }

  /** Tells the grid of a new address, new relays or a change in steadiness. */
  public void announce(Member.Presence presence) {
    offered = presence;
    Member.Presence told =
        new Member.Presence(presence.address(), presence.relays(), presence.steady() && !going);
    if (running
        && (isWorthTelling(gossip.self().member().presence(), told.with(duty()))
            || gossip.hasUntoldAbilities())) {
      withdrawIfWaking();
      gossip.announce(told.with(duty()), gossip.self().kind);
      if (told.steady()) {
        enlist();
      }
    }
  }

  private Member.Duty duty() {
    Member.Duty announced = gossip.self().member().presence().duty();
    return going && announced == Member.Duty.DEPUTY ? Member.Duty.USUAL : announced;
  }

  private void reviewDuty() {
    Member.Presence own = gossip.self().member().presence();
    Member.Duty next = rota.next(gossip.self().member());
    if (next == Member.Duty.DEPUTY) {
      enlist();
    }
    if (listingPolicy.isListed() && next != own.duty()) {
      env.monitor().count("members_duty_changes", 1);
      gossip.announce(own.with(next), Listing.Kind.LISTED);
    } else if (rota.isRelieved(own) && isSpare(list.roster().live - 1)) {
      withdraw();
    }
  }

  /**
   * A large grid is not told that a steady peer, which seldom needs a relay, has changed one of
   * two.
   */
  private boolean isWorthTelling(Member.Presence before, Member.Presence now) {
    boolean isMinor =
        list.roster().live >= Listing.ENOUGH
            && before.steady()
            && now.steady()
            && before.duty() == now.duty()
            && before.address().equals(now.address())
            && now.relays().size() <= LinkRules.DRAWN_RELAYS
            && !Collections.disjoint(before.relays(), now.relays());
    return !isMinor && !now.equals(before);
  }

  private boolean isSpare(int othersListed) {
    return gossip.self().shortfall(othersListed) <= 0
        && !(offered != null && offered.steady())
        && !hasRole.getAsBoolean();
  }

  /** A casual peer that has just started has learnt how long another's list is. */
  private void decide(int liveThere) {
    if (listingPolicy.state() != ListingPolicy.State.UNDECIDED) {
      return;
    }
    if (isSpare(Math.max(liveThere, list.roster().live - 1))) {
      withdraw();
    } else {
      enlist();
    }
  }

  /** While it slept, the unlisted peers that it knew of will have filled its place. */
  private void withdrawIfWaking() {
    if (listingPolicy.isListed() && lateMs() > AWAY_MS && isSpare(view.size() - 1)) {
      withdraw();
    }
  }

  private void withdraw() {
    gossip.withdraw(listingPolicy.isListed());
    listingPolicy.become(ListingPolicy.State.UNLISTED);
    registry.clear();
    links.reopen();
    hurryNews();
  }

  private void enlist() {
    if (!listingPolicy.isListed()) {
      List<Neighbour> former = links.all();
      former.forEach(neighbour -> links.close(neighbour, false));
      listingPolicy.become(ListingPolicy.State.LISTED);
      env.monitor().count("members_enlistments", 1);
      gossip.announce(gossip.self().member().presence(), Listing.Kind.LISTED);
      former.forEach(neighbour -> links.want(neighbour.peer, Neighbour.Purpose.VISIT));
    }
  }

  /** A peer that is about to sleep or stop is not steady, so that no role is handed to it. */
  public void setGoing(boolean going) {
    this.going = going;
    if (offered != null) {
      announce(offered);
    }
  }

  public void receive(Identity from, MembersMessage message) {
    if (!running) {
      return;
    }
    PeerId peer = from.peer();
    listingPolicy.heard();
    switch (message.getKindCase()) {
      case REGISTER -> register(from, message.getRegister());
      case LENGTH_QUERY -> {
        decide(message.getLengthQuery());
        MembershipMessages.send(
            env, peer, MembersMessage.newBuilder().setLength(list.roster().live));
      }
      case LENGTH -> decide(message.getLength());
      case SEGMENT_QUERY -> {
        if (listingPolicy.isListed() && segments.take(from.owner())) {
          var answer = registry.answer(message.getSegmentQuery());
          MembershipMessages.send(env, peer, MembersMessage.newBuilder().setSegmentAnswer(answer));
        }
      }
      case SEGMENT_ANSWER -> queries.receive(peer, message.getSegmentAnswer());
      case BEAT -> receive(from, message.getBeat());
      case PART -> {
        registry.remove(peer);
        links.parted(peer, message.getPart());
      }
      case WANT -> pulls.serve(from, message.getWant());
      case ENTRIES -> pulls.receive(from, message.getEntries());
      case COMPARE -> listSync.answer(from, message.getCompare());
      case DIFFERENCE -> listSync.receive(from, message.getDifference());
      case PORTION_WANT -> listSync.answer(from, message.getPortionWant());
      case PORTION -> listSync.receive(from, message.getPortion());
      case SEEK -> {
        if (answers.take(from.owner())) {
          MembershipMessages.send(
              env, peer, MembersMessage.newBuilder().setFound(lookups.answer(message.getSeek())));
        }
      }
      case FOUND -> lookups.receive(peer, message.getFound());
      case PING ->
          MembershipMessages.send(
              env, peer, MembersMessage.newBuilder().setPong(message.getPing()));
      case PONG -> probes.answered(peer);
      case INQUIRY -> indirectProbes.testify(from, message.getInquiry());
      case TESTIMONY -> indirectProbes.hear(from, message.getTestimony());
      case BULLETINS_HELD -> board.answer(from, message.getBulletinsHeld());
      case BULLETINS -> board.receive(peer, message.getBulletins());
      case BULLETIN_OFFER -> board.offered(peer, message.getBulletinOffer());
      case BULLETIN_WANT -> board.serve(from, message.getBulletinWant());
      case ROUTING, KIND_NOT_SET -> env.monitor().count("members_messages_unknown", 1);
    }
  }

  private void register(Identity from, Beat beat) {
    PeerId peer = from.peer();
    decide(0);
    if (beat.hasSelf()) {
      Listing own = list.verifyUnlisted(beat.getSelf());
      Malformed.unless(own.peer().equals(peer), "a peer registered as another");
      Listing listed = list.standing(peer);
      if (listed != null) {
        MembershipMessages.sendEntries(env, peer, List.of(listed.entry()));
      }
      if (!listingPolicy.isListed() || !registry.register(own)) {
        links.refuse(peer, listingPolicy.isListed());
        return;
      }
      Neighbour former = links.to(peer);
      if (former != null) {
        links.close(former, true);
      }
    }
    MembersMessage.Notices news = registry.renew(peer, beat);
    if (news == null) {
      links.part(peer, List.of());
      return;
    }
    Beat.Builder answer = beat.getOpens() ? links.introduction() : newBeat();
    MembersMessage.BulletinsHeld fresh = board.fresh((long) Registrars.PER_PEER * list.beatMs());
    if (fresh.getFingerprintsCount() > 0) {
      answer.setFreshBulletins(fresh);
    }
    MembershipMessages.send(env, peer, MembersMessage.newBuilder().setBeat(answer.setNews(news)));
  }

  private Beat.Builder newBeat() {
    return Beat.newBuilder()
        .setSettled(listSync.settled() && localHealth.mayAccuse())
        .setPeriodMs(list.beatMs())
        .setListDigest(list.roster().digest)
        .setBulletinsDigest(board.digest())
        .setHeadcount(unlistedEstimate.figure());
  }

  private void receive(Identity from, Beat beat) {
    PeerId peer = from.peer();
    decide(beat.getListSize());
    if (beat.hasSelf()) {
      registry.remove(peer);
      gossip.meet(peer, beat.getSelf());
    }
    Neighbour neighbour = links.receive(from, beat);
    if (neighbour != null) {
      // A small list is likely to agree once the news is in. A large one always has news.
      boolean agreesSoon = pulls.pull(peer, beat.getNews()) && listSync.settled() && list.isSmall();
      if (!agreesSoon && !saved.isLoading()) {
        listSync.consider(neighbour, beat);
      }
      if (!board.offered(peer, beat.getFreshBulletins())) {
        board.consider(peer, beat.getBulletinsDigest());
      }
    }
  }

  public void unreachable(PeerId peer) {
    if (running) {
      probes.unreachable(peer);
      links.unreachable(peer);
      listSync.unreachable(peer);
      unlistedPeerCache.unreachable(peer);
    }
  }

  /**
   * Says goodbye to the neighbours, who pass it on. Calls back once that has had time to go out.
   */
  public void leave(Runnable done) {
    depart(Listing.Kind.LEFT, done);
  }

  /** The same for a peer that has handed over all it kept, and whose disk will be erased. */
  public void leaveForGood(Runnable done) {
    depart(Listing.Kind.GONE, done);
  }

  private void depart(Listing.Kind kind, Runnable done) {
    if (running) {
      // First, since a list with one live peer has nobody to draw.
      contacts.save();
      if (listingPolicy.isUnlisted()) {
        links.all().forEach(links::giveUp);
      } else {
        gossip.announce(gossip.self().member().presence(), kind);
      }
      saveList();
      running = false;
    }
    env.clock().after(LEAVE_MS, done);
  }

  /** Says how soon the next tick is due. */
  private long planTick() {
    long delayMs =
        hasTicked ? env.clock().period(list.beatMs()) : 1 + env.random().nextInt(list.beatMs());
    tickDueMs = env.clock().nowMs() + delayMs;
    tickDueWallMs = env.clock().wallMs() + delayMs;
    return delayMs;
  }

  /** One clock or the other shows a sleep, whichever way the operating system counts it. */
  private long lateMs() {
    return Math.max(env.clock().nowMs() - tickDueMs, env.clock().wallMs() - tickDueWallMs);
  }

  private void tick() {
    if (!running) {
      return;
    }
    hasTicked = true;
    long lateMs = lateMs();
    withdrawIfWaking();
    if (lateMs > list.beatMs() / 2) {
      env.monitor().count("members_stalls", 1);
      links.forgiveSilence();
    } else {
      registry.expire();
    }
    if (lateMs > SLEEP_MS) {
      rota.woke();
      listSync.woke(lateMs);
      awayUntilMs = env.clock().nowMs() + AWAY_MS;
      links.all().forEach(neighbour -> links.introduce(neighbour, true));
    }
    links.checkSilence();
    if (localHealth.doubts()) {
      awayUntilMs = env.clock().nowMs() + AWAY_MS;
      testReach();
    }
    listSync.tick();
    countHeads();
    if (listSync.settled() && !going) {
      reviewDuty();
    }
    if (listingPolicy.isUnlisted()) {
      tickUnlisted();
    } else {
      topology.tick();
    }
    arrange();
    links.beat();
    tidy();
  }

  private void tickUnlisted() {
    Listing self = gossip.self();
    if (hasRole.getAsBoolean()
        || (listSync.settled()
            && (listingPolicy.isCalledUp(self)
                || listingPolicy.isStranded(topology.registrars(self), links)))) {
      enlist();
    } else {
      links.renewNext();
    }
  }

  private void countHeads() {
    if (!list.mayOmitPeers() && unlistedEstimate.unlisted() == 0) {
      return;
    }
    Listing self = gossip.self();
    // An owner's machines share one place, and so its load.
    long machines =
        list.roster().machinesAt(self.position).stream().filter(Group.REGISTRARS::has).count();
    unlistedEstimate.update(
        links.all(),
        Group.REGISTRARS.has(self)
            ? OptionalInt.of(registry.size() * (int) machines)
            : OptionalInt.empty());
    if (links.neighbours().isEmpty()) {
      topology.callUnlisted(unlistedPeerCache::drawn);
    } else if (!samples.isReady()
        || (unlistedEstimate.unlisted() > 0
            && env.random().nextLong(IDLE_SAMPLE_GAP_MS) < list.beatMs())) {
      samples.get(listSync.settled());
    }
  }

  /** A newcomer must not take the list for the whole grid, even until its next beat. */
  private void listChanged() {
    if (unlistedEstimate.unlisted() == 0) {
      countHeads();
    }
    hurryNews();
  }

  private void checkInvariants() {
    registry.checkInvariants();
    boolean unlisted = listingPolicy.isUnlisted();
    if (running
        && (unlisted != gossip.self().isUnlisted()
            || unlisted == list.isAlive(env.self().peer())
            || (unlisted && registry.size() > 0))) {
      throw new IllegalStateException("the list is at odds with being " + listingPolicy.state());
    }
  }

  private void testReach() {
    List<Member> anyone = list.sample(1, Member::isDialable);
    if (anyone.isEmpty()) {
      localHealth.contacted(true);
    } else {
      probes.probe(
          anyone.getFirst().peer(),
          outcome -> localHealth.contacted(outcome == Probes.Outcome.ANSWERED));
    }
  }

  private void tidy() {
    board.expire();
    revocations.save();
    if (listSync.settled()) {
      contacts.saveIfDue();
      saved.saveIfDue();
    }
    if (env.random().nextLong(SWEEP_GAP_MS) < list.beatMs()) {
      list.sweep(list.roster().range(list.isSmall() ? 0 : 2, env.random().nextLong()));
    }
    // The charter can also reach Trust by other ways than a bulletin.
    if (env.trust().charter().getBody().getSerial() != adopted.getBody().getSerial()) {
      board.publish(CHARTER_TOPIC, env.trust().charter().toByteString());
    }
    env.monitor().gauge("members_alive", view.size());
  }

  private void arrange() {
    long nowMs = env.clock().nowMs();
    if (running && (localHealth.mayAccuse() || nowMs >= arrangeInDoubtMs)) {
      arrangeInDoubtMs = nowMs + (long) BEATS_BETWEEN_TRIES_IN_DOUBT * list.beatMs();
      topology.arrange(gossip.self(), listSync.settled());
      if (!calling) {
        callContacts(FIRST_CALL_GAP_MS);
      }
    }
  }

  private void callContacts(long gapMs) {
    calling = running && !contacts.isEmpty() && links.neighbours().isEmpty();
    if (calling) {
      // A peer with a fresh list first gives the links that it has just asked for time to open.
      if (list.roster().live == 1 || !listSync.settled() || gapMs >= list.beatMs() / 2) {
        topology.callContacts(gapMs == FIRST_CALL_GAP_MS ? 1 : CONTACTS_PER_CALL);
      }
      env.clock().after(gapMs, () -> callContacts(Math.min(MAX_CALL_GAP_MS, gapMs * 3 / 2)));
    }
  }

  /** In a small grid news goes out at once. In a large one it waits for the next beat. */
  private void hurryNews() {
    long delayMs =
        MIN_NEWS_DELAY_MS + (listingPolicy.isUnlisted() ? Listing.ENOUGH : list.roster().live) / 2;
    if (running && !newsDue && env.clock().nowMs() + delayMs < tickDueMs) {
      newsDue = true;
      env.clock()
          .after(
              delayMs,
              () -> {
                newsDue = false;
                if (running) {
                  arrange();
                  links.beat();
                }
              });
    }
  }

  private Bulletins.Verdict readCharter(ByteString news) {
    Charter charter;
    try {
      charter = Incoming.parse(Charter.parser(), news);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a charter cannot be read");
    }
    env.trust().update(charter);
    revocations.save();
    Charter newest = env.trust().charter();
    boolean isNew = newest.getBody().getSerial() != adopted.getBody().getSerial();
    if (isNew || !inForce.equals(env.trust().inForce())) {
      Charter former = adopted;
      adopted = newest;
      inForce = env.trust().inForce();
      env.monitor()
          .event(
              "members_charters",
              (isNew ? "adopted charter " : "took the changes of a rival charter ")
                  + charter.getBody().getSerial());
      list.sweep(list.roster());
      env.clock().after(0, board::reread);
      if (env.trust().isRival(former.getBody())) {
        env.clock().after(0, () -> board.publish(CHARTER_TOPIC, former.toByteString()));
      }
    }
    Charter.Body body = charter.getBody();
    Hash name = Hasher.of("charter news 1").add(body).hash();
    return body.equals(newest.getBody())
        ? new Bulletins.Verdict(new Hash(0, 0, 0, 0), body.getSerial(), Long.MAX_VALUE, name)
        : new Bulletins.Verdict(name, 0, env.trust().isRival(body) ? Long.MAX_VALUE : 0, name);
  }

  private final class Events implements Gossip.Listener, Neighbours.Listener {
    @Override
    public void foundListed() {
      enlist();
    }

    @Override
    public void withdrew(Listing notice) {
      links
          .all()
          .forEach(neighbour ->
              MembershipMessages.sendEntries(env, neighbour.peer, List.of(notice.entry())));
    }

    @Override
    public void hasNews(Listing listing) {
      registry.noteNews(listing);
      hurryNews();
    }

    @Override
    public void announced() {
      links.all().forEach(neighbour -> links.introduce(neighbour, false));
    }

    @Override
    public void foundBuried() {
      if (env.clock().nowMs() < awayUntilMs && listSync.settled()) {
        awayUntilMs = Long.MIN_VALUE;
        listSync.unsettle();
      }
    }

    @Override
    public void missedDeaths() {
      if (listSync.settled()) {
        listSync.unsettle();
      }
    }

    @Override
    public Beat.Builder newBeat() {
      return Membership.this.newBeat();
    }

    @Override
    public void suspect(PeerId peer) {
      if (listSync.settled() && listingPolicy.isListed()) {
        indirectProbes.suspect(peer, links.neighbours());
      }
    }

    @Override
    public void closed() {
      hurryNews();
    }
  }
}
