package quarry.runtime.sandbox;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;

/** The ways in which the manual lets a job end. The first that fits a complaint counts. */
enum Verdict {
  /** It has the oracle's value. */
  VALUE(null),
  /** It throws the exception that it throws under the oracle. */
  THROWS(null),
  /** It shows an identity hash code, so it has no one value in plain Java. */
  OPEN(null),
  /** It has the oracle's end if some {@code any} tries another task first. */
  REORDERED(null),
  /** It has another value, which only the manual's table of differences can excuse. */
  DIFFERS(null),
  /** It makes a call that is not on the allow-list. */
  FORBIDDEN("tasks cannot read the clock|hands out a table|String.intern"),
  /** It extends a hash table with a method that only a linked one would call. */
  LINKED("extend LinkedHashMap"),
  /** It asks for the bits of a NaN that has a payload. */
  NAN("bits of a NaN"),
  /** It reads an identity hash code, other than to make a hash code. */
  IDENTITY("reads an identity hash code"),
  /** It draws from a marked generator that its task has not seeded. */
  SAME_NUMBERS("which gives every task the same numbers"),
  /** An initialiser throws, which no job may catch. */
  UNCATCHABLE("the static initialiser of \\S+ failed: java\\.lang"),
  /** An initialiser changes another class, or forms a cycle with one. */
  INITIALISER("initialiser may not change another class|In such a cycle"),
  /** A static field holds a generator, a builder or another object that cannot be frozen. */
  UNFREEZABLE("cannot be made read-only.*(@PerTask|--per-task)"),
  /** It writes to a static field, or to what one reaches. */
  WRITE("read-only once its class is initialised.*(@PerTask|--per-task)"),
  /** An initialiser uses another class's marked fields. */
  USES_MARKED("uses the @PerTask state of"),
  /** A marked field's initialiser does not stand by itself. */
  MARK_THE_CLASS("mark the class"),
  /** It passes on an object that cannot travel. */
  TRAVEL("cannot travel|cannot vouch"),
  /** It leaves changed what another task holds too. */
  SHARED("another task holds|changed after one task was made|changes what it captures"),
  /** A search's problem is written to, or holds what can change. */
  PROBLEM("search's problem.*read-only");

  private final Optional<Pattern> complaint;

  Verdict(String complaint) {
    this.complaint = Optional.ofNullable(complaint).map(it -> Pattern.compile(it, Pattern.DOTALL));
  }

  static Optional<Verdict> of(String complaint) {
    return Arrays.stream(values())
        .filter(it -> it.complaint.filter(words -> words.matcher(complaint).find()).isPresent())
        .findFirst();
  }
}
