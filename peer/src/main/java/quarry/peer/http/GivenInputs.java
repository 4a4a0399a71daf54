package quarry.peer.http;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.inputs.InputIndex;
import quarry.model.inputs.InputPacker;
import quarry.peer.client.GridClient;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The inputs that a submission brings or names. */
final class GivenInputs {
  private static final String FORMS =
      " must be base 64, {\"upload\": NAME} with an optional offset and size, or {\"result\": JOB}";

  private static final String ARRAY_FORM =
      "arrays must map names of inputs to objects such as {\"dtype\": \"<f8\", \"shape\": [2, 3]}";
  private static final int MAX_AXES = 64;

  /** Any that a file system allows, since no file is written under it. */
  private static final Pattern NAME_PART = Pattern.compile("[^\\x00\\p{Cs}]{1,255}");

  private sealed interface Given {}

  private record Inline(ByteString bytes) implements Given {}

  /** With no size, it is the rest of the upload. */
  private record Staged(String upload, long offset, @Nullable Long size) implements Given {}

  private record Result(String job) implements Given {}

  private record ArrayType(String dtype, List<Long> shape) {}

  private final SortedMap<String, Given> inputs = new TreeMap<>();
  private final SortedMap<String, ArrayType> arrays = new TreeMap<>();

  /**
   * The ID of each job whose result is an input, by what the request calls it. A retry takes those
   * of its first try, since a name may have passed on.
   */
  final Map<String, Hash> resolved = new TreeMap<>();

  /** The jobs that the first try waited for, or the job that this one resumes. */
  final List<Hash> awaited = new ArrayList<>();

  boolean isEmpty() {
    return inputs.isEmpty() && arrays.isEmpty();
  }

  void read(JsonParser in) {
    Upload.require(
        in.hasToken(JsonToken.START_OBJECT), "inputs must be an object of names and contents");
    for (String name; (name = in.nextName()) != null; ) {
      Upload.require(inputs.size() < InputIndex.MAX_FILES, "a job has at most 100,000 inputs");
      if (!Stream.of(name.split("/", -1))
          .allMatch(it -> NAME_PART.matcher(it).matches() && !it.equals(".."))) {
        throw Problem.bad("\"" + name + "\" in inputs is not a file's name or a path in a folder");
      }
      inputs.put(
          name,
          in.nextToken() == JsonToken.VALUE_STRING
              ? new Inline(UnsafeByteOperations.unsafeWrap(Upload.binary(in)))
              : readReference(name, in));
    }
  }

  void readArrays(JsonParser in) {
    Upload.require(in.hasToken(JsonToken.START_OBJECT), ARRAY_FORM);
    for (String name; (name = in.nextName()) != null; ) {
      Upload.require(arrays.size() < InputIndex.MAX_FILES, "a job has at most 100,000 inputs");
      Upload.require(in.nextToken() == JsonToken.START_OBJECT, ARRAY_FORM);
      arrays.put(name, readArrayType(in));
    }
  }

  private static ArrayType readArrayType(JsonParser in) {
    String dtype = null;
    List<Long> shape = null;
    for (String key; (key = in.nextName()) != null; ) {
      JsonToken value = in.nextToken();
      if (key.equals("dtype") && value == JsonToken.VALUE_STRING) {
        dtype = in.getString();
      } else {
        Upload.require(key.equals("shape") && value == JsonToken.START_ARRAY, ARRAY_FORM);
        shape = new ArrayList<>();
        while (in.nextToken() == JsonToken.VALUE_NUMBER_INT && shape.size() < MAX_AXES) {
          shape.add(in.getLongValue());
        }
        Upload.require(in.hasToken(JsonToken.END_ARRAY), ARRAY_FORM);
      }
    }
    if (dtype == null || shape == null) {
      throw Problem.bad(ARRAY_FORM);
    }
    return new ArrayType(dtype, shape);
  }

  /** A module copies an input's bytes to its memory as they are. */
  void requireLittleEndian() {
    arrays.forEach((name, type) ->
        Upload.require(
            !type.dtype().startsWith(">"),
            "the array %s is big-endian, which WebAssembly misreads: convert it with astype(\"%s\")"
                .formatted(name, type.dtype().replace('>', '<'))));
  }

  Set<String> uploads() {
    Set<String> uploads = new HashSet<>();
    for (Given given : inputs.values()) {
      if (given instanceof Staged staged) {
        uploads.add(staged.upload());
      }
    }
    return uploads;
  }

  boolean hasResults() {
    return inputs.values().stream().anyMatch(Result.class::isInstance);
  }

  /** Gives the size of each input that is part of an upload. */
  Map<String, Long> requireUploads(StagedUploads uploads) throws IOException {
    Map<String, Long> ofUploads = new HashMap<>();
    for (String upload : uploads()) {
      ofUploads.put(upload, uploads.size(upload));
    }
    Map<String, Long> sizes = new HashMap<>();
    for (Map.Entry<String, Given> input : inputs.entrySet()) {
      if (input.getValue() instanceof Staged staged) {
        long held = requireNonNull(ofUploads.get(staged.upload()));
        long size = Objects.requireNonNullElse(staged.size(), held - staged.offset());
        if ((held == 0 && staged.size() == null) || size < 0 || size > held - staged.offset()) {
          throw new Problem(
              Problem.Kind.UPLOAD_LOST,
              "the upload %s has %d bytes, too few for %s; send it again"
                  .formatted(staged.upload(), held, input.getKey()));
        }
        sizes.put(input.getKey(), size);
      }
    }
    return sizes;
  }

  /** Throws {@link Malformed} past a limit. */
  InputPacker packer(StagedUploads uploads, GridClient client) throws IOException {
    Map<String, Long> sizes = requireUploads(uploads);
    InputPacker packer = new InputPacker();
    for (Map.Entry<String, Given> input : inputs.entrySet()) {
      String name = input.getKey();
      switch (input.getValue()) {
        case Inline inline -> packer.add(name, inline.bytes());
        case Result result -> {
          Hash known = resolved.get(result.job());
          Hash id = known != null ? known : client.resolve(result.job());
          resolved.put(result.job(), id);
          client.addResult(packer, name, id, awaited);
        }
        case Staged _ when requireNonNull(sizes.get(name)) == 0 ->
            packer.add(name, ByteString.EMPTY);
        case Staged staged ->
            packer.add(
                name,
                uploads.file(staged.upload()),
                staged.offset(),
                requireNonNull(sizes.get(name)));
      }
    }
    arrays.forEach((name, type) -> packer.markAsArray(name, type.dtype(), type.shape()));
    return packer;
  }

  private static Given readReference(String name, JsonParser in) {
    Upload.require(in.hasToken(JsonToken.START_OBJECT), name + FORMS);
    Map<String, String> texts = new HashMap<>();
    Map<String, Long> numbers = new HashMap<>();
    for (String key; (key = in.nextName()) != null; ) {
      JsonToken value = in.nextToken();
      if (value == JsonToken.VALUE_STRING && (key.equals("upload") || key.equals("result"))) {
        texts.put(key, in.getString());
      } else if (value == JsonToken.VALUE_NUMBER_INT
          && (key.equals("offset") || key.equals("size"))
          && in.getLongValue() >= 0) {
        numbers.put(key, in.getLongValue());
      } else {
        throw Problem.bad(name + FORMS);
      }
    }
    String upload = texts.get("upload");
    String job = texts.get("result");
    if (upload != null && job == null) {
      return new Staged(upload, numbers.getOrDefault("offset", 0L), numbers.get("size"));
    } else if (job != null && upload == null && numbers.isEmpty()) {
      return new Result(job);
    }
    throw Problem.bad(name + FORMS);
  }
}
