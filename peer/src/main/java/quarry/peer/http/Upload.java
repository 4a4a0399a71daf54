package quarry.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.peer.client.JobOptions;
import quarry.wire.PackagingRequest;
import quarry.wire.WordForm;
import tools.jackson.core.Base64Variants;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/** The body of a submission, read as it arrives. */
final class Upload {
  static final int MAX_BYTES = 100 << 20;

  private static final int MAX_FILES = 1_000;
  private static final int MAX_PER_TASK = 1_000;
  private static final int MAX_ARGS = 255;
  private static final int MAX_TEXT_CHARS = 8 << 20;
  private static final int MAX_PATH_BYTES = 255;
  private static final Pattern FILE_NAME = Pattern.compile("[^/\\p{Cc}\\p{Cs}]{1,255}");
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(MAX_TEXT_CHARS)
                  .maxNumberLength(MAX_TEXT_CHARS)
                  .build())
          .build();

  /** Sources and jars, a module, or the files of a job in Python, of which its own is first. */
  final Map<String, byte[]> code = new LinkedHashMap<>();

  final GivenInputs inputs = new GivenInputs();
  PackagingRequest.Row args = PackagingRequest.Row.getDefaultInstance();
  final List<String> perTask = new ArrayList<>();
  final List<String> columns = new ArrayList<>();
  boolean hasTuples;

  /** A sweep's, as {@link PackagingRequest#getRows}. As strings, a million would fill the heap. */
  ByteString rows = ByteString.EMPTY;

  private int fewestCells = Integer.MAX_VALUE;
  boolean stillClock;
  String folder = "";
  @Nullable String resume;
  private @Nullable String name;
  private @Nullable Integer collusion;
  private @Nullable Integer priority;
  private @Nullable Integer memoryMib;

  /** Of the request's bytes. */
  String digest = "";

  private Upload() {}

  static Upload read(InputStream body) throws IOException {
    Upload upload = new Upload();
    MessageDigest sha256 = sha256();
    try (JsonParser in =
        JSON.createParser(ObjectReadContext.empty(), new DigestInputStream(body, sha256))) {
      require(in.nextToken() == JsonToken.START_OBJECT, "the body must be a JSON object");
      for (String key; (key = in.nextName()) != null; ) {
        in.nextToken();
        upload.readMember(key, in);
      }
      require(in.nextToken() == null, "there is more after the JSON object");
    } catch (JacksonException e) {
      throw Problem.bad("the body is not the JSON of a job: " + e.getOriginalMessage());
    }
    upload.digest = HexFormat.of().formatHex(sha256.digest());
    boolean onlyResumes =
        upload.resume != null
            && upload.inputs.isEmpty()
            && upload.args.getCellsCount() == 0
            && upload.rows.isEmpty()
            && upload.perTask.isEmpty()
            && !upload.stillClock;
    require(
        onlyResumes || !upload.code.isEmpty(),
        "a job needs a file in \"sources\", \"jars\", \"module\" or \"python\"");
    require(
        upload.code.size() == 1
            || upload.code.keySet().stream().noneMatch(path -> path.endsWith(".wasm")),
        "a job with a module has no other code");
    if (upload.code.keySet().stream().anyMatch(path -> path.endsWith(".wasm"))) {
      upload.inputs.requireLittleEndian();
    }
    require(upload.columns.isEmpty() || !upload.rows.isEmpty(), "columns need rows");
    require(
        upload.fewestCells >= upload.columns.size(),
        "a row has fewer cells than there are columns");
    upload.requireDistinctPaths();
    return upload;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  JobOptions options() {
    return new JobOptions(name, collusion, priority, memoryMib, resume);
  }

  private void readMember(String key, JsonParser in) throws IOException {
    switch (key) {
      case "sources" -> readFiles(key, ".java", in);
      case "jars" -> readFiles(key, ".jar", in);
      case "module" -> readFiles(key, ".wasm", in);
      case "python" -> readFiles(key, "", in);
      case "inputs" -> inputs.read(in);
      case "arrays" -> inputs.readArrays(in);
      case "args" -> args = words(key, in);
      case "columns", "fields" -> {
        require(columns.isEmpty(), "give columns or fields, but not both");
        columns.addAll(words(key, in).getCellsList());
        hasTuples = key.equals("fields");
      }
      case "rows" -> readRows(in);
      case "per_task" -> readPerTask(in);
      case "still_clock" -> {
        require(in.currentToken().isBoolean(), "still_clock must be true or false");
        stillClock = in.getBooleanValue();
      }
      case "folder" -> folder = text(key, in);
      case "name" -> name = text(key, in);
      case "resume" -> resume = text(key, in);
      case "priority" -> {
        require(in.hasToken(JsonToken.VALUE_NUMBER_INT), "priority must be a whole number");
        priority = in.getIntValue();
      }
      case "memory" -> {
        try {
          memoryMib = JobOptions.parseMemoryMib(in.getValueAsString(""));
        } catch (IllegalArgumentException e) {
          throw Problem.bad("memory: " + e.getMessage());
        }
      }
      case "collusion" -> {
        collusion = in.hasToken(JsonToken.VALUE_NUMBER_INT) ? in.getIntValue() : -1;
        require(
            collusion >= 0 && collusion <= Job.MAX_COLLUSION,
            "collusion must be a whole number from 0 to " + Job.MAX_COLLUSION);
      }
      default ->
          throw Problem.bad(
              "\""
                  + key
                  + "\" is none of sources, jars, module, python, folder, inputs, arrays, args, rows, columns, fields, per_task, still_clock, name, collusion, priority, memory and resume");
    }
  }

  private static String text(String key, JsonParser in) {
    require(in.hasToken(JsonToken.VALUE_STRING), key + " must be a string");
    return whole(key, in.getString());
  }

  private static String whole(String key, String text) {
    require(UTF_8.newEncoder().canEncode(text), key + " holds half of a surrogate pair");
    return text;
  }

  /** A number keeps its own digits, which the root task's parameter then parses. */
  private static PackagingRequest.Row words(String key, JsonParser in) {
    PackagingRequest.Row.Builder words = PackagingRequest.Row.newBuilder();
    require(in.hasToken(JsonToken.START_ARRAY), key + " must be an array");
    String kinds =
        "each of "
            + key
            + " must be a string, a number or a boolean, or a string with its type, as in {\"text\": ...} or {\"list\": ...}";
    while (in.nextToken() != JsonToken.END_ARRAY) {
      require(words.getCellsCount() < MAX_ARGS, "a job takes at most " + MAX_ARGS + " arguments");
      if (in.hasToken(JsonToken.START_OBJECT)) {
        words.addForms(
            switch (String.valueOf(in.nextName())) {
              case "text" -> WordForm.TEXT_WORD;
              case "texts" -> WordForm.TEXTS_WORD;
              case "list" -> WordForm.LIST_WORD;
              case "number" -> WordForm.NUMBER_WORD;
              case "decimal" -> WordForm.DECIMAL_WORD;
              default -> throw Problem.bad(kinds);
            });
        require(in.nextToken() == JsonToken.VALUE_STRING, kinds);
        words.addCells(whole(key, in.getString()));
        require(in.nextToken() == JsonToken.END_OBJECT, kinds);
      } else {
        require(in.currentToken().isScalarValue() && !in.hasToken(JsonToken.VALUE_NULL), kinds);
        words.addForms(
            in.hasToken(JsonToken.VALUE_STRING) ? WordForm.ANY_WORD : WordForm.NUMBER_WORD);
        words.addCells(whole(key, in.getString()));
      }
    }
    return words.build();
  }

  private void readRows(JsonParser in) throws IOException {
    require(in.hasToken(JsonToken.START_ARRAY), "rows must be an array of arrays");
    ByteString.Output out = ByteString.newOutput();
    for (int number = 0; in.nextToken() != JsonToken.END_ARRAY; number++) {
      PackagingRequest.Row row = words("row " + number, in);
      fewestCells = Math.min(fewestCells, row.getCellsCount());
      row.writeDelimitedTo(out);
    }
    rows = out.toByteString();
    require(!rows.isEmpty(), "a sweep needs a row");
  }

  private void readPerTask(JsonParser in) {
    require(in.hasToken(JsonToken.START_ARRAY), "per_task must be an array of class names");
    while (in.nextToken() != JsonToken.END_ARRAY) {
      require(perTask.size() < MAX_PER_TASK, "per_task has at most 1,000 classes");
      perTask.add(text("each of per_task", in));
    }
  }

  private void readFiles(String key, String suffix, JsonParser in) {
    require(in.hasToken(JsonToken.START_OBJECT), key + " must be an object of names and contents");
    for (String path; (path = in.nextName()) != null; ) {
      require(code.size() < MAX_FILES, "a job has at most 1,000 files of code");
      require(
          isRelativePath(path) && path.endsWith(suffix),
          "\"%s\" in %s is not a path such as lib/Name%s".formatted(path, key, suffix));
      require(in.nextToken() == JsonToken.VALUE_STRING, path + " must be a string");
      code.put(
          path, suffix.equals(".java") ? whole(path, in.getString()).getBytes(UTF_8) : binary(in));
    }
  }

  /** Decodes as it reads, so the text is never in memory and the limit on strings is no bar. */
  static byte[] binary(JsonParser in) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    in.readBinaryValue(Base64Variants.MIME, bytes);
    return bytes.toByteArray();
  }

  /** The code is unpacked into a folder, on a system that may ignore case. */
  private void requireDistinctPaths() {
    List<String> paths =
        code.keySet().stream().map(path -> path.toLowerCase(Locale.ROOT) + "/").sorted().toList();
    for (int i = 1; i < paths.size(); i++) {
      require(!paths.get(i).startsWith(paths.get(i - 1)), "two files clash at " + paths.get(i - 1));
    }
  }

  private static boolean isRelativePath(String path) {
    return path.getBytes(UTF_8).length <= MAX_PATH_BYTES
        && path.chars().noneMatch(letter -> letter == ':' || letter == '\\')
        && List.of(path.split("/", -1)).stream()
            .allMatch(it -> isFileName(it) && !it.startsWith("."));
  }

  private static boolean isFileName(String name) {
    return FILE_NAME.matcher(name).matches();
  }

  static void require(boolean holds, String message) {
    if (!holds) {
      throw Problem.bad(message);
    }
  }
}
