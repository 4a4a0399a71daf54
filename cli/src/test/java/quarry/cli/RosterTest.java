package quarry.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Invitation;
import quarry.peer.keys.Terms;

/** {@code quarry invite --from}. */
class RosterTest {
  private static final String CLEAN =
      "name,campus,researcher\nZoë 李,north,yes\n\"Ng, Bo\",south,\n007,,no\n";

  @TempDir Path dir;

  @BeforeEach
  void found() {
    quarry("init", "Test", "--dir", dir.resolve("coop"), "--contact", "127.0.0.1:1")
        .expect(Exit.OK);
  }

  static Stream<byte[]> asSaved() {
    String semicolons = "Name;Campus;Researcher\r\nZoë 李;north;TRUE\r\nNg, Bo;south;\r\n007;;FALSE";
    return Stream.of(
        CLEAN.getBytes(UTF_8),
        ("\uFEFF" + CLEAN.replace("\n", "\r\n")).getBytes(UTF_8),
        CLEAN.replace('\n', '\r').getBytes(UTF_8),
        ('"' + semicolons.replace(";", "\";\"").replace("\r\n", "\"\n\"") + '"').getBytes(UTF_8),
        ("sep=;\r\n" + semicolons).getBytes(UTF_8),
        semicolons.replace(';', '\t').getBytes(UTF_16),
        ("Members, autumn term\n,,\n" + CLEAN.replace("\n", ",,\n") + ",,\n\n").getBytes(UTF_8),
        "Researcher, E-mail, NAME, campus\nx, a@b, Zoë 李\u00a0, north\n, , \"Ng, Bo\" , south\n0,,007\n"
            .getBytes(UTF_8));
  }

  @ParameterizedTest
  @MethodSource("asSaved")
  void aRosterWorksHoweverItWasSaved(byte[] roster) throws IOException {
    invite(roster).expect(Exit.OK);
    assertThat(Stream.of(terms("Zoë-李"), terms("Ng-Bo"), terms("007")))
        .map(it -> it.name() + "/" + it.campus() + "/" + it.maySubmit())
        .containsExactly("Zoë 李/north/true", "Ng, Bo/south/false", "007/main/false");
    quarry("join", file("Ng-Bo"), "--profile", dir.resolve("bo")).expect(Exit.OK);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total,,300",
        "TOTAL:,,300",
        "Grand Total,,3000",
        "north Total,,100",
        "Subtotal,north,100",
        "Sum,,300",
        "Total (2 labs),,",
        "Gesamt,,300",
        "合計,,300",
        ",Total,300",
        "2,Count,"
      })
  void aRowOfTotalsIsNobody(String totals) throws IOException {
    String roster = "name,campus,machines\nSum Yi,north,100\n" + totals + "\nTotalia,south,200\n";
    Shell shell = invite(roster.getBytes(UTF_8), "--json").expect(Exit.OK);
    assertThat(shell.out()).contains("\"invited\":[\"Sum Yi\",\"Totalia\"]");
    assertThat(shell.err()).contains("look like totals, and were left out: 3.");
  }

  @Test
  void aSumUnderAnUnknownWordIsRefused() throws IOException {
    String roster = "name,campus,machines\na,north,100\nb,south,200\nÖsszesen,,300\n";
    assertThat(invite(roster.getBytes(UTF_8)).expect(Exit.USAGE).err()).contains("line 4", "sum");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Exported on 2026-10-01,",
        "Exported on May 1, 2026",
        "Exported,2026-10-01",
        "Printed by Kim",
        "Source: Registrar\nConfidential",
        "Page 1",
        "(2 rows)",
        "\nConfidential,",
        "Összesen,2",
        "Total,\nStand 01.10.2026,"
      })
  void aFooterIsRefused(String footer) throws IOException {
    String roster = "name,campus\nAnn Lee,north\nBo Ng,south\n" + footer + "\n";
    assertThat(invite(roster.getBytes(UTF_8)).expect(Exit.USAGE).err()).contains("may be a remark");
    assertThat(file("Ann-Lee")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Cy Tan,", "Jan de Vries,east", "Wei Zhang 2,north", "s20231,", "Di,lab 2"})
  void aLastMemberIsNoFooter(String last) throws IOException {
    invite(("name,campus\nAnn Lee,north\nBo Ng,south\n" + last).getBytes(UTF_8)).expect(Exit.OK);
  }

  @Test
  @ExpectedToFail("a footer of one word looks like a newcomer's name")
  void aFooterOfOneWordIsRefused() throws IOException {
    invite("name,campus\nAnn Lee,north\nConfidential,\n".getBytes(UTF_8)).expect(Exit.USAGE);
  }

  @Test
  void aFooterBelowOnlyNamesIsRefused() throws IOException {
    byte[] roster = "name\nAnn Lee\nBo Ng\nExported on Monday\n".getBytes(UTF_8);
    assertThat(invite(roster).expect(Exit.USAGE).err()).contains("line 4: it may be a remark");
  }

  @Test
  void aCampusIsOneHoweverItIsSpelt() throws IOException {
    quarry(
        "invite", "a", "--campus=São Paulo", "--dir", dir.resolve("coop"), "-o", dir.resolve("a"));
    byte[] roster =
        "name,campus\nb,north\nc,North.\nd,SA\u0303O  PAULO\ne,são\u00a0paulo\n".getBytes(UTF_8);
    invite(roster).expect(Exit.OK);
    quarry("invite", "f", "--campus=NORTH", "--dir", dir.resolve("coop"), "-o", file("f"));
    assertThat(Stream.of(terms("b"), terms("c"), terms("d"), terms("e"), terms("f")))
        .map(Terms::campus)
        .containsExactly("north", "north", "São Paulo", "São Paulo", "north");
    assertThat(invite(roster, "--json").text("unchanged")).isEqualTo("4");
  }

  @Test
  void numbersAreReadAsSpreadsheetsAndPandasWriteThem() throws IOException {
    String roster = "name;researcher;machines;valid\na;1.0;128.0;120 days\nb;0,0;1,000\nc;;1.024\n";
    invite(roster.getBytes(UTF_8)).expect(Exit.OK);
    assertThat(Stream.of(terms("a"), terms("b"), terms("c")))
        .map(it -> it.maySubmit() + " " + it.machines())
        .containsExactly("true 128", "false 1000", "false 1024");
    assertThat(terms("a").expires()).isBefore(Instant.now().plus(Duration.ofDays(121)));
    assertThat(invite("name,machines\nd,128.5\n".getBytes(UTF_8)).expect(Exit.USAGE).err())
        .contains("machines is \"128.5\"; write a whole number");
  }

  @Test
  void everyBadRowIsNamedBeforeAnythingChanges() throws IOException {
    quarry("invite", "Ann Lee", "--dir", dir.resolve("coop"), "-o", dir.resolve("ann"));
    Files.createDirectory(dir.resolve("out"));
    Files.writeString(file("taken"), "notes");
    String before = Files.readString(dir.resolve("coop/cooperative.key"));
    String roster =
        """
        name,researcher,valid
        good,,
        good,,
        annlee,,
        ,yes,
        maybe,perhaps,
        soon,,400
        Ng, Bo,yes,1d
        go.od,,
        go od,,
        taken,,
        "two
        lines",,
        """;
    String said = invite(roster.getBytes(UTF_8), "--contact=127.0.0.1:2").expect(Exit.USAGE).err();
    assertThat(said.lines().skip(1).map(it -> it.strip().split("[ :]", 3)[1]))
        .containsExactly("3", "4", "5", "6", "7", "8", "10", "11", "12");
    assertThat(dir.resolve("coop/cooperative.key")).hasContent(before);
    assertThat(file("good")).doesNotExist();
  }

  @Test
  void aFileThatCannotBeReadAsATableSaysWhy() throws IOException {
    assertThat(invite("name\nBo\nZoë\n".getBytes(ISO_8859_1)).expect(Exit.USAGE).err())
        .contains("line 3", "UTF-8");
    assertThat(invite("Ann\nBo\n".getBytes(UTF_8)).expect(Exit.USAGE).err()).contains("\"name\"");
  }

  @Test
  void aLongerRosterTouchesOnlyWhatIsNew() throws IOException {
    invite(CLEAN.getBytes(UTF_8)).expect(Exit.OK);
    String kept = Files.readString(file("Zoë-李"));
    Terms lost = terms("Ng-Bo");
    Files.delete(file("Ng-Bo"));
    String longer = CLEAN.replace("007,,no", "007,east,no") + "new,,\n";
    assertThat(invite(longer.getBytes(UTF_8), "--json").expect(Exit.OK).out())
        .contains("\"invited\":[\"new\"]", "\"renewed\":[\"007\"]", "\"unchanged\":2");
    assertThat(file("Zoë-李")).hasContent(kept);
    assertThat(terms("Ng-Bo")).isEqualTo(lost);
    assertThat(terms("007").campus()).isEqualTo("east");
  }

  @Test
  void aRunAfterOneThatWasKilledNamesTheFilesThatItWrites() throws IOException {
    invite(CLEAN.getBytes(UTF_8)).expect(Exit.OK);
    Files.delete(file("007"));
    assertThat(invite(CLEAN.getBytes(UTF_8), "--json").expect(Exit.OK).out())
        .contains("\"written\":[\"007\"]");
  }

  @Test
  void aRunRemovesTheKeysThatAKilledOneLeftInDrafts() throws IOException {
    invite(CLEAN.getBytes(UTF_8)).expect(Exit.OK);
    Path draft = Files.move(file("007"), dir.resolve("out/.draft10021294196583562340"));
    Path letter = Files.writeString(dir.resolve("out/.draft-letter"), "Dear member");
    invite(CLEAN.getBytes(UTF_8)).expect(Exit.OK);
    assertThat(draft).doesNotExist();
    assertThat(letter).exists();
  }

  @Test
  void aRenewalKeepsKeysAndTermsAndLetsNoRevokedMemberBackIn() throws IOException {
    invite(CLEAN.getBytes(UTF_8), "--valid=10d").expect(Exit.OK);
    var key = Invitation.read(file("Zoë-李")).member().getOwnerKey();
    Cooperative.open(dir.resolve("coop")).revoke("007");
    Files.delete(file("007"));
    String said = invite("name\nZoë 李\n007\n".getBytes(UTF_8), "--renew").expect(Exit.OK).err();
    assertThat(said).contains("revoked", "007");
    assertThat(file("007")).doesNotExist();
    assertThat(Invitation.read(file("Zoë-李")).member().getOwnerKey()).isEqualTo(key);
    assertThat(terms("Zoë-李").maySubmit()).isTrue();
    assertThat(terms("Zoë-李").expires()).isAfter(Instant.now().plus(Duration.ofDays(399)));
  }

  private Shell invite(byte[] roster, Object... more) throws IOException {
    Path file = Files.write(dir.resolve("roster.csv"), roster);
    List<Object> words = new ArrayList<>(List.of("invite", "--from", file));
    words.addAll(List.of("--dir", dir.resolve("coop"), "--output", dir.resolve("out")));
    words.addAll(List.of(more));
    return quarry(words.toArray());
  }

  private Path file(String stem) {
    return dir.resolve("out").resolve(stem + ".invitation");
  }

  private Terms terms(String stem) throws IOException {
    return Terms.of(Invitation.read(file(stem)).member());
  }
}
