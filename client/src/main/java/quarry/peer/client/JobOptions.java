package quarry.peer.client;

import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.runtime.job.PreparedJob;
import quarry.wire.Submission;

/**
 * What a user chose for a submission, on the command line or over HTTP. Null leaves the default,
 * which for a resumed job is what its ancestor had.
 *
 * @param resume as for {@link GridClient#resolve}
 */
public record JobOptions(
    @Nullable String name,
    @Nullable Integer collusion,
    @Nullable Integer priority,
    @Nullable Integer memoryMib,
    @Nullable String resume) {
  private static final Pattern SIZE = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?) ?([mg])(?:i?b)?");
  private static final int MAX_MEMORY_MIB = 1 << 20;

  /** A gigabyte is 1,024 megabytes however it is spelt, as for Java's own heap sizes. */
  public static int parseMemoryMib(String text) {
    Matcher parts = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
    double mebibytes =
        parts.matches()
            ? Double.parseDouble(parts.group(1)) * (parts.group(2).equals("g") ? 1024 : 1)
            : 0;
    if (mebibytes < 1 || mebibytes > MAX_MEMORY_MIB) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a size from 1m to 1024g, such as 512m or 2g");
    }
    return (int) Math.ceil(mebibytes);
  }

  /** The job may be null if one is resumed. */
  public Draft draft(@Nullable PreparedJob job, GridClient client) throws IOException {
    int f = Objects.requireNonNullElse(collusion, Draft.DEFAULT_COLLUSION);
    Draft draft = job == null ? null : Draft.of(job, "", f);
    if (resume != null) {
      draft = client.resumption(resume, draft);
    }
    return appliedTo(Objects.requireNonNull(draft, "there is no job"));
  }

  /**
   * As {@link #draft}, for a resumption that is signed already, whatever has become of its
   * ancestor. Without the job it has no chunks.
   */
  public Draft draftAgain(@Nullable PreparedJob job, Submission.Body signed) throws IOException {
    Submission.Body body = Draft.unsigned(signed).build();
    if (job == null) {
      return appliedTo(new Draft(body, Map.of()));
    }
    Draft given = Draft.of(job, "", body.getCollusion());
    Resumption.requireSame(body, given.body());
    return appliedTo(new Draft(body, given.chunks(), given.inputs()));
  }

  private Draft appliedTo(Draft draft) throws IOException {
    int kept = draft.body().getCollusion();
    Resumption.require(
        collusion == null || collusion == kept, "a resumed job keeps its collusion of " + kept);
    draft = name == null ? draft : draft.withName(name.strip());
    draft = priority == null ? draft : draft.withPriority(priority);
    return memoryMib == null ? draft : draft.withMemoryMib(memoryMib);
  }
}
