package quarry.core.members;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import quarry.core.identity.Additions;
import quarry.core.identity.Signatures;
import quarry.core.identity.Signer;
import quarry.core.job.Job;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.world.Cooperative;
import quarry.wire.Basis;
import quarry.wire.Charter;
import quarry.wire.CheckItem;
import quarry.wire.Graph;
import quarry.wire.JobCard;
import quarry.wire.MemberCertificate;
import quarry.wire.MembersMessage.Announcement;
import quarry.wire.MembersMessage.Entry;
import quarry.wire.Outcome;
import quarry.wire.Seating;
import quarry.wire.Submission;

class SignedBodiesTest {
  private final Cooperative cooperative = new Grid(1, Fleet.uniform(1)).world().cooperative();
  private final Signatures signatures = cooperative.signatures();
  private final Signer signer = cooperative.newSigner(cooperative.invite(researcher()));

  /**
   * A peer of the release before would drop a new field of any of these, and then find another
   * hash. Put it in the body's {@link Additions}. Where there are none, raise the protocol. That is
   * enough for graphs and items. Set any other only once the charter's oldest protocol has it.
   */
  @Test
  void noMessageThatIsHashedHasGainedOrLostAField() {
    Map<String, String> fields = new TreeMap<>();
    for (Descriptor hashed :
        List.of(
            Submission.Body.getDescriptor(),
            Charter.Body.getDescriptor(),
            MemberCertificate.Body.getDescriptor(),
            JobCard.Body.getDescriptor(),
            Announcement.getDescriptor(),
            Seating.getDescriptor(),
            Graph.getDescriptor(),
            Outcome.getDescriptor(),
            CheckItem.getDescriptor(),
            Basis.getDescriptor())) {
      collect(hashed, fields);
    }
    assertThat(
            fields.entrySet().stream()
                .map(it -> it.getKey() + ": " + it.getValue() + "\n")
                .collect(Collectors.joining()))
        .isEqualTo(
            """
            Basis: 1 2 3 4 5 6 7
            Blob: 1 2 3
            Charter.Body: 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 100
            Charter.Shares: 1 2
            CheckItem: 1 2 3 4 5 6 7 20 21
            CheckItem.Step: 1 2 3
            CheckItem.Witness: 1 2 3
            Credential: 1 2 3
            Fact: 1 2 3 4 6 7 8 9 10 11
            Fact.Source: 1 2
            Fact.Voter: 1 2
            Failure: 1 2 3 4 5 6
            Graph: 1
            InputTree: 1 2
            JobCard.Body: 1 2 3 4 100
            MemberCertificate: 1 2
            MemberCertificate.Body: 1 2 3 4 5 6 7 8 100
            MembersMessage.Announcement: 1 2 3 4 5 6 7 8 9 10 11 20 100
            Outcome: 1 2 3
            Payload: 1 2 3
            Seat: 1 2 3
            Seating: 1 2 3
            Signature: 1 2
            Submission.Body: 1 2 3 4 5 6 7 8 9 10 11 12 19 20 21 22 23 24 25 26 100
            Submission.Roll: 1 2
            Succession: 1 2
            Task: 1 2 3 4 5 6
            Vertex: 1 2 3 4 5 6 7 8 12 14 15 16 17 30
            Vote: 1 2 3
            """);
  }

  @Test
  void anAnnouncementKeepsItsAdditionsInEveryForm() throws Exception {
    Entry entry = announce(Announcement.newBuilder().setAdditions(full(Additions.ANNOUNCEMENT)));
    Listing listing =
        Listing.verify(Incoming.parse(Entry.parser(), entry.toByteString()), signatures);
    assertThat(listing.packed().entry()).isEqualTo(entry);
    assertThat(listing.shortEntry().getAnnouncement()).isEqualTo(entry.getAnnouncement());
  }

  @Test
  void anAnnouncementsRuntimesAreFewAndPlain() {
    for (List<String> names :
        List.of(
            List.of("\u001b[2J"),
            List.of(""),
            List.of("a".repeat(33)),
            List.of("abcdefghi".split("")))) {
      Entry entry = announce(Announcement.newBuilder().addAllRuntimes(names));
      assertThatThrownBy(() -> Listing.verify(entry, signatures)).hasMessageContaining("runtime");
    }
  }

  @Test
  void additionsPastTheirLimitAreRefused() {
    Entry entry = announce(Announcement.newBuilder().setAdditions(over(Additions.ANNOUNCEMENT)));
    assertThatThrownBy(() -> Listing.verify(entry, signatures)).hasMessageContaining("additions");
    Submission job =
        Job.sign(Submission.Body.newBuilder().setAdditions(over(Additions.SUBMISSION)), signer);
    assertThatThrownBy(() -> Job.verify(job, signatures)).hasMessageContaining("additions");
    Charter charter = cooperative.amend(body -> body.setAdditions(over(Additions.CHARTER)));
    assertThatThrownBy(() -> signatures.verify(charter)).hasMessageContaining("additions");
    Signer padded =
        cooperative.newSigner(
            cooperative.invite(researcher().setAdditions(over(Additions.CERTIFICATE))));
    assertThatThrownBy(() -> signatures.identify(padded.identity().credential()))
        .hasMessageContaining("additions");
  }

  @Test
  void nobodyElseCanChangeOrStripTheAdditions() {
    Submission job =
        Job.sign(Submission.Body.newBuilder().setAdditions(full(Additions.SUBMISSION)), signer);
    Job.verify(job, signatures);
    Submission stripped =
        job.toBuilder().setBody(job.getBody().toBuilder().clearAdditions()).build();
    assertThatThrownBy(() -> Job.verify(stripped, signatures)).hasMessageContaining("signature");
  }

  @Test
  void everyEncodingOfAJobHasOneIdAndIsPassedOnAsOne() throws Exception {
    Submission job =
        Job.sign(
            Submission.Body.newBuilder().setName("true").setAdditions(full(Additions.CARD)),
            signer);
    var overwritten =
        Submission.Body.newBuilder().setName("false").setAdditions(over(Additions.CARD));
    ByteString unknownField = ByteString.fromHex("f8ff0301");
    ByteString padded =
        Submission.newBuilder()
            .setBody(overwritten)
            .build()
            .toByteString()
            .concat(job.toByteString())
            .concat(unknownField);
    Job received = Job.verify(Incoming.parse(Submission.parser(), padded), signatures);
    assertThat(received.id()).isEqualTo(Job.idOf(job.getBody()));
    assertThat(received.submission().toByteString()).isEqualTo(job.toByteString());
  }

  @Test
  void aJobHasOneRuntimeAndSharesNoTaskWithAnother() {
    var body = Submission.Body.newBuilder().setNonce(ByteString.copyFromUtf8("one lineage"));
    Job older = Job.verify(Job.sign(body.setRuntime("java-25.4"), signer), signatures);
    Job newer = Job.verify(Job.sign(body.setRuntime("java-25.5"), signer), signatures);
    assertThat(older.rootId()).isNotEqualTo(newer.rootId());
    Submission both = Job.sign(body.setRuntimeVersion(25_003), signer);
    assertThatThrownBy(() -> Job.verify(both, signatures)).hasMessageContaining("two runtimes");
  }

  private static MemberCertificate.Body.Builder researcher() {
    return MemberCertificate.Body.newBuilder().setName("researcher").setMaySubmit(true);
  }

  private Entry announce(Announcement.Builder draft) {
    Announcement said = draft.setIncarnation(1).build();
    return Entry.newBuilder()
        .setAnnouncement(said)
        .setSignature(signer.sign(Hasher.of("announcement 1").add(said).hash()))
        .build();
  }

  private static ByteString full(Additions room) {
    return ByteString.copyFrom(new byte[room.maxBytes()]);
  }

  private static ByteString over(Additions room) {
    return ByteString.copyFrom(new byte[room.maxBytes() + 1]);
  }

  private static void collect(Descriptor type, Map<String, String> fields) {
    String numbers =
        type.getFields().stream()
            .map(FieldDescriptor::getNumber)
            .sorted()
            .map(String::valueOf)
            .collect(Collectors.joining(" "));
    if (fields.put(type.getFullName().replace("quarry.", ""), numbers) == null) {
      type.getFields().stream()
          .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
          .forEach(field -> collect(field.getMessageType(), fields));
    }
  }
}
