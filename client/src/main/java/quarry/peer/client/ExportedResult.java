package quarry.peer.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobStatus;
import quarry.core.facts.Conviction;
import quarry.core.facts.FactSources;
import quarry.core.identity.Signatures;
import quarry.core.identity.Trust;
import quarry.core.job.SourceJobs;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.peer.keys.Ed25519Key;
import quarry.runtime.codec.ByteOrderMark;
import quarry.wire.Charter;
import quarry.wire.ClientReply;
import quarry.wire.JobRecord;
import quarry.wire.Payload;
import quarry.wire.Progress;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/**
 * A final result in a JSON file, with all the signatures that it takes to check it offline. The
 * text of a value may take gigabytes, so it is never held in memory.
 */
public record ExportedResult(Chain chain, Charter.Body charter, List<Conviction> convicted) {
  /** The second adds the key "payloads", and the third more signed fields in the record. */
  private static final List<String> FORMATS =
      List.of("quarry result 1", "quarry result 2", "quarry result 3");

  /** Only a file with the key "convictions" has it, so that older releases read all others. */
  private static final String FORMAT_WITH_CONVICTIONS = "quarry result 4";

  private static final String CONVICTIONS = "convictions";
  private static final String PAYLOADS = "payloads";
  private static final long MAX_FILE_BYTES = 64L << 30;
  private static final int MAX_TEXT_CHARS = 1 << 30;
  private static final int MAX_NESTING = 2000;
  private static final int SIGNATURES_REMEMBERED = 1024;

  /** The chain must be {@linkplain GridClient#whole whole}. */
  public static void write(Chain chain, Charter charter, Path file) throws IOException {
    write(chain, List.of(), charter, file);
  }

  /** The same, with the proofs of {@link JobStatus#convicted}. */
  public static void write(Chain chain, List<Conviction> convicted, Charter charter, Path file)
      throws IOException {
    Json.write(object(chain, convicted, charter), file);
  }

  public JobStatus status() {
    return statusOf(chain, convicted);
  }

  private static JobStatus statusOf(Chain chain, List<Conviction> convicted) {
    return new JobStatus(chain, Progress.getDefaultInstance(), 0, 0, 0, convicted);
  }

  private static Map<String, @Nullable Object> object(
      Chain chain, List<Conviction> convicted, Charter charter) {
    List<Payload> payloads = chain.payloads();
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    object.put("format", convicted.isEmpty() ? FORMATS.getLast() : FORMAT_WITH_CONVICTIONS);
    object.put("job", chain.job().body().getTitle());
    object.putAll(JobJson.result(statusOf(chain, convicted).accepting()));
    object.put("cooperative", charter.getBody().getName());
    object.put("root_key", Hash.from(charter.getBody().getRootKey()).hex());
    object.put("charter", Base64.getEncoder().encodeToString(charter.toByteArray()));
    object.put("record", Base64.getEncoder().encodeToString(chain.record().toByteArray()));
    if (!convicted.isEmpty()) {
      var proofs =
          ClientReply.Lies.newBuilder()
              .addAllProofs(convicted.stream().map(Conviction::proof).toList());
      object.put(CONVICTIONS, Base64.getEncoder().encodeToString(proofs.build().toByteArray()));
    }
    if (!payloads.isEmpty()) {
      object.put(
          PAYLOADS, payloads.stream().map(it -> new Json.Binary(chain.contentOf(it))).toList());
    }
    return object;
  }

  /**
   * Checks the signatures under the file's own root key, and that its readable part says what they
   * say. Throws {@link Malformed} if not. The caller decides whether to trust that key.
   */
  public static ExportedResult verify(Path file) throws IOException {
    Malformed.unless(Files.size(file) <= MAX_FILE_BYTES, "it is larger than any result");
    try {
      Map<String, String> texts = new HashMap<>();
      Map<Payload, ByteString> contents = new HashMap<>();
      forEachKey(
          file,
          (key, in) -> {
            switch (key) {
              case "format", "charter", "record", CONVICTIONS ->
                  texts.put(key, in.getValueAsString(""));
              case PAYLOADS -> readPayloads(in, contents);
              default -> {}
            }
          });
      Malformed.unless(
          FORMATS.contains(texts.getOrDefault("format", ""))
              || (FORMAT_WITH_CONVICTIONS.equals(texts.get("format"))
                  && texts.containsKey(CONVICTIONS)),
          "it is not from `quarry result --export`, or is from a newer release");
      Charter charter = Charter.parseFrom(bytes(texts, "charter"));
      Signatures signatures =
          new Signatures(
              Hash.from(charter.getBody().getRootKey()),
              Ed25519Key.VERIFIER,
              SIGNATURES_REMEMBERED);
      Charter.Body body = signatures.verify(charter);
      Chain chain =
          Chain.verify(JobRecord.parseFrom(bytes(texts, "record")), signatures)
              .withContents(contents);
      Malformed.unless(chain.hasEnded(), "its job has not ended");
      Malformed.unless(chain.isWhole(), "its payloads are not those that were signed");

      List<Conviction> convicted =
          ClientReply.Lies.parseFrom(bytes(texts, CONVICTIONS)).getProofsList().stream()
              .map(it ->
                  Conviction.verify(it, new Trust(signatures, charter, System::currentTimeMillis)))
              .toList();
      Malformed.unless(
          convicted.isEmpty()
              || !SourceJobs.of(chain.job().body()).isEmpty()
              || FactSources.restOn(
                  chain.job(), chain.record().getEnd().getMotion().getOutcome(), convicted),
          "it names liars that its result does not rest on");
      Map<String, @Nullable Object> signed = object(chain, convicted, charter);
      signed.put("format", texts.get("format"));
      if (!FORMATS.getLast().equals(texts.get("format")) && chain.outcome() != null) {
        // The first two wrote it for a retired job too.
        signed.put("assurance", JobJson.assurance(chain));
      }
      Set<String> missing = new TreeSet<>(signed.keySet());
      forEachKey(
          file,
          (key, in) ->
              Malformed.unless(
                  missing.remove(key)
                      && (key.equals(PAYLOADS) || JsonMatch.matches(in, signed.get(key))),
                  "its text differs from what was signed"));
      Malformed.unless(missing.isEmpty(), "its text lacks " + String.join(" and ", missing));
      return new ExportedResult(statusOf(chain, convicted).chain(), body, convicted);
    } catch (JacksonException | InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new Malformed("it is damaged, or is not an exported result");
    }
  }

  /** The reader starts at each value's first token. What it leaves unread is skipped. */
  private static void forEachKey(Path file, BiConsumer<String, JsonParser> reader)
      throws IOException {
    try (JsonParser in = factory().createParser(ObjectReadContext.empty(), textOf(file))) {
      Malformed.unless(in.nextToken() == JsonToken.START_OBJECT, "it is not an exported result");
      for (String key; (key = in.nextName()) != null; ) {
        in.nextToken();
        reader.accept(key, in);
        in.skipChildren();
      }
      Malformed.unless(in.nextToken() == null, "something follows the result");
    }
  }

  private static Reader textOf(Path file) throws IOException {
    InputStream in = new BufferedInputStream(Files.newInputStream(file));
    in.mark(2);
    Charset charset = ByteOrderMark.charsetOf(in.readNBytes(2));
    in.reset();
    return new UnescapingReader(
        ByteOrderMark.skip(new BufferedReader(new InputStreamReader(in, charset))));
  }

  /** Each is named here by its own bytes. */
  private static void readPayloads(JsonParser in, Map<Payload, ByteString> contents) {
    Malformed.unless(in.isExpectedStartArrayToken(), "its payloads are not a list");
    while (in.nextToken() != JsonToken.END_ARRAY) {
      ByteString.Output bytes = ByteString.newOutput();
      in.readBinaryValue(bytes);
      ByteString content = bytes.toByteString();
      PayloadHash hash = new PayloadHash();
      for (int at = 0; at < content.size(); at += PayloadHash.CHUNK_BYTES) {
        hash.add(
            content
                .substring(at, Math.min(content.size(), at + PayloadHash.CHUNK_BYTES))
                .asReadOnlyByteBuffer());
      }
      contents.put(hash.payload(), content);
    }
  }

  private static byte[] bytes(Map<String, String> texts, String key) {
    return Base64.getDecoder().decode(texts.getOrDefault(key, ""));
  }

  private static JsonFactory factory() {
    StreamReadConstraints limits =
        StreamReadConstraints.builder()
            .maxStringLength(MAX_TEXT_CHARS)
            .maxNumberLength(MAX_TEXT_CHARS)
            .maxNameLength(MAX_TEXT_CHARS)
            .maxNestingDepth(MAX_NESTING)
            .build();
    return JsonFactory.builder()
        // Its table of names refuses keys whose hashes collide.
        .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
        .streamReadConstraints(limits)
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
        .build();
  }
}
