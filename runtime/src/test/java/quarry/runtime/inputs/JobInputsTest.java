package quarry.runtime.inputs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.model.PayloadHash.CHUNK_BYTES;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.model.PayloadReader;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.model.inputs.BlockTree;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputIndex;
import quarry.model.inputs.InputPacker;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.engine.Program;
import quarry.runtime.job.JobFlags;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.wire.InputRange;
import quarry.wire.Payload;

class JobInputsTest {
  @TempDir Path folder;
  private final Set<Payload> asked = new HashSet<>();
  private final Set<Payload> prefetched = new HashSet<>();

  private static ByteString noise(long seed, int size) {
    byte[] bytes = new byte[size];
    new Random(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static InputData pack(InputPacker packer) throws IOException {
    return packer.pack(InputPacker.Progress.NONE);
  }

  /** Reads as a worker does, with an empty cache, and says what fuel that took. */
  private long read(InputData data, Consumer<JobInputs> reading) throws Exception {
    ChunkSource source =
        new ChunkSource() {
          @Override
          public ByteString read(Payload payload) {
            asked.add(payload);
            return data.read(payload);
          }

          @Override
          public void prefetch(List<Payload> chunks) {
            asked.addAll(chunks);
            prefetched.addAll(chunks);
          }
        };
    Program program = TestJobs.load(job("return Step.done(1);", "", new InputPacker()));
    return TestJobs.with(
        program,
        _ -> {
          reading.accept(new JobInputs(data.tree(), source, new InputCache()));
          return Meter.current().used();
        });
  }

  private JobPackage job(String body, String members, InputPacker inputs) throws Exception {
    String text =
        "import java.util.*; import quarry.api.*; public record Job() implements Task<Object> { %s public Step<Object> run() { %s } }"
            .formatted(members, body);
    Path source = Files.writeString(folder.resolve("Job.java"), text);
    return JobPackage.prepare(
        source,
        List.of(),
        inputs,
        JobFlags.NONE,
        folder.resolve("cache"),
        InputPacker.Progress.NONE);
  }

  @Test
  void everyRangeOfFilesOfEverySizeReadsAsItWasWritten() throws Exception {
    Random random = new Random(1);
    Map<String, ByteString> files = new TreeMap<>();
    InputPacker packer = new InputPacker();
    for (int i = 0; i < 700; i++) {
      int size =
          i == 5 ? 20_000_001 : i % 50 == 0 ? CHUNK_BYTES : random.nextInt(1 << random.nextInt(19));
      String name = "d" + i % 3 + "/" + i;
      files.put(name, noise(i, size));
      packer.add(name, files.get(name));
    }
    JobInputs inputs = JobInputs.unmetered(pack(packer));
    assertThat(inputs.names("")).containsExactlyElementsOf(files.keySet());
    assertThat(inputs.names("d1/")).hasSize(233).allMatch(name -> name.startsWith("d1/"));
    files.forEach((name, bytes) -> {
      int from = random.nextInt(bytes.size() + 1);
      int to = random.nextInt(from, bytes.size() + 1);
      assertThat(inputs.size(name)).isEqualTo(bytes.size());
      assertThat(inputs.bytes(name)).isEqualTo(bytes.asReadOnlyByteBuffer());
      assertThat(inputs.bytes(name, from, to - from))
          .isEqualTo(bytes.substring(from, to).asReadOnlyByteBuffer());
    });
    assertThatThrownBy(() -> inputs.bytes("d2/5", 20_000_000, 2)).hasMessageContaining("no range");
    assertThatThrownBy(() -> inputs.bytes("d2/5", Long.MAX_VALUE, 2))
        .hasMessageContaining("no range");
    assertThatThrownBy(() -> inputs.size("x")).hasMessageContaining("and 680 more");
  }

  @Test
  void rangesThatDivideAFileDivideItsLinesWhereverTheyAreCut() throws Exception {
    String text = "één\r\n\n" + "x".repeat(3000) + "\nlast €";
    ByteString bytes = ByteString.copyFromUtf8("\uFEFF" + text);
    JobInputs inputs = JobInputs.unmetered(pack(new InputPacker().add("t", bytes)));
    for (int cut = 0; cut <= bytes.size(); cut++) {
      int next = Math.min(bytes.size(), cut + cut % 4);
      List<String> lines = inputs.lines("t", 0, cut);
      lines.addAll(inputs.lines("t", cut, next));
      lines.addAll(inputs.lines("t", next, bytes.size()));
      assertThat(lines).isEqualTo(text.lines().toList());
    }
  }

  @Test
  void aLineMayEndWithABareCarriageReturn() throws Exception {
    ByteString bytes = ByteString.copyFromUtf8("1\r2\r3\r4\r");
    JobInputs inputs = JobInputs.unmetered(pack(new InputPacker().add("t", bytes)));
    assertThat(inputs.lines("t", 0, 3)).containsExactly("1", "2");
    assertThat(inputs.lines("t", 3, 8)).containsExactly("3", "4");
  }

  @Test
  void aScanIsFetchedAheadAndWastesLessThanAFifth() throws Exception {
    InputData data = pack(new InputPacker().add("data", noise(1, 60 << 20)));
    read(
        data,
        inputs ->
            IntStream.range(0, 200)
                .forEach(i -> inputs.bytes("data", 7_000_000 + 100_000L * i, 100_000)));
    assertThat(InputIndex.sum(asked)).isBetween(20_000_000L, 24_000_000L);
    assertThat(InputIndex.sum(prefetched)).isGreaterThan(17_000_000L);
  }

  @Test
  void anNpyFileHasItsByteOrderUnderAnyName() throws Exception {
    String header = "{'descr': '<f8', 'fortran_order': False, 'shape': (1,), }";
    ByteBuffer file = ByteBuffer.allocate(10 + header.length() + 8).order(ByteOrder.LITTLE_ENDIAN);
    file.put("\223NUMPY\1\0".getBytes(ISO_8859_1)).putShort((short) header.length());
    int start = file.put(header.getBytes(ISO_8859_1)).position();
    file.putDouble(2.5);
    JobInputs inputs =
        JobInputs.unmetered(pack(new InputPacker().add("x", ByteString.copyFrom(file.array()))));
    assertThat(inputs.bytes("x", start, 8).getDouble()).isEqualTo(2.5);
    assertThat(inputs.bytes("x").getDouble(start)).isEqualTo(2.5);
  }

  @Test
  void aReadCostsTheSameFuelWhetherItIsCachedOrNot() throws Exception {
    InputData data =
        pack(new InputPacker().add("t", ByteString.copyFromUtf8("line\n".repeat(200_000))));
    Consumer<JobInputs> reading =
        inputs -> {
          inputs.names("");
          inputs.bytes("t");
          inputs.lines("t", 3, 600_002);
        };
    assertThat(read(data, reading.andThen(reading)))
        .isPositive()
        .isEqualTo(2 * read(data, reading));
  }

  @Test
  void oneMoreSmallFileChangesFewChunks() throws Exception {
    List<Set<Payload>> payloads = new ArrayList<>();
    for (int skipped : new int[] {-1, 100}) {
      InputPacker packer = new InputPacker();
      IntStream.range(0, 5000)
          .filter(i -> i != skipped)
          .forEach(i -> packer.add("f" + i, noise(i, 2000)));
      payloads.add(
          pack(packer).local().getRecipesList().stream()
              .map(it -> it.getPayload())
              .collect(Collectors.toSet()));
    }
    assertThat(payloads.getFirst()).hasSizeLessThan(300);
    payloads.getFirst().removeAll(payloads.getLast());
    assertThat(InputIndex.sum(payloads.getFirst())).isLessThan(600_000);
  }

  @Test
  void aFolderGivesItsFilesByPathAndLimitsAreMetBeforeAnythingIsRead() throws Exception {
    Path data = Files.createDirectories(folder.resolve("data/sub")).getParent();
    Files.writeString(data.resolve("sub/a"), "x");
    Files.writeString(data.resolve("empty"), "");
    JobPackage job =
        job(
            "return Step.done(Inputs.names() + Inputs.text(\"sub/a\"));",
            "",
            new InputPacker().add(data));
    assertThat(TestJobs.answerOf(job)).isEqualTo("[empty, sub/a]x");

    InputPacker full = new InputPacker().add("a", folder.resolve("absent"), 0, 8L << 30);
    assertThatThrownBy(() -> full.add("b", noise(1, 1))).hasMessageContaining("8 GiB");
    IntStream.range(1, 100_000).forEach(i -> full.add("f" + i, ByteString.EMPTY));
    assertThatThrownBy(() -> full.add("b", ByteString.EMPTY)).hasMessageContaining("100,000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatChangesOrGoesEndsALocalRunWhateverTheJobCatches(boolean goes) throws Exception {
    Path file = Files.writeString(folder.resolve("a.txt"), "before");
    JobPackage job =
        job(
            "try { return Step.done(Inputs.text(\"a.txt\")); } catch (RuntimeException e) { return Step.done(0); }",
            "",
            new InputPacker().add(file));
    Files.writeString(file, "behind");
    if (goes) {
      Files.delete(file);
    }
    assertThatThrownBy(() -> TestJobs.answerOf(job))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("a.txt");
  }

  @Test
  void aChunkIsCheckedEachTimeThatItIsReadFromItsFile() throws Exception {
    Path file = Files.write(folder.resolve("a"), noise(1, 30 << 20).toByteArray());
    JobInputs inputs = JobInputs.unmetered(pack(new InputPacker().add(file)));
    assertThat(inputs.bytes("a", 0, 30 << 20).remaining()).isEqualTo(30 << 20);
    Files.write(file, noise(2, 30 << 20).toByteArray());
    assertThatThrownBy(() -> inputs.bytes("a", 0, 8)).hasMessageContaining("has changed");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aLoopOfLinksAndAFileThatHidesItsSizeAreRefusedWithTheReason() throws Exception {
    Files.createSymbolicLink(folder.resolve("self"), folder);
    assertThatThrownBy(() -> new InputPacker().add(folder)).hasMessageContaining("links to");
    assertThatThrownBy(() -> new InputPacker().add(Path.of("/proc/version")))
        .hasMessageContaining("does not say its size");
  }

  @Test
  void aResultIsReadWithTheNewJobsOwnRecords() throws Exception {
    String fit = "record Fit(String name, double[] x) {}";
    JobPackage first =
        job(
            "return Step.done(List.of(new Fit(\"a\", new double[] {1.5})));",
            fit,
            new InputPacker());
    Rope value = Rope.of(SequentialRun.run(first, TestJobs.SILENT).outcome().getValue());
    Supplier<InputPacker> inputs =
        () -> new InputPacker().addResult("fits", new Hash(1, 2, 3, 4), value);
    String body = "List<Fit> fits = Inputs.result(\"fits\"); return Step.done(fits.get(0).x()[0]);";
    assertThat(TestJobs.answerOf(job(body, fit, inputs.get()))).isEqualTo(1.5);
    JobPackage stranger = job("return Step.done(Inputs.result(\"fits\"));", "", inputs.get());
    assertThat(SequentialRun.run(stranger, TestJobs.SILENT).outcome().getFailure().getMessage())
        .contains("cannot be read with this job's classes");
  }

  @Test
  void manyLargeResultsGiveOneTreeInAnyOrder() throws Exception {
    List<InputPacker> packers = List.of(new InputPacker(), new InputPacker());
    for (int i = 0; i < 70; i++) {
      addResults(packers.getFirst(), i);
      addResults(packers.getLast(), 69 - i);
    }
    InputData data = pack(packers.getFirst());
    assertThat(data.tree()).isEqualTo(pack(packers.getLast()).tree());
    assertThat(data.local().getSourceJobsList()).hasSize(70).allMatch(it -> Hash.from(it).a() == 1);
  }

  private static void addResults(InputPacker packer, int i) {
    ByteString bytes = ByteString.copyFromUtf8((i + ";").repeat(5000));
    Piece piece = new Piece(Rope.role(1), bytes.size(), () -> bytes, null);
    packer.addResult("small" + i, new Hash(0, 0, 0, i), Rope.of(bytes.substring(0, 9)));
    packer.addResult("large" + i, new Hash(1, 0, 0, i), new Rope.Builder().add(piece).build());
  }

  @Test
  void aTreeThatUnderstatesItsSizeIsUnsound() throws Exception {
    InputData data = pack(new InputPacker().add("a", noise(1, 1000)));
    JobInputs inputs =
        JobInputs.unmetered(InputData.remote(data.tree().toBuilder().setBytes(10).build(), data));
    assertThatThrownBy(() -> inputs.bytes("a"))
        .isInstanceOf(TaskFailure.class)
        .hasMessageContaining("sound");
  }

  @Test
  void everyRangeHasAProofThatFitsNoOtherBytes() {
    Random random = new Random(3);
    for (int i = 0; i < 300; i++) {
      ByteString chunk = noise(i, 1 + random.nextInt(1 << random.nextInt(10, 19)));
      BlockTree tree = new BlockTree(chunk);
      int from = random.nextInt(chunk.size());
      InputRange range =
          BlockTree.rangeFor(
              PayloadHash.of(chunk.asReadOnlyByteBuffer()),
              tree.root(),
              from,
              from + 1 + random.nextInt(9000),
              1);
      if (range != null) {
        ByteString data = chunk.substring(range.getOffset(), range.getOffset() + range.getSize());
        ByteString proof = tree.proof(range);
        assertThat(BlockTree.isSound(range) && BlockTree.proves(range, data, proof)).isTrue();
        assertThat(BlockTree.proves(range, noise(-i - 1, data.size()), proof)).isFalse();
        assertThat(BlockTree.proves(range, data, proof.substring(1))).isFalse();

        int skipped = random.nextInt(data.size()) / BlockTree.BLOCK_BYTES * BlockTree.BLOCK_BYTES;
        int size = Math.min(data.size() - skipped, BlockTree.BLOCK_BYTES * random.nextInt(1, 9));
        InputRange part =
            range.toBuilder().setOffset(range.getOffset() + skipped).setSize(size).build();
        assertThat(Objects.requireNonNull(BlockTree.above(range, data, proof)).proof(part))
            .isEqualTo(tree.proof(part));
      }
    }
  }

  @Test
  void aChunkThatDiffersFromItsBlockRootGivesNoOutcome() throws Exception {
    InputData data = pack(new InputPacker().add("a", noise(1, CHUNK_BYTES)));
    PayloadReader other =
        one -> one.getSize() == CHUNK_BYTES ? noise(2, CHUNK_BYTES) : data.read(one);
    assertThatThrownBy(() -> JobInputs.unmetered(InputData.remote(data.tree(), other)).bytes("a"))
        .isInstanceOfSatisfying(
            StepStopped.class,
            stop -> assertThat(stop.reason()).isEqualTo(StepStopped.Reason.CANCELLED));
  }
}
