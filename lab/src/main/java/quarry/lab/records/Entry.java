package quarry.lab.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import quarry.sim.history.Waits;

/**
 * One line of a peer's record: a word, and some numbers or a text. Its share's record holds the
 * version.
 */
public sealed interface Entry {
  /** Unix time. */
  long atUs();

  /** Names a step by the first bits of its IDs. One that is not hosted is a check. */
  record Step(long job, long task, int depth, boolean hosted) {}

  /** A core has stopped working on a step. */
  record Run(long atUs, Step step, long cpuUs, long wallUs, boolean finished) implements Entry {}

  /** The peer's ready tasks or idle cores have changed. */
  record Load(long atUs, Waits.View view) implements Entry {}

  /** Counts since the last tick, and the time sunk in the steps that are running. */
  record Tick(long atUs, long spanUs, long messages, long requests, long lies, long sunkUs)
      implements Entry {}

  /** In and out since the last tick, what steps read of their inputs, and the links now open. */
  record Traffic(long atUs, long bytes, long inputBytes, long links) implements Entry {}

  /** A waiting task has run, which takes so long on a machine of speed 1. */
  record Leaf(long atUs, long task, long costUs) implements Entry {}

  /** The lab has killed or paused the peer. */
  record Stop(long atUs, boolean killed) implements Entry {}

  /** The peer has begun to shun the owner of that peer. */
  record Shun(long atUs, int peer) implements Entry {}

  /** The peer has swallowed an exception. Its trace is one line. */
  record Bug(long atUs, String trace) implements Entry {}

  static long nowUs() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  default String toLine() {
    return switch (this) {
      case Run(long at, Step s, long cpuUs, long wallUs, boolean finished) ->
          line(
              "run",
              at,
              s.job(),
              s.task(),
              s.depth(),
              bit(s.hosted()),
              cpuUs,
              wallUs,
              bit(finished));
      case Load(long at, Waits.View v) ->
          line("load", at, v.ready(), v.idleSlots(), v.startedSteps());
      case Tick t ->
          line("tick", t.atUs(), t.spanUs(), t.messages(), t.requests(), t.lies(), t.sunkUs());
      case Traffic t -> line("traffic", t.atUs(), t.bytes(), t.inputBytes(), t.links());
      case Leaf l -> line("leaf", l.atUs(), l.task(), l.costUs());
      case Stop s -> line("stop", s.atUs(), bit(s.killed()));
      case Shun s -> line("shun", s.atUs(), s.peer());
      case Bug b -> "bug " + b.atUs() + " " + b.trace() + "\n";
    };
  }

  /** Leaves out a last line that is still being written. */
  static List<Entry> read(Path file) throws IOException {
    String text = Files.readString(file);
    try {
      return text.substring(0, text.lastIndexOf('\n') + 1).lines().map(Entry::parse).toList();
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException(file + " is damaged", e);
    }
  }

  private static Entry parse(String line) {
    if (line.startsWith("bug ")) {
      String[] parts = line.split(" ", 3);
      return new Bug(Long.parseLong(parts[1]), parts[2]);
    }
    String[] words = line.split(" ", -1);
    long[] n = Stream.of(words).skip(1).mapToLong(Long::parseLong).toArray();
    return switch (words[0]) {
      case "run" ->
          new Run(n[0], new Step(n[1], n[2], (int) n[3], n[4] == 1), n[5], n[6], n[7] == 1);
      case "load" -> new Load(n[0], new Waits.View(true, (int) n[1], (int) n[2], n[3]));
      case "tick" -> new Tick(n[0], n[1], n[2], n[3], n[4], n[5]);
      case "traffic" -> new Traffic(n[0], n[1], n[2], n[3]);
      case "leaf" -> new Leaf(n[0], n[1], n[2]);
      case "stop" -> new Stop(n[0], n[1] == 1);
      case "shun" -> new Shun(n[0], (int) n[1]);
      default -> throw new IllegalArgumentException(line);
    };
  }

  private static String line(String word, long... numbers) {
    return LongStream.of(numbers)
        .mapToObj(Long::toString)
        .collect(Collectors.joining(" ", word + " ", "\n"));
  }

  private static long bit(boolean truth) {
    return truth ? 1 : 0;
  }
}
