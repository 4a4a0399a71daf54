package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import quarry.core.blobs.Chunks;
import quarry.core.facts.Conviction;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.identity.Trust;
import quarry.core.job.Electorate;
import quarry.core.job.Job;
import quarry.core.job.SourceJobs;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.ListParts;
import quarry.core.keepers.record.Statements;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Parts;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Fact;
import quarry.wire.Glance;
import quarry.wire.GridUsage;
import quarry.wire.JobCard;
import quarry.wire.JobListing;
import quarry.wire.JobRecord;
import quarry.wire.ListPart;
import quarry.wire.Part;
import quarry.wire.PeerListing;
import quarry.wire.Seating;
import quarry.wire.Submission;

/**
 * All that a researcher can ask of the grid. It trusts no gateway. Call it on the clock's thread;
 * each {@code done} runs there exactly once, later, and within 10 seconds unless the method says
 * otherwise. {@link Chain#verify} checks an exported result with no grid at all.
 */
public final class Client {
  /** With fewer, a name such as "7" or "2024" that has gone would often mean another job. */
  private static final int MIN_ID_DIGITS = 6;

  public static final long PART_PATIENCE_MS = 2 * GatewayRetry.PATIENCE_MS;

  private static final long PART_LIMIT_MS = 60_000;
  private static final long CANCEL_WAIT_MS = 6_000;
  private static final long SHORTEST_VERIFYING_MS = 1_000;
  private static final long LONGEST_VERIFYING_MS = 5_000;
  private static final long SHORTEST_SAVE_MS = 3_000;
  private static final long STARTING_ALLOWANCE_MS = 1_000;
  private static final long LONGEST_WAIT_MS = Long.MAX_VALUE / 4;

  /** For the jobs whose values have gone into one, however long that one took to find. */
  private static final long LEAST_SOURCES_MS = 1_000;

  /** No peer can say that a job has expired, so each read of its successors waits for this long. */
  private static final long ONE_SOURCE_MS = GatewayRetry.PATIENCE_MS + 1_000;

  private final Signer signer;
  private final Trust trust;
  private final GatewayRotation gatewayRotation;
  private final Clock clock;
  private final Dates dates;
  private final RandomGenerator random;
  private final SeenEnds ends;
  private final GivenNames names;
  private final SavedJobs saved;
  private long saveLimitMs = GatewayRetry.LIMIT_MS;

  /** A client with no {@link ProfileMemory}, which reports only what the grid says now. */
  public Client(
      Signer signer, Trust trust, Gateways gateways, Clock clock, RandomGenerator random) {
    this(signer, trust, gateways, ProfileMemory.NONE, clock, random);
  }

  public Client(
      Signer signer,
      Trust trust,
      Gateways gateways,
      ProfileMemory profileMemory,
      Clock clock,
      RandomGenerator random) {
    this.signer = signer;
    this.trust = trust;
    this.gatewayRotation = new GatewayRotation(gateways, clock);
    this.clock = clock;
    this.dates = new Dates(clock);
    this.random = random;
    names = new GivenNames(profileMemory, trust);
    saved = new SavedJobs(profileMemory, clock);
    ends = new SeenEnds(profileMemory, trust, gatewayRotation, this::askGrid);
  }

  /** Takes the time that the user has already waited out of later submissions' 10 seconds. */
  public void deduct(long waitedMs) {
    saveLimitMs = limitAfter(waitedMs);
  }

  /** How long the grid gets for a submission whose user has already waited so long. */
  public static long limitAfter(long waitedMs) {
    long leftMs = GatewayRetry.LIMIT_MS + STARTING_ALLOWANCE_MS - waitedMs;
    return Math.clamp(leftMs, SHORTEST_SAVE_MS, GatewayRetry.LIMIT_MS);
  }

  /**
   * Saves a new job. The time to carry more than a megabyte of data comes on top of the limit.
   *
   * @param draft all but the owner, the time, the roll, the nonce and the committee, which are
   *     filled in
   * @param chunks the bytes of each chunk that the draft's blobs name; see {@link Chunks#split}
   * @param signed gets what {@link #retry} needs, before any peer does. The job's ID is {@code
   *     Job.idOf(record.getSubmission().getBody())}
   */
  public void submit(
      Submission.Body draft, JobData chunks, Consumer<JobRecord> signed, Consumer<Submitted> done) {
    long beganMs = clock.nowMs();
    sign(
        draft,
        record -> {
          signed.accept(record);
          send(record, chunks, beganMs, done);
        },
        done);
  }

  /** The rest of a {@link #submit} that began at that time with {@link #sign}. */
  public void send(JobRecord signed, JobData chunks, long beganMs, Consumer<Submitted> done) {
    long leftMs = Math.max(0, beganMs + saveLimitMs - clock.nowMs());
    save(signed, chunks, saving -> saving.save(leftMs), done);
  }

  /**
   * Finds keepers for a new job and signs it, but sends it to nobody: {@link #retry} does that.
   * Exactly one of the callbacks runs.
   */
  public void sign(Submission.Body draft, Consumer<JobRecord> signed, Consumer<Submitted> failed) {
    sign(draft, saveLimitMs, signed, failed);
  }

  /** The same, within a shorter limit. */
  public void sign(
      Submission.Body draft, long limitMs, Consumer<JobRecord> signed, Consumer<Submitted> failed) {
    byte[] nonce = new byte[16];
    random.nextBytes(nonce);
    Submission.Body.Builder body =
        draft.toBuilder()
            .setOwnerKey(signer.identity().owner().bytes())
            .setCreatedMs(clock.wallMs())
            .setRoll(Electorate.roll(trust.charter().getBody()))
            .setNonce(ByteString.copyFrom(nonce));
    long blobBytes;
    try {
      Malformed.unless(
          draft.getName().length() <= Chain.MAX_NAME_CHARS,
          "a job's name is longer than " + Chain.MAX_NAME_CHARS + " characters");
      Chunks.check(draft);
      // A trial that never leaves this machine finds what keepers would refuse.
      JobRecord trial = Chain.sign(body.clone(), Seating.getDefaultInstance(), signer);
      blobBytes = Job.verify(trial.getSubmission(), trust.signatures()).blobBytes();
    } catch (Malformed e) {
      refuse(e, failed);
      return;
    }
    ClientRequest.Reserve request =
        ClientRequest.Reserve.newBuilder()
            .setPlace(Job.placeOf(body.build()))
            .setCollusion(draft.getCollusion())
            .setRuntime(draft.getRuntime())
            .setMayWiden(true)
            .setInputBytes(draft.getInputTree().getBytes())
            .setBlobBytes(blobBytes > Chunks.CHUNK_BYTES ? blobBytes : 0)
            .build();
    long leftMs = Math.min(limitMs, saveLimitMs);
    long endMs = clock.nowMs() + leftMs;
    LastOfName byOwnDate = new LastOfName(body.getName(), body.getCreatedMs());
    Consumer<Reservation.Result> reserved =
        result -> {
          Committee committee = result.committee();
          if (committee != null) {
            // The gateways may have brought a newer charter.
            body.setRoll(Electorate.roll(trust.charter().getBody()));
            long ownMs = body.getCreatedMs();
            dates.overruling(committee, trust.charter().getBody()).ifPresent(body::setCreatedMs);
            LastOfName last = byOwnDate;
            if (body.getCreatedMs() < ownMs) {
              last = new LastOfName(body.getName(), body.getCreatedMs());
              seek(last, endMs - clock.nowMs());
            }
            signAfter(last, body, committee, signed, failed);
          } else if (result.failure() != null) {
            failed.accept(result.failure());
          }
        };
    new Reservation(gatewayRotation, trust, request, reserved).reserve(leftMs);
    seek(byOwnDate, leftMs);
  }

  private void seek(LastOfName last, long leftMs) {
    long limitMs = Math.clamp(leftMs, 0, Reservation.RESERVE_LIMIT_MS);
    last.seek(gatewayRotation, trust, signer.identity(), limitMs);
  }

  private void signAfter(
      LastOfName last,
      Submission.Body.Builder body,
      Committee committee,
      Consumer<JobRecord> signed,
      Consumer<Submitted> failed) {
    last.await(answer -> {
      if (answer instanceof Answer.Got<Optional<JobCard>>(Optional<JobCard> listed)) {
        names.dateForNewest(
            body.getName(),
            listed.map(card -> card.getBody().getCreatedMs()).orElse(0L),
            body.getCreatedMs(),
            dateMs ->
                signed.accept(Chain.sign(body.setCreatedMs(dateMs), committee.seating(), signer)));
      } else {
        String why = "too few of the peers that hold your jobs' names answer";
        failed.accept(new Submitted.Busy(Busy.Cause.TOO_FEW_PEERS, why, 5_000));
      }
    });
  }

  /** Sends the same signed job again. However often that is done, it is one job. */
  public void retry(JobRecord signed, JobData chunks, Consumer<Submitted> done) {
    retry(signed, chunks, saveLimitMs, done);
  }

  /** The same, within a shorter limit. */
  public void retry(JobRecord signed, JobData chunks, long limitMs, Consumer<Submitted> done) {
    save(
        signed,
        chunks,
        saving -> {
          saved.ifHas(Job.idOf(signed.getSubmission().getBody()), saving::wasAcknowledged);
          saving.saveAgain(Math.min(limitMs, saveLimitMs));
        },
        done);
  }

  public long saveLimitMs() {
    return saveLimitMs;
  }

  /** What comes on top of that limit, if a job's data has to be fetched and then sent again. */
  public static long roundTripMs(Job job) {
    long bytes = job.blobBytes() + job.inputBytes();
    return bytes > Chunks.CHUNK_BYTES ? 2 * bytes / RequestSizer.USUAL_BYTES_PER_MS : 0;
  }

  /** Where the job stands now. Any member may ask. */
  public void status(Hash id, Consumer<Answer<JobStatus>> done) {
    result(id, 0, done);
  }

  /** As {@link #status}, but an outcome that is not final may be void, and so may be false. */
  public void statusOrVoided(Hash id, Consumer<Answer<JobStatus>> done) {
    follow(ClientRequest.Find.newBuilder().setJobId(id.bytes()).setOrVoided(true).build(), 0, done);
  }

  /** As {@link #status}, with the account of an ended job that every gateway gives. */
  public void profile(Hash id, Consumer<Answer<JobStatus>> done) {
    follow(
        ClientRequest.Find.newBuilder().setJobId(id.bytes()).setForProfile(true).build(), 0, done);
  }

  /**
   * Answers as soon as the job ends, or after {@code waitMs} with where it stands. To follow a job
   * with live progress, call this again and again with a wait of about a second. The answer is
   * unknown when no gateway has found the job for about 10 seconds.
   */
  public void result(Hash id, long waitMs, Consumer<Answer<JobStatus>> done) {
    follow(ClientRequest.Find.newBuilder().setJobId(id.bytes()).build(), waitMs, done);
  }

  /**
   * Asks for the job to be cancelled. The answer is its end, which may be its value if that came
   * first. If it is still running, the cancellation is not decided, but may yet be.
   */
  public void cancel(Hash id, Consumer<Answer<JobStatus>> done) {
    cancel(id, signer, done);
  }

  /** The same, signed by another than this machine. The operator can sign for any owner. */
  public void cancel(Hash id, Signer forOwner, Consumer<Answer<JobStatus>> done) {
    follow(
        ClientRequest.Find.newBuilder()
            .setJobId(id.bytes())
            .setCancellation(forOwner.sign(Statements.cancellation(id)))
            .build(),
        CANCEL_WAIT_MS,
        done);
  }

  /** Has the holders of an ended job let its code and inputs go. The end stays. */
  public void dropFiles(Chain ended, Consumer<Answer<JobStatus>> done) {
    if (!ended.job().owner().equals(signer.identity().owner())) {
      clock.after(
          0, () -> done.accept(new Answer.Refused<>("only its owner can drop a job's files")));
      return;
    }
    ends.handBack(
        ended.withoutFiles(signer.sign(Statements.dropFiles(ended.id()))),
        () -> status(ended.id(), done));
  }

  /**
   * The finished parts of the job's top join. It need not find those before {@code from}, or from
   * {@code to} on. It takes a request for each open loan of a range.
   */
  public void finishedParts(
      JobStatus status, int from, int to, Consumer<Answer<FinishedParts>> done) {
    Job job = status.chain().job();
    NotFinal notFinal = status.notFinal();
    Fact end =
        notFinal != null
            ? notFinal.fact()
            : status.chain().record().getEnd().getMotion().getOutcome();
    var walk =
        new TopJoinWalk(
            job,
            status.chain().committee().keepers(),
            from,
            to,
            trust.signatures(),
            (task, seen) -> glance(status.chain(), task, seen),
            done);
    clock.after(0, () -> walk.begin(end.hasOutcome() ? end.getOutcome() : null));
  }

  private void glance(Chain chain, Hash taskId, Consumer<Answer<Glance.Seen>> done) {
    Glance glance =
        Glance.newBuilder()
            .setSubmission(chain.job().submission())
            .setTaskId(taskId.bytes())
            .build();
    int liars = Math.max(1, chain.committee().shape().lying());
    new GlanceVote(gatewayRotation, glance, liars, done).start(GatewayRetry.LIMIT_MS);
  }

  /** This member's jobs, the newest first, after {@link #verifyEnds}. */
  public void list(Consumer<Answer<List<JobListing>>> done) {
    long endMs = clock.nowMs() + GatewayRetry.LIMIT_MS;
    listAsReported(
        answer -> answer.then(done, jobs -> verifyEnds(jobs, endMs - clock.nowMs(), done)));
  }

  /**
   * Checks the lines that are marked as unverified against their jobs' records, for a few seconds.
   * The profile remembers the ends, so the next call goes on with the rest.
   */
  public void verifyEnds(List<JobListing> jobs, Consumer<Answer<List<JobListing>>> done) {
    verifyEnds(jobs, LONGEST_VERIFYING_MS, done);
  }

  private void verifyEnds(
      List<JobListing> jobs, long leftMs, Consumer<Answer<List<JobListing>>> done) {
    new ListedEnds(jobs, this::status, verified -> done.accept(new Answer.Got<>(verified)))
        .verify(clock, Math.clamp(leftMs, SHORTEST_VERIFYING_MS, LONGEST_VERIFYING_MS));
  }

  /** As {@link #list}, but each end that this profile has not seen is marked as unverified. */
  public void listAsReported(Consumer<Answer<List<JobListing>>> done) {
    list(
        ListPart.getDefaultInstance(),
        answer -> answer.then(done, jobs -> ends.correct(jobs, done)));
  }

  private void list(ListPart first, Consumer<Answer<List<JobListing>>> done) {
    new JobList(gatewayRotation, trust, signer.identity(), done).read(first);
  }

  /**
   * The job that a person means: by its whole ID, or else among this member's jobs by its name (the
   * newest of that name) or by the start of its ID.
   */
  public void resolve(String text, Consumer<Answer<Hash>> done) {
    String wanted = text.strip();
    if (wanted.length() > Chain.MAX_NAME_CHARS) {
      String why = "no job has an ID or a name of over " + Chain.MAX_NAME_CHARS + " characters";
      clock.after(0, () -> done.accept(new Answer.Refused<>(why)));
      return;
    }
    if (Hash.isHex(wanted) && Job.couldBeId(Hash.fromHex(wanted))) {
      clock.after(0, () -> done.accept(new Answer.Got<>(Hash.fromHex(wanted))));
      return;
    }
    Consumer<Answer<Hash>> explain =
        found -> {
          boolean isMistyped = Hash.isHex(wanted) && !(found instanceof Answer.Got);
          done.accept(
              isMistyped
                  ? new Answer.Refused<>(mistyped(wanted) + ". No peer in reach lists it as a name")
                  : found);
        };
    list(
        ListPart.newBuilder().setMatching(wanted).build(),
        answer -> answer.then(explain, jobs -> pick(wanted, jobs, explain)));
  }

  /** The live peers, as gateways report them. A grid of 30,000 takes about a minute. */
  public void peers(Consumer<Answer<List<PeerListing>>> done) {
    new PeerPages(this::askForPeers, done).begin();
  }

  /** Only the peers that all others know of, among them the steady ones. It takes one request. */
  public void listedPeers(Consumer<Answer<List<PeerListing>>> done) {
    askForPeers(
        ClientRequest.ListPeers.getDefaultInstance(),
        answer -> done.accept(answer.map(ClientReply.Peers::getListingsList)));
  }

  private void askForPeers(ClientRequest.ListPeers page, Consumer<Answer<ClientReply.Peers>> done) {
    ask(
        ClientRequest.newBuilder().setListPeers(page).build(),
        GatewayRetry.LIMIT_MS,
        GatewayRetry.PATIENCE_MS,
        reply -> {
          GatewayRetry.expect(reply, reply.hasPeers());
          return reply.getPeers();
        },
        done);
  }

  /** What that peer has yet to make up for after a revocation, as one gateway reports it. */
  public void arrears(PeerId peer, Consumer<Answer<ClientReply.Arrears>> done) {
    ask(
        ClientRequest.newBuilder()
            .setGetArrears(ClientRequest.GetArrears.newBuilder().setPeerKey(peer.bytes()))
            .build(),
        GatewayRetry.LIMIT_MS,
        GatewayRetry.PATIENCE_MS,
        reply -> {
          GatewayRetry.expect(reply, reply.hasArrears());
          return reply.getArrears();
        },
        done);
  }

  /** What peers say that they have done, as one gateway adds it up. */
  public void usage(Consumer<Answer<GridUsage>> done) {
    ask(
        ClientRequest.newBuilder().setGetUsage(ClientRequest.GetUsage.getDefaultInstance()).build(),
        GatewayRetry.LIMIT_MS,
        GatewayRetry.PATIENCE_MS,
        reply -> {
          GatewayRetry.expect(reply, reply.hasUsage());
          return reply.getUsage();
        },
        done);
  }

  /** The proofs of lies that one gateway acts on, each verified here. */
  public void lies(Consumer<Answer<List<Conviction>>> done) {
    ask(
        ClientRequest.newBuilder().setListLies(ClientRequest.ListLies.getDefaultInstance()).build(),
        GatewayRetry.LIMIT_MS,
        GatewayRetry.PATIENCE_MS,
        reply -> {
          GatewayRetry.expect(reply, reply.hasLies());
          return reply.getLies().getProofsList().stream()
              .map(proof -> Conviction.verify(proof, trust))
              .toList();
        },
        done);
  }

  /**
   * A verified chunk of a job that runs or has failed; {@link #status} gives the job. It can take a
   * minute, as the gateway may first have to fetch the job's data.
   */
  public void chunk(Job job, Hash hash, Consumer<Answer<ByteString>> done) {
    ask(
        ClientRequest.newBuilder()
            .setGetChunk(
                ClientRequest.GetChunk.newBuilder()
                    .setSubmission(job.submission())
                    .setHash(hash.bytes()))
            .build(),
        60_000,
        GatewayRetry.PATIENCE_MS + Math.min(roundTripMs(job), 13_000),
        reply -> {
          GatewayRetry.expect(reply, reply.hasChunk());
          Malformed.unless(Chunks.hash(reply.getChunk()).equals(hash), "a peer sent other bytes");
          return reply.getChunk();
        },
        done);
  }

  public void part(Hash id, Part part, ByteString index, Consumer<Answer<ByteString>> done) {
    part(id, part, index, PART_PATIENCE_MS, done);
  }

  /**
   * A verified part of a payload that a job's value names. It can take a minute.
   *
   * @param index the payload's, which is itself a part; empty if it has only one chunk
   * @param patienceMs after how long the next gateway is asked as well
   */
  public void part(
      Hash id, Part part, ByteString index, long patienceMs, Consumer<Answer<ByteString>> done) {
    var get = ClientRequest.GetPart.newBuilder().setJobId(id.bytes()).setPart(part);
    part(
        ClientRequest.newBuilder().setGetPart(get).build(),
        part,
        index,
        PART_LIMIT_MS,
        patienceMs,
        done);
  }

  /**
   * The same for a payload that no keeper has, and that these peers are said to. It is less
   * patient.
   */
  public void heldPart(
      Hash id,
      List<ByteString> holders,
      Part part,
      ByteString index,
      long patienceMs,
      Consumer<Answer<ByteString>> done) {
    var get =
        ClientRequest.GetPart.newBuilder()
            .setJobId(id.bytes())
            .setPart(part)
            .addAllHolders(holders);
    part(
        ClientRequest.newBuilder().setGetPart(get).build(),
        part,
        index,
        GatewayRetry.LIMIT_MS,
        patienceMs,
        done);
  }

  /** The same for a payload of a job's inputs. */
  public void inputPart(
      Hash id, Part part, ByteString index, long patienceMs, Consumer<Answer<ByteString>> done) {
    var get = ClientRequest.GetPart.newBuilder().setJobId(id.bytes()).setPart(part);
    part(
        ClientRequest.newBuilder().setGetInput(get).build(),
        part,
        index,
        PART_LIMIT_MS,
        patienceMs,
        done);
  }

  private void part(
      ClientRequest request,
      Part part,
      ByteString index,
      long limitMs,
      long patienceMs,
      Consumer<Answer<ByteString>> done) {
    ask(
        request,
        limitMs,
        patienceMs,
        reply -> {
          GatewayRetry.expect(reply, reply.hasChunk());
          Malformed.unless(
              Parts.matches(part, reply.getChunk().asReadOnlyByteBuffer(), index),
              "a peer sent other bytes");
          return reply.getChunk();
        },
        done);
  }

  private void save(
      JobRecord record, JobData chunks, Consumer<SaveRequest> begin, Consumer<Submitted> done) {
    Chain chain;
    try {
      chain = Chain.verify(record, trust.signatures());
      // Gateways say so too, but a save believes only receipts, and would end with no answer.
      Malformed.unless(
          chain.job().owner().equals(signer.identity().owner()), "only its owner can submit a job");
    } catch (Malformed e) {
      refuse(e, done);
      return;
    }
    Consumer<Submitted> remember =
        outcome -> {
          if (outcome instanceof Submitted.Saved) {
            saved.add(chain.id(), () -> names.give(record.getCard(), () -> done.accept(outcome)));
          } else {
            done.accept(outcome);
          }
        };
    begin.accept(new SaveRequest(gatewayRotation, trust, dates, chain, chunks, remember));
  }

  private void refuse(Malformed why, Consumer<Submitted> done) {
    clock.after(0, () -> done.accept(new Submitted.Refused(String.valueOf(why.getMessage()))));
  }

  private void follow(ClientRequest.Find request, long waitMs, Consumer<Answer<JobStatus>> done) {
    Hash id = Hash.from(request.getJobId());
    if (!Job.couldBeId(id)) {
      clock.after(0, () -> done.accept(new Answer.Refused<>(mistyped(id.hex()))));
      return;
    }
    ends.follow(request, Math.clamp(waitMs, 0, LONGEST_WAIT_MS), done);
  }

  private void askGrid(
      ClientRequest.Find request, long waitMs, long limitMs, Consumer<Answer<JobStatus>> done) {
    long untilMs = clock.nowMs() + waitMs + limitMs;
    JobPoller[] poller = new JobPoller[1];
    Consumer<Answer<JobStatus>> inherit =
        answer -> {
          if (answer instanceof Answer.Got<JobStatus>(JobStatus status)
              && !poller[0].isNobodyConvicted()) {
            addInheritedDoubt(status, untilMs, done);
          } else {
            done.accept(answer);
          }
        };
    poller[0] = new JobPoller(gatewayRotation, trust, request, waitMs, inherit);
    poller[0].start(limitMs);
  }

  private void addInheritedDoubt(JobStatus status, long untilMs, Consumer<Answer<JobStatus>> done) {
    Job job = status.chain().job();
    // A job with no outcome has parts, which rest on its sources too.
    if (!status.convicted().isEmpty() || SourceJobs.of(job.body()).isEmpty()) {
      done.accept(new Answer.Got<>(status));
      return;
    }
    long limitMs = Math.clamp(untilMs - clock.nowMs(), LEAST_SOURCES_MS, GatewayRetry.LIMIT_MS);
    new InheritedDoubt(
            (source, told) -> {
              var find = ClientRequest.Find.newBuilder().setJobId(source.bytes()).build();
              new JobPoller(gatewayRotation, trust, find, 0, told).start(ONE_SOURCE_MS);
            },
            convicted -> done.accept(new Answer.Got<>(status.withConvicted(convicted))))
        .start(job, clock, limitMs);
  }

  private static String mistyped(String id) {
    return "no job can have the ID " + id + ": check it for a mistyped digit";
  }

  private void pick(String wanted, List<JobListing> newestFirst, Consumer<Answer<Hash>> done) {
    JobCard listed =
        newestFirst.stream()
            .filter(job -> !job.getOfRevokedKey())
            .map(JobListing::getCard)
            .filter(card -> ListParts.isNamed(card.getBody(), wanted))
            .findFirst()
            .orElse(null);
    names.newest(
        wanted,
        listed,
        answer ->
            answer.then(
                done,
                named ->
                    done.accept(
                        named.hasBody()
                            ? new Answer.Got<>(Hash.from(named.getBody().getJobId()))
                            : pickByStartOfId(wanted, newestFirst))));
  }

  private static Answer<Hash> pickByStartOfId(String wanted, List<JobListing> jobs) {
    if (jobs.stream()
        .anyMatch(
            it -> it.getOfRevokedKey() && ListParts.isNamed(it.getCard().getBody(), wanted))) {
      return new Answer.Refused<>(
          "only your revoked key has a job named '%s', and others may have used that key; give the ID from your list"
              .formatted(wanted));
    } else if (wanted.length() < MIN_ID_DIGITS) {
      return new Answer.Refused<>(
          "the peers in reach list no job of yours as '%s'; try its whole ID, or at least %d digits"
              .formatted(wanted, MIN_ID_DIGITS));
    }
    List<JobCard.Body> ids =
        jobs.stream()
            .map(job -> job.getCard().getBody())
            .filter(it -> ListParts.startsItsId(it, wanted))
            .toList();
    if (ids.size() == 1) {
      return new Answer.Got<>(Hash.from(ids.getFirst().getJobId()));
    }
    return new Answer.Refused<>(
        ids.isEmpty()
            ? "the peers in reach list no job of yours as '" + wanted + "'; try its whole ID"
            : "several of your jobs have an ID that starts with " + wanted);
  }

  private <T> void ask(
      ClientRequest request,
      long limitMs,
      long patienceMs,
      Function<ClientReply, T> reader,
      Consumer<Answer<T>> done) {
    new GatewayRetry<Answer<T>>(gatewayRotation, done) {
      @Override
      void attempt(int gateway) {
        this.ask(
            gateway,
            request,
            patienceMs,
            reply -> {
              T value = reader.apply(reply);
              gatewayRotation.prefer(gateway);
              finish(new Answer.Got<>(value));
            });
      }

      @Override
      Answer<T> giveUp(String lastTrouble) {
        return new Answer.Unknown<>(lastTrouble);
      }
    }.start(limitMs);
  }
}
